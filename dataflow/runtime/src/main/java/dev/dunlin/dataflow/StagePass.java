package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Section;
import dev.dunlin.dataflow.match.Fanout;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.state.Steps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One stage's work on one epoch, on one shard. */
final class StagePass {
  /** What running an operator costs before its first row, counted in rows. */
  private static final int OPERATOR_COST_ROWS = 16;

  /** Trying this many pairs costs about as much as a row. */
  private static final int PAIRS_PER_ROW = 4;

  /** A step of a partition's read may sort rows and give none. */
  private static final int PARTITION_STEP_ROWS = 1_024;

  private static final int PREFETCHED_MAX = 32;

  /** The rows of a table that wait for their turns take at most this part of the recent changes. */
  private static final int SCANNED_PART = 4;

  /** A storm's input is divided among its operators in slices of this many rows. */
  private static final int SPLIT_ROWS = 16_384;

  /** A handout of whole partitions, which may take seconds, and so goes in steps. */
  private record PartitionRead(Steps steps, List<Edge> edges, Consumer<Batch> out) {}

  private record Input(int operator, int part, Batch rows) {}

  private final Epoch epoch;
  private final ShardOperators operators;
  private final DeferredInput deferredInput;
  private final ExpiringOperators expiring;
  private final Halts halts;
  private final ShardFlow.Shard shard;
  private final PassMeter meter;
  private final Stage stage;
  private final Deque<Running> queue = new ArrayDeque<>();

  /** What is left of taking a very large input, in order. No operator runs until that is done. */
  private final Deque<Runnable> intake = new ArrayDeque<>(0);

  private final Fanout.Sink<ExchangeInput> sink = new Sender();

  /** By operator. It takes its input only after these. */
  private final Map<Integer, Deque<PartitionRead>> partitionReads = new HashMap<>(0);

  /** The same for a table. */
  private final Map<Integer, Deque<ScannedRows>> scans = new HashMap<>(0);

  /** By operator, the rows that expire and that some reader needs. They come next. */
  private final Map<Integer, Steps> expiredRows = new HashMap<>(0);

  /** That of the first operator in the queue, if it has begun and is a join that multiplies. */
  private @Nullable FanOutLimit fuse;

  /** The input of the other operators, while thresholds are at work. */
  private @Nullable List<Section> afterThresholds;

  /** The stretch that has this epoch's input, if any has. */
  private @Nullable DeferredBatch stretch;

  private long workRows;
  private int prefetchedCount;
  private boolean isFinished;

  /** Whether the rows being sent are all of one aggregate's changes, with each group once. */
  private boolean isPassingGroups;

  /** Whether rows that an operator has given are on their way into what operators share. */
  private boolean isPassing;

  /** Keeping this sum stops the compiler from dropping its reads. */
  @SuppressWarnings("UnusedVariable")
  private long prefetched;

  StagePass(
      Epoch epoch,
      Stage stage,
      Overruns overruns,
      ShardOperators operators,
      ShardFlow.Shard shard) {
    this.epoch = epoch;
    this.operators = operators;
    deferredInput = operators.deferredInput;
    expiring = operators.expiring;
    halts = operators.halts;
    this.shard = shard;
    this.stage = stage;
    meter = new PassMeter(epoch, overruns, shard, this::reviewHeld);
  }

  Epoch epoch() {
    return epoch;
  }

  /** Halts some of the stage's operators before they have done anything in this epoch. */
  void bar(Predicate<Operator> isBarred, Overrun.Kind kind) {
    for (Node node : epoch.plan.nodes().values()) {
      Operator operator = node.operator();
      // Suspended views are read from these two kinds, which do no work.
      if (operator.stage() == stage.number()
          && !operator.isFrozen()
          && !(operator.step() instanceof Step.Constants)
          && isBarred.test(operator)) {
        halt(operators.get(operator.number()), kind);
      }
    }
  }

  /**
   * Takes the stage's input. Its thresholds run first, since they add to that of the other
   * operators.
   */
  void begin(List<Section> sections) {
    takeHalts(sections, Operator::isThreshold);
    List<Section> rest = new ArrayList<>(sections.size());
    for (Section section : sections) {
      if (epoch.plan.exchangeInputsByLane().find(section.lane())
              instanceof ExchangeInput.Rows exchangeInput
          && exchangeInput.isForThresholds()) {
        Splitter.of(section, epoch.plan)
            .split(section.rows(), number -> !halts.has(number), this::addAtOnce);
      } else {
        rest.add(section);
      }
    }
    handOut(Operator::isThreshold);
    expiring.forEachMoved(stage.number(), true, epoch.horizons, this::expire);
    afterThresholds = rest;
    if (queue.isEmpty() || stage.upstreamCount() == 0) {
      beginOthers(rest);
    }
  }

  private void beginOthers(List<Section> sections) {
    afterThresholds = null;
    sections.addAll(epoch.takeLocal(stage.number()));
    takeHalts(sections, operator -> !operator.isThreshold());
    accept(sections);
    afterIntake(() -> {
      handOut(operator -> !operator.isThreshold());
      expiring.forEachMoved(stage.number(), false, epoch.horizons, this::expire);
    });
  }

  /** Runs a task once the operators have the input that the stage has been given. */
  void afterIntake(Runnable task) {
    if (intake.isEmpty()) {
      task.run();
    } else {
      intake.add(task);
    }
  }

  private void splitInSlices(Section section, IntPredicate isWanted) {
    Splitter splitter = Splitter.of(section, epoch.plan);
    Batch rows = section.rows();
    for (int from = 0; from < rows.size(); from += SPLIT_ROWS) {
      int start = from;
      int end = Math.min(rows.size(), from + SPLIT_ROWS);
      intake.add(() -> splitter.split(rows.slice(start, end), isWanted, this::addAtOnce));
    }
  }

  /** Follows the orders to halt, and passes on the halts of some operators. */
  private void takeHalts(List<Section> sections, Predicate<Operator> isDue) {
    for (Section section : sections) {
      if (section.lane() == Halts.LANE) {
        for (long number : Halts.numbers(section.rows())) {
          halt(operators.get((int) Halts.numberIn(number)), Halts.kindIn(number));
        }
      }
    }
    for (int number : List.copyOf(halts.operators())) {
      Running halted = operators.get(number);
      if (halted.node.operator().stage() == stage.number()
          && epoch.plan.takesInput(number)
          && isDue.test(halted.node.operator())) {
        announceHalt(halted);
      }
    }
  }

  /** Hands each section's rows to the operators that they are for, unless those have halted. */
  private void accept(List<Section> sections) {
    long rowCount = 0;
    for (Section section : sections) {
      rowCount += joinSideOf(section) == null ? section.rows().size() : 0;
    }
    DeferredBatch deferredBatch =
        deferredInput.stretchFor(epoch, stage.number(), rowCount, halts.operators());
    stretch = deferredBatch;
    List<Input> inputs = new ArrayList<>();
    IntPredicate isUrgent =
        number ->
            (deferredBatch == null || !deferredBatch.waiting.get(number)) && !halts.has(number);
    for (Section section : sections) {
      ExchangeInput.JoinSide side = joinSideOf(section);
      if (side != null) {
        if (!halts.has(side.join()) && !section.rows().isEmpty()) {
          inputs.add(new Input(side.join(), side.part(), section.rows()));
        }
      } else if (section.lane() != Halts.LANE && rowCount >= DeferredInput.EPOCH_ROWS_MAX) {
        splitInSlices(section, isUrgent);
      } else if (section.lane() != Halts.LANE) {
        Splitter splitter = Splitter.of(section, epoch.plan);
        splitter.split(
            section.rows(),
            isUrgent,
            (number, part, rows) -> inputs.add(new Input(number, part, rows)));
        if (deferredBatch != null) {
          deferredBatch.add(epoch.number, section, splitter);
        }
      }
    }
    addAll(inputs);
  }

  private void addAll(List<Input> inputs) {
    for (int from = 0; from < inputs.size(); from += PREFETCHED_MAX) {
      int to = Math.min(inputs.size(), from + PREFETCHED_MAX);
      for (int at = from; at < to; at++) {
        prefetched += operators.get(inputs.get(at).operator()).prefetch(epoch.watchers);
      }
      for (int at = from; at < to; at++) {
        Input input = inputs.get(at);
        addAtOnce(input.operator(), input.part(), input.rows());
      }
    }
  }

  void add(Running operator, int part, Batch rows) {
    meter.countInput(operator, rows);
    operator.cursor = epoch.plan.fills().cursorOf(operator.number);
    operator.inputEpoch = epoch.number;
    if (operator.isTimeIndex) {
      ((TimeIndexInstance) operator.operatorInstance).enter(epoch);
    }
    operator.operatorInstance.add(part, rows);
    operator.rowCount += rows.size();
    workRows += rows.size();
    enqueue(operator);
  }

  /**
   * The time moves in this epoch. A test gives the rows whose results change with that, and an
   * index forgets its oldest.
   */
  void tick(Running operator) {
    if (halts.has(operator.number)) {
      return;
    }
    if (operator.operatorInstance instanceof TimeIndexInstance index) {
      index.tick(epoch);
    } else {
      enqueue(operator);
      ((TimeTestInstance) operator.operatorInstance).tick(epoch.number);
    }
  }

  /**
   * Most operators have nothing to do: their stores hide the rows, and their readers' stores too.
   */
  private void expire(Running operator, long floor) {
    if (halts.has(operator.number)) {
      return;
    }
    if (epoch.changesRetentions) {
      // A cutoff that is given up must cover all input of the epochs before.
      deferredInput.catchUp(operator);
    }
    if (!operator.expireIn(epoch.number, floor) || operator.node.operator().isThreshold()) {
      return;
    }
    if (operator.givesExpired(epoch.watchers, epoch.plan)) {
      deferredInput.stopWaiting(operator);
      if (operator.operatorInstance instanceof StatefulInstance holder
          && holder.mayHaveUnstoredBefore(floor)) {
        deferredInput.withdraw(operator);
      }
      expiredRows.put(operator.number, operator.operatorInstance.expired(epoch.number));
      enqueue(operator);
    } else if (operator.operatorInstance instanceof JoinInstance) {
      enqueue(operator);
    }
  }

  /** Gives some of what an operator held before this epoch to those of its readers that lack it. */
  private void handOut(Predicate<Operator> isDue) {
    for (Handout handout : epoch.handouts(stage.number())) {
      Running operator = operators.get(handout.operator());
      if (isDue.test(operator.node.operator())) {
        long nanosBefore = operator.cpuNanos;
        var _ =
            meter.during(() ->
                metered(
                    operator,
                    () -> {
                      handOut(operator, handout);
                      return false;
                    }));
        epoch.buildNanos += operator.cpuNanos - nanosBefore;
      }
    }
  }

  private void handOut(Running operator, Handout handout) {
    deferredInput.catchUp(operator);
    enqueue(operator);
    if (operator.scanned && operator.firstEpoch == epoch.number) {
      ((StatefulInstance) operator.operatorInstance).state.begin();
      return;
    }
    for (Handout.Slice slice : handout.slices()) {
      Fanout<ExchangeInput> gaining = Edge.fanout(slice.gaining());
      Fanout<ExchangeInput> losing = Edge.fanout(slice.losing());
      Consumer<Batch> out =
          rows -> {
            if (!meter.hasStopped(slice.gaining())) {
              gaining.send(rows, sink);
            }
            if (!meter.hasStopped(slice.losing())) {
              losing.send(rows.negate(), sink);
            }
          };
      if (operator.operatorInstance instanceof StatefulInstance holder
          && !(holder instanceof RepeatInstance)
          && holder.readsWholePartitions()) {
        partitionReads
            .computeIfAbsent(operator.number, _ -> new ArrayDeque<>())
            .add(
                new PartitionRead(
                    holder.readPartitions(holder.storesAt(epoch.number - 1), slice.arc()),
                    Step.concat(slice.gaining(), slice.losing()),
                    counted(out)));
      } else if (operator.operatorInstance instanceof OperatorInstance.Table table) {
        ScanDemand demand =
            ScanDemand.of(Step.concat(slice.gaining(), slice.losing()), epoch.plan)
                .at(epoch.micros);
        ScannedRows scanned =
            new ScannedRows(
                counted(out),
                slice.gaining().size() + slice.losing().size(),
                shard.recentBytesMax() / SCANNED_PART / handout.slices().size());
        scans.computeIfAbsent(operator.number, _ -> new ArrayDeque<>()).add(scanned);
        var _ =
            own(() -> {
              table.snapshot(epoch.number, slice.arc(), demand, scanned::add);
              return false;
            });
      } else {
        snapshot(operator, slice.arc(), out);
      }
    }

    ViewPlan[] views =
        handout.views().stream()
            .filter(view -> epoch.watchers.includes(view.id()))
            .toArray(ViewPlan[]::new);
    if (views.length > 0) {
      snapshot(operator, Arc.WHOLE, rows -> show(views, rows, false));
    }
  }

  /** Works on about this many rows at most, and says how many it did work on. */
  long advance(long budgetRows) {
    if (!intake.isEmpty()) {
      intake.removeFirst().run();
      long taken = workRows + OPERATOR_COST_ROWS;
      workRows = 0;
      return taken;
    }
    long done = meter.during(() -> advanceQueue(budgetRows));
    if (afterThresholds != null && queue.isEmpty()) {
      beginOthers(afterThresholds);
    }
    if (queue.isEmpty() && intake.isEmpty()) {
      long folded = epoch.foldNext(stage);
      isFinished = folded == 0;
      done += folded;
    }
    return done;
  }

  private long advanceQueue(long budgetRows) {
    while (workRows < budgetRows && !queue.isEmpty()) {
      if (--prefetchedCount <= 0) {
        prefetch();
      }
      Running operator = queue.getFirst();
      long nanosBefore = operator.cpuNanos;
      boolean isForBuild = epoch.hasStep() && worksForBuild(operator);
      boolean more =
          metered(
              operator,
              () ->
                  operator.multiplies
                      ? advanceFused(operator, (Multiplier) operator.operatorInstance)
                      : advance(operator));
      if (isForBuild) {
        epoch.buildNanos += operator.cpuNanos - nanosBefore;
      }
      if (!more) {
        queue.removeFirst().queued = false;
      } else if (operator.scanned) {
        // It may give no rows, and those that it takes were counted when they came.
        workRows += StatefulInstance.SLICE_ROWS;
      }
      workRows += meter.takeTurnOver() ? budgetRows : OPERATOR_COST_ROWS;
    }
    long done = workRows;
    workRows = 0;
    return done;
  }

  /** Only a table's handouts can be told from its other work. */
  private boolean worksForBuild(Running operator) {
    return epoch.fills(operator.number)
        || (operator.operatorInstance instanceof OperatorInstance.Table
            ? scans.containsKey(operator.number)
            : !operator.node.taps().isEmpty());
  }

  private void prefetch() {
    prefetchedCount = 0;
    for (Iterator<Running> next = queue.iterator();
        prefetchedCount < PREFETCHED_MAX && next.hasNext();
        prefetchedCount++) {
      prefetched += next.next().prefetch(epoch.watchers);
    }
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Does a slice of an operator's work, unless it has halted, and says whether more is left. */
  private boolean metered(Running operator, BooleanSupplier slice) {
    if (halts.has(operator.number)) {
      announceIfFailed(operator);
      return false;
    }

    boolean more = meter.enter(operator) && meter.run(slice);
    isPassingGroups = false;
    isPassing = false;
    meter.haltFlooded();
    Overrun.Kind overrun = meter.leave(operator, more);
    if (overrun != null) {
      fuse = null;
      if (overrun == Overrun.Kind.FAILED || overrun == Overrun.Kind.LARGE_PARTITION) {
        // They may be half changed, and evicting from them would run its code again.
        operator.operatorInstance.dropCaches();
      }
      halt(operator, overrun);
      announceHalt(operator);
    } else {
      announceIfFailed(operator);
    }
    operator.weigh();
    return more && overrun == null;
  }

  /** Runs an operator's own code. An exception in that need halt only the operator. */
  private boolean own(BooleanSupplier work) {
    try {
      return work.getAsBoolean();
    } catch (RuntimeException thrown) {
      throw isPassing ? thrown : ExpressionFailure.ofOperator(thrown);
    }
  }

  /** Its deferred input may have failed since this pass began. */
  private void announceIfFailed(Running operator) {
    if (halts.has(operator.number) && halts.kindOf(operator.number) == Overrun.Kind.FAILED) {
      announceHalt(operator);
    }
  }

  private void reviewHeld(BiFunction<Integer, Batch, Batch> review) {
    stage.downstream().forEach(next -> epoch.outbox(next).reviewHeld(review));
    if (afterThresholds != null) {
      epoch.outbox(stage.number()).reviewHeld(review);
    }
    if (fuse != null) {
      fuse.reviewHeld(review);
    }
  }

  private boolean advance(Running operator) {
    Deque<ScannedRows> scanned = scans.isEmpty() ? null : scans.get(operator.number);
    if (scanned != null) {
      // Their rows may cost a thousand times more or less than usual, so only time ends the turn.
      long rowsBefore = workRows;
      if (!own(scanned.getFirst()::advance)) {
        scanned.removeFirst();
      }
      workRows = rowsBefore;
      if (scanned.isEmpty()) {
        scans.remove(operator.number);
      }
      return true;
    }
    Deque<PartitionRead> reads =
        partitionReads.isEmpty() ? null : partitionReads.get(operator.number);
    if (reads != null && !reads.isEmpty()) {
      PartitionRead read = reads.getFirst();
      meter.judgePartition(read.edges());
      if (meter.hasStopped(read.edges()) || !own(() -> read.steps().advance(read.out()))) {
        reads.removeFirst();
      }
      workRows += PARTITION_STEP_ROWS;
      return true;
    }
    Steps expired = expiredRows.isEmpty() ? null : expiredRows.get(operator.number);
    if (expired != null) {
      Node readers = operator.readersOfExpired(epoch.plan);
      if (!own(() -> expired.advance(rows -> pass(operator, readers, rows.negate())))) {
        expiredRows.remove(operator.number);
      }
      return true;
    }
    if (operator.scanned) {
      StatefulInstance holder = (StatefulInstance) operator.operatorInstance;
      boolean isRead = operator.isOpenEnded || hasReaders(operator);
      if (operator.mayWriteBehind && holder.hasInput()) {
        if (isRead
            && stretch != null
            && stretch.writesBehind(operator.number)
            && holder.canWriteBehind()) {
          operator.unstoredThrough = epoch.number;
          isPassingGroups = true;
          return own(() -> {
            holder.advanceWritingBehind(epoch.number, changes -> pass(operator, changes));
            return false;
          });
        }
        deferredInput.withdraw(operator);
      }
      if (!isRead) {
        return own(() -> holder.absorb(epoch.number));
      }
    }
    return own(
        () -> operator.operatorInstance.advance(epoch.number, changes -> pass(operator, changes)));
  }

  private boolean hasReaders(Running operator) {
    return epoch.watchers.watches(operator.number)
        || operator.node.feedsAnyRowsAt(epoch.plan.fills().cursorOf(operator.number));
  }

  private boolean advanceFused(Running operator, Multiplier join) {

    FanOutLimit own = fuse == null ? new FanOutLimit(join, operator.node) : fuse;
    fuse = own;
    long triedBefore = join.pairsTried();
    boolean more =
        !own.isBlown() && own(() -> join.advance(epoch.number, changes -> pass(operator, changes)));
    workRows += (join.pairsTried() - triedBefore) / PAIRS_PER_ROW;
    if (more && !own.isBlown()) {
      return true;
    }
    fuse = null;
    if (own.isBlown()) {
      halt(operator, own.verdict());
      announceHalt(operator);
    } else {
      own.release(epoch);
    }
    return false;
  }

  /** Halts one of its operators between two slices. */
  void haltNow(Running operator, Overrun.Kind kind) {
    if (operator.equals(queue.peekFirst())) {
      fuse = null;
    }
    halt(operator, kind);
    announceHalt(operator);
  }

  private void halt(Running operator, Overrun.Kind kind) {
    if (!halts.has(operator.number) && !operator.scanned) {
      operator.operatorInstance = OperatorInstance.of(operator, shard);
    }
    deferredInput.withdraw(operator);
    halts.add(operator.number, epoch.number, kind);
  }

  /** Tells the checkpoint, the operators that it feeds and its views' subscribers. */
  private void announceHalt(Running operator) {
    Overrun.Kind kind = halts.kindOf(operator.number);
    halts.save(operator.number, epoch.number, shard.state());
    for (Edge edge : operator.node.allFeeds()) {
      if (edge.exchangeInput().stage() != stage.number()) {
        epoch.outbox(edge.exchangeInput().stage()).add(Halts.order(edge.target(), kind));
      } else if (!halts.has(edge.target())) {
        halt(operators.get(edge.target()), kind);
        announceHalt(operators.get(edge.target()));
      }
    }
    epoch.watchers.of(operator.number).forEach(this::showHalt);
  }

  private void showHalt(ViewPlan view) {
    shard.changed(view.id(), epoch.number, Suspension.sign(Ops.types(view.shownColumns())));
  }

  private ExchangeInput.@Nullable JoinSide joinSideOf(Section section) {
    return section.lane() != Halts.LANE
            && !Shuffle.hasLane(section.lane())
            && epoch.plan.exchangeInputsByLane().get(section.lane())
                instanceof ExchangeInput.JoinSide side
        ? side
        : null;
  }

  private void snapshot(Running operator, Arc arc, Consumer<Batch> rows) {
    var _ =
        own(() -> {
          operator.operatorInstance.snapshot(epoch.number, arc, counted(rows));
          return false;
        });
  }

  private Consumer<Batch> counted(Consumer<Batch> rows) {
    return batch -> {
      meter.countSource(batch.size());
      workRows += batch.size();
      isPassing = true;
      rows.accept(batch);
      isPassing = false;
    };
  }

  private void addAtOnce(int number, int part, Batch rows) {
    Running operator = operators.get(number);
    deferredInput.stopWaiting(operator);
    if (part == Splitter.FAILED) {
      haltNow(operator, Overrun.Kind.FAILED);
    } else {
      add(operator, part, rows);
    }
  }

  private void enqueue(Running operator) {
    if (!operator.queued) {
      operator.queued = true;
      if (operator.operatorInstance instanceof TimeTestInstance test) {
        test.enter(epoch);
      }
      // An arrangement's readers are in its stage, and must have its changes before they begin.
      if (operator.isArrangement) {
        queue.addFirst(operator);
      } else {
        queue.addLast(operator);
      }
    }
  }

  private void pass(Running operator, Batch changes) {
    pass(operator, operator.node, changes);
  }

  /** {@code node} has some or all of the operator's readers. */
  private void pass(Running operator, Node node, Batch changes) {
    if (changes.isEmpty()) {
      return;
    }
    isPassing = true;
    workRows += changes.size();
    operator.rowCount += changes.size();
    meter.countSource(fuse == null ? changes.size() : fuse.give(changes.size()));
    if (operator.isTimeIndex) {
      for (Edge edge : node.edges().values()) {
        if (!halts.has(edge.target())) {
          add(operators.get(edge.target()), 0, changes);
        }
      }
    } else if (!node.equals(operator.node)) {
      // A shuffle would take them to all its aggregates.
      node.fanoutWithout(new BitSet()).send(changes, sink);
    } else if (!node.edges().isEmpty()) {
      operator.router.send(node, changes, sink);
    }
    if (!node.taps().isEmpty()) {
      long cursor = epoch.plan.fills().cursorOf(operator.number);
      List<Integer> columns = node.operator().lineage().arcColumns();
      for (Node.Bundle bundle : node.bundles()) {
        bundle.fanout().send(bundle.like().arcAt(cursor).select(changes, columns), sink);
      }
    }
    ViewPlan[] views = operator.watchedViews(epoch.watchers);
    boolean mayPack = views.length > 0 && revisesPartitions(operator);
    if (mayPack) {
      meter.allowForPartitions(operator);
    }
    show(views, changes, mayPack);
    isPassing = false;
  }

  /**
   * Such an operator takes a partition's input at once, so it gives only rows of the last version
   * and of the new one. A new view first gets all the rows of the last.
   */
  private boolean revisesPartitions(Running operator) {
    return operator.readsWholePartitions
        && !(operator.operatorInstance instanceof RepeatInstance)
        && epoch.handouts(stage.number()).stream()
            .noneMatch(one -> one.operator() == operator.number && !one.views().isEmpty());
  }

  private void show(ViewPlan[] views, Batch changes, boolean mayPack) {
    for (ViewPlan view : views) {
      view.derive(
          changes,
          rows -> {
            if (meter.mayShow(view, rows)) {
              shard.changed(view.id(), epoch.number, rows);
              if (mayPack) {
                meter.packShown(view, shard);
              }
            }
          });
      if (meter.isStopped(view)) {
        showHalt(view);
      }
    }
  }

  private void send(ExchangeInput exchangeInput, Batch given) {
    workRows += given.size();
    Batch rows = meter.send(exchangeInput, given);
    if (rows.isEmpty()) {
      return;
    }
    if (exchangeInput instanceof ExchangeInput.JoinSide side && side.stage() == stage.number()) {
      Running reader = operators.get(side.join());
      Batch wanted = ((JoinInstance) reader.operatorInstance).wantedOf(rows);
      if (!wanted.isEmpty() && !halts.has(side.join())) {
        add(reader, side.part(), wanted);
      }
    } else if (fuse == null && isPassingGroups && exchangeInput instanceof ExchangeInput.Rows) {
      epoch.outbox(exchangeInput.stage()).addDistinct(exchangeInput.sections(rows).getFirst());
    } else if (fuse == null) {
      epoch.outbox(exchangeInput.stage()).add(exchangeInput, rows);
    } else {
      fuse.hold(exchangeInput, rows);
    }
  }

  /**
   * Takes what the feeds give. The partials of most aggregates are made with no copy of the rows.
   */
  private final class Sender implements Fanout.Sink<ExchangeInput> {
    @Override
    public void accept(ExchangeInput exchangeInput, Batch rows) {
      send(exchangeInput, rows);
    }

    @Override
    public void acceptMatches(ExchangeInput exchangeInput, Fanout.Matches matches) {
      if (fuse == null
          && exchangeInput instanceof ExchangeInput.Partials partials
          && partials.tryFold(matches, section -> sendFolded(partials, section))) {
        workRows += matches.rowCount();
      } else {
        matches.forEachBatch(rows -> send(exchangeInput, rows));
      }
    }

    private void sendFolded(ExchangeInput exchangeInput, Section section) {
      Section wanted = section.withRows(meter.send(exchangeInput, section.rows()));
      if (epoch.handouts(stage.number()).isEmpty()) {
        epoch.outbox(exchangeInput.stage()).addFolded(wanted);
      } else {
        // Much of what a build sends cancels with its other batches.
        epoch.outbox(exchangeInput.stage()).add(wanted);
      }
    }
  }
}
