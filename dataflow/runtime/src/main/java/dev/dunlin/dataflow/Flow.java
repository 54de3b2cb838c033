package dev.dunlin.dataflow;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntLongHashMap;
import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.plan.Relation;
import dev.dunlin.segment.ExpiryReadAhead;
import dev.dunlin.segment.Increment;
import dev.dunlin.store.Probe;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Schedules one shard's stages. A plan with other operators or readers is a barrier: the shard
 * switches once every stage has come to it, but for those that may be {@linkplain Overtaking
 * overtaken}. So all state always belongs to one plan.
 */
final class Flow implements ShardFlow {
  private static final int TURN_ROWS = 4_096;

  private final Shard shard;
  private final List<Epoch> open = new ArrayList<>();

  /** The open epochs that begin with a plan which the shard has yet to switch to. */
  private final Deque<Epoch> switches = new ArrayDeque<>();

  /** The stages that the first of those leaves unchanged, once that has been asked. */
  private @Nullable BitSet overtakable;

  private final ShardOperators operators;
  private final ViewReader reader;
  private final ExpiryForecast forecast;
  private final DeferredInput deferredInput;
  private final Halts halts;
  private final Overruns overruns;
  private final HotValues hotValues = new HotValues();
  private final PrefilterAdvisor advisor = new PrefilterAdvisor();
  private final BusyJoins busyJoins = new BusyJoins();
  private SharedPlan lastOpenedPlan;
  private SharedPlan finishedPlan;
  private List<Cursor> cursors = List.of();
  private @Nullable Watchers watchers;
  private long lastOpened;
  private long lastOpenedMicros;
  private long nextMicros;
  private Map<RelationId, TableHorizon> nextHorizons = Map.of();
  private long finishedCut;
  private int turn;
  private boolean isHurried;
  private boolean hasStageFinished;

  /** Earlier epochs were closed in an earlier term, so the shard may be replaying them. */
  private long firstLive;

  private Survey.ScanStep lastStep = new Survey.ScanStep(0, 0, 0);

  /** What the last epoch with no step of a scan has sent. */
  private long ordinaryBytes;

  /** Set while later epochs are open, for readers on other threads. */
  private volatile @Nullable Progress progress;

  /** The last epoch that each stage of a plan has finished. */
  private record Progress(SharedPlan plan, Map<Integer, Long> byStage) {}

  /** Where one stage has got to. */
  private static final class Cursor {
    final Stage stage;

    long epoch;
    @Nullable StagePass pass;

    Cursor(Stage stage, long epoch) {
      this.stage = stage;

      this.epoch = epoch;
    }
  }

  Flow(Shard shard) {
    this.shard = shard;
    operators = new ShardOperators(shard);
    reader = new ViewReader(operators);
    forecast = new ExpiryForecast(operators, shard);
    deferredInput = operators.deferredInput;
    halts = operators.halts;
    overruns = new Overruns(halts, open);
    lastOpenedPlan = operators.plan();
    finishedPlan = lastOpenedPlan;
  }

  @Override
  public void setTime(long micros) {
    nextMicros = micros;
  }

  @Override
  public void setHorizons(Map<RelationId, TableHorizon> horizons) {
    nextHorizons = horizons;
  }

  @Override
  public boolean hasRetentionsOf(Plan plan) {
    return ((SharedPlan) plan).hasRetentionsOf(operators.plan());
  }

  @Override
  public void expectExpiry(
      Map<RelationId, TableHorizon> from,
      Map<RelationId, TableHorizon> to,
      ExpiryReadAhead.Expectations expectations) {
    Watchers watched = watchers;
    if (watched == null) {
      return;
    }
    operators.expiring.forEachGroupOfReaders(
        watched,
        operators.plan(),
        (lifetime, members) -> {
          long floor = lifetime.floor(from);
          long next = lifetime.floor(to);
          for (Running operator : next == Long.MIN_VALUE ? List.<Running>of() : members) {
            if (!halts.has(operator.number) && operator.readsExpired(watched, operators.plan())) {
              operator.operatorInstance.forEachExpiring(
                  lifetime.column(),
                  (store, column) -> expectations.expect(store, column, floor, next));
            }
          }
        });
  }

  @Override
  public void open(
      long epoch, Plan epochPlan, Set<RelationId> watched, Map<RelationId, Batch> tableChanges) {
    check(epoch == lastOpened + 1, "epoch %d opened after %d", epoch, lastOpened);
    lastOpened = epoch;
    deferredInput.countEpoch();
    operators.age(epoch);
    SharedPlan shared = (SharedPlan) epochPlan;
    operators.cpu.settleIfDue(MeterHost.current().elapsedNanos(), watchers(shared, watched));
    open.add(
        new Epoch(
            epoch,
            lastOpenedPlan,
            shared,
            watchers(shared, watched),
            Map.copyOf(tableChanges),
            lastOpenedMicros,
            nextMicros,
            nextHorizons));
    lastOpenedMicros = nextMicros;
    // A rebuilt view takes over from frozen rows with no change of the operators.
    if (!shared.hasOperatorsOf(lastOpenedPlan)
        || (open.size() > 1 && shard.comparesVersionsAt(epoch))) {
      switches.add(open.getLast());
    }
    lastOpenedPlan = shared;
  }

  @Override
  public void deliver(int route, long epoch, List<Section> sections) {
    if (epoch > lastOpened - open.size()) {
      // A delivery includes this shard's own part, so its epoch has been opened. A repeat adds up
      // to
      // the same rows, and a stage begins each epoch only once.
      Epoch target = requireNonNull(findEpoch(epoch));
      target.delivered[Stage.behind(route)] =
          Overflow.asOrders(Bundles.unpack(sections), target.plan);
    }
  }

  @Override
  public BooleanSupplier warm(Plan cutPlan, Set<RelationId> watched, Increment.Reader increment) {
    adopt((SharedPlan) cutPlan);
    LongStream.rangeClosed(increment.after() + 1, increment.through()).forEach(operators::age);
    // Nothing reads a warm shard, so it may have the cutoffs of the cut that it is on its way to.
    operators.expireAt(increment.after(), nextHorizons);
    return new Warming(operators, watchers((SharedPlan) cutPlan, watched), increment);
  }

  @Override
  public void dropCaches() {
    operators.dropCaches();
  }

  @Override
  public void load(Plan cutPlan, long store, Batch rows) {
    adopt((SharedPlan) cutPlan);
    int operator = StoreNumbers.operatorOf(store);
    for (long epoch : Halts.numbers(rows)) {
      halts.add(operator, Halts.numberIn(epoch), Halts.kindIn(epoch));
    }
  }

  @Override
  public void inheritHalts(long store, Batch rows) {
    Running operator = operators.get(StoreNumbers.operatorOf(store));
    if (operator == null || operator.node.operator().isFrozen() || halts.has(operator.number)) {
      return;
    }
    for (long marked : Halts.numbers(rows)) {
      // It has taken later epochs here, so it no longer is as it was before the flood.
      Overrun.Kind saved = Halts.kindIn(marked);
      Overrun.Kind kind = saved == Overrun.Kind.FLOOD ? Overrun.Kind.ABANDONED : saved;
      // The stage's next pass tells the operator's readers, unless one is under way.
      cursors.stream()
          .filter(cursor -> cursor.stage.number() == operator.node.operator().stage())
          .map(cursor -> cursor.pass)
          .filter(Objects::nonNull)
          .forEach(pass -> pass.haltNow(operator, kind));
      halts.add(operator.number, Halts.numberIn(marked), kind);
    }
    overruns.publish(operators.plan());
  }

  @Override
  public void loaded(Plan cutPlan, long epoch) {
    adopt((SharedPlan) cutPlan);
    operators.expireAt(epoch, nextHorizons);
    lastOpened = epoch;
    lastOpenedMicros = nextMicros;
    cursors.forEach(cursor -> cursor.epoch = epoch + 1);
  }

  /** Stages take turns, so that a storm in one leaves the others their share of the thread. */
  @Override
  public boolean advance() {
    MeterHost host = MeterHost.current();
    long startNanos = host.elapsedNanos();
    boolean hasMore = takeTurn();
    operators.cpu.occupiedNanos += host.elapsedNanos() - startNanos;
    return hasMore;
  }

  private boolean takeTurn() {
    // Waiting input must not pile up behind a shard that is never idle.
    long budgetRows =
        TURN_ROWS
            - (!isHurried && deferredInput.isOverdue()
                ? deferredInput.advance(TURN_ROWS / 2, shard.offload())
                : 0);
    int idle = 0;
    while (!open.isEmpty() && budgetRows > 0) {
      if (maySwitch()) {
        Epoch first = switches.removeFirst();
        switchTo(first.plan, first.number);
        overtakable = null;
      } else if (idle == cursors.size()) {
        break;
      }
      turn = isHurried && idle == 0 ? oldestWithWork() : (turn + 1) % cursors.size();
      Cursor cursor = cursors.get(turn);
      StagePass pass = cursor.pass == null ? begin(cursor) : cursor.pass;
      if (pass == null) {
        idle++;
        continue;
      }
      idle = 0;
      budgetRows -= pass.advance(budgetRows);
      cursor.pass = pass;
      if (pass.isFinished()) {
        finish(cursor, pass.epoch());
      }
    }
    overruns.publish(operators.plan());
    publishProgress();
    if (!isHurried && deferredInput.hasWorkThrough(finishedCut)) {
      // A checkpoint waits for these rows, so they cannot wait for a pause.
      deferredInput.advance(budgetRows, shard.offload());
      return true;
    }
    return budgetRows <= 0;
  }

  @Override
  public void beginTerm(long firstLiveEpoch, boolean isShadow) {
    firstLive = firstLiveEpoch;
    overruns.setShadow(isShadow);
    overruns.publish(operators.plan());
  }

  @Override
  public void safe(long cut) {
    if (firstLive > 0 && cut >= firstLive - 1) {
      MeterHost.current().noteRecovered();
    }
  }

  @Override
  public void setHurried(boolean hurried) {
    isHurried = hurried;
  }

  @Override
  public List<Overrun> overruns() {
    return overruns.found();
  }

  @Override
  public long lastLargeEpoch() {
    return overruns.lastLargeEpoch();
  }

  @Override
  public long finishedFor(RelationId relation, boolean isTable) {
    Progress known = progress;
    if (known == null || (!isTable && known.plan().views().find(relation.number()) == null)) {
      return 0;
    }
    return known
        .byStage()
        .getOrDefault(isTable ? Stage.TABLES : known.plan().stageOf(relation), 0L);
  }

  @Override
  public Map<Integer, Long> finishedByStage() {
    Progress known = progress;
    return known == null ? Map.of() : known.byStage();
  }

  @Override
  public boolean needsSweeping() {
    return deferredInput.hasWork();
  }

  @Override
  public void sweep() {
    deferredInput.advance(TURN_ROWS, shard.offload());
  }

  @Override
  public boolean scan(
      RelationId view, int width, long version, Optional<Probe> keys, Consumer<Batch> rows) {
    return reader.scan(view, width, version, keys, rows);
  }

  @Override
  public SlicedScan scanInSlices(RelationId view, int width, long version) {
    return reader.scanInSlices(view, width, version);
  }

  @Override
  public Optional<SlicedScan> lookUpInSlices(
      RelationId view, int width, long version, Probe keys, boolean isIndex) {
    return reader.lookUpInSlices(view, width, version, keys, isIndex);
  }

  @Override
  public boolean isSuspended(RelationId view) {
    return reader.isSuspended(view);
  }

  @Override
  public boolean endsAt(RelationId view, long version) {
    return reader.endsAt(view, version);
  }

  @Override
  public boolean isLive(RelationId view) {
    return reader.isLive(view);
  }

  @Override
  public Survey survey(boolean measure) {
    return Survey.of(
        finishedPlan,
        lastOpened - open.size(),
        operators,
        halts,
        hotValues,
        advisor,
        busyJoins,
        lastStep,
        measure);
  }

  @Override
  public CpuPeriod takeCpuPeriod() {
    return operators.cpu.settleNow(MeterHost.current().elapsedNanos());
  }

  @Override
  public List<OperatorUse> uses() {
    Map<Integer, Long> lags = new TreeMap<>();
    cursors.forEach(cursor -> lags.put(cursor.stage.number(), lastOpened + 1 - cursor.epoch));
    IntLongHashMap diskBytes = new IntLongHashMap();
    shard
        .state()
        .forEachStoredLength((store, length) -> {
          if (StoreNumbers.isOfOperator(store)) {
            diskBytes.addTo(StoreNumbers.operatorOf(store), length);
          }
        });
    return Stream.concat(
            operators.all().stream()
                .map(each ->
                    new OperatorUse(
                        each.number,
                        each.rowCount,
                        each.bytes,
                        diskBytes.get(each.number),
                        each.account.nanos(),
                        each.account.recentNanosPerSecond(),
                        lags.getOrDefault(each.node.operator().stage(), 0L))),
            operators.cpu.tailUses().stream())
        .toList();
  }

  @Override
  public void forgetBefore(long version) {
    deferredInput.forgetBefore(version);
  }

  @Override
  public Eviction shrink(long neededBytes, long wantedBytes) {
    return operators.evictor.free(neededBytes, wantedBytes);
  }

  @Override
  public void regrow(long roomBytes) {
    operators.evictor.regrow(roomBytes);
  }

  @Override
  public long recentBytes() {
    return deferredInput.bytes();
  }

  @Override
  public long bytes() {
    return operators.cacheBytes();
  }

  /** By all its joins so far. */
  long pairsTried() {
    return operators.plan().nodes().values().stream()
        .map(node -> operators.get(node.operator().number()).operatorInstance)
        .mapToLong(operatorInstance ->
            operatorInstance instanceof JoinInstance join ? join.pairsTried() : 0)
        .sum();
  }

  private Watchers watchers(SharedPlan of, Set<RelationId> watched) {
    if (watchers == null || !watchers.isFor(of, watched)) {
      watchers = new Watchers(of, watched);
    }
    return watchers;
  }

  /** With one epoch open, no stage is far enough ahead for a reader to gain by it. */
  private void publishProgress() {
    if (open.size() <= 1) {
      progress = null;
    } else if (hasStageFinished) {
      Map<Integer, Long> byStage = new HashMap<>();
      cursors.forEach(cursor -> byStage.put(cursor.stage.number(), cursor.epoch - 1));
      progress = new Progress(operators.plan(), byStage);
    }
    hasStageFinished = false;
  }

  /** The place of the stage that is furthest behind and has its input, or else any. */
  private int oldestWithWork() {
    int oldest = 0;
    long oldestEpoch = Long.MAX_VALUE;
    for (int place = 0; place < cursors.size(); place++) {
      Cursor cursor = cursors.get(place);
      Epoch epoch = cursor.epoch < oldestEpoch ? findEpoch(cursor.epoch) : null;
      if (epoch != null
          && isCurrent(epoch)
          && (cursor.pass != null || epoch.delivered[cursor.stage.number()] != null)) {
        oldest = place;
        oldestEpoch = cursor.epoch;
      }
    }
    return oldest;
  }

  private @Nullable StagePass begin(Cursor cursor) {
    Epoch epoch = findEpoch(cursor.epoch);
    if (epoch == null || !isCurrent(epoch)) {
      return null;
    }
    int stage = cursor.stage.number();
    List<Section> sections = epoch.delivered[stage];
    if (sections == null) {
      return null;
    }
    epoch.delivered[stage] = null;
    StagePass pass = new StagePass(epoch, cursor.stage, overruns, operators, shard);
    boolean ticks = epoch.micros != epoch.microsBefore;
    bar(pass, !sections.isEmpty() || !epoch.tableChanges.isEmpty() || epoch.hasStep() || ticks);
    hotValues.add(sections, epoch.plan);
    busyJoins.add(sections, epoch.plan);
    advisor.add(sections);
    if (cursor.stage.upstreamCount() == 0 && !epoch.tableChanges.isEmpty()) {
      operators.tables.forEach((id, table) -> {
        Batch changes = epoch.tableChanges.get(id);
        if (changes != null && table.node.operator().stage() == stage) {
          pass.add(table, 0, changes);
        }
      });
    }
    if (stage == Stage.TABLES) {
      forecast.review(epoch, open.getFirst().number - 1);
    }
    pass.begin(sections);
    if (ticks) {
      operators.timed.values().stream()
          .filter(each -> each.node.operator().stage() == stage)
          .forEach(each -> pass.afterIntake(() -> pass.tick(each)));
    }
    return pass;
  }

  /** Views follow from tables, so any operator may be halted, and its views built again. */
  private void bar(StagePass pass, boolean hasInput) {
    long epoch = pass.epoch().number;
    if (shard.isDistrusted(epoch, Relation.View.FIRST_PLAN_VERSION)) {
      pass.bar(
          operator ->
              !(operator.step() instanceof Step.Table)
                  && shard.isDistrusted(epoch, operator.planVersion()),
          Overrun.Kind.UPGRADE);
    }
    MeterHost host = MeterHost.current();
    if (epoch < firstLive && !overruns.isShadow()) {
      if (host.replaysTablesOnly()) {
        pass.bar(_ -> true, Overrun.Kind.RECOVERY);
      } else if (hasInput) {
        host.noteReplay();
      }
    }
  }

  private void weighStep(Epoch epoch) {
    if (epoch.hasStep()) {
      long bytesMax =
          Math.min(
              shard.recentBytesMax(), MeterHost.current().passBytesMax(shard.recentBytesMax()));
      lastStep =
          new Survey.ScanStep(
              epoch.number,
              (double) Math.max(0, epoch.sentBytes - ordinaryBytes) / (double) bytesMax,
              epoch.buildNanos);
    } else {
      ordinaryBytes = epoch.sentBytes;
    }
  }

  private void finish(Cursor cursor, Epoch epoch) {
    cursor.pass = null;
    cursor.epoch++;
    if (shard.state().isCut(epoch.number)) {
      deferredInput.close(cursor.stage.number());
    }
    hasStageFinished = true;
    epoch.finish(cursor.stage, shard);
    if (epoch.isFinished()) {
      open.removeFirst();
      weighStep(epoch);
      finishedPlan = epoch.plan;
      finishedCut = shard.state().isCut(epoch.number) ? epoch.number : finishedCut;
      shard.epochFinished(epoch.number);
    }
  }

  /** Switches to a plan and builds nothing: what the builds put into state is loaded. */
  private void adopt(SharedPlan next) {
    check(open.isEmpty(), "a load while an epoch is open");
    if (!next.hasRetentionsOf(operators.plan())) {
      // Rows may have expired under a horizon that it never saw.
      dropCaches();
    }
    if (!next.hasOperatorsOf(operators.plan())) {
      switchTo(next, lastOpened);
    }
    lastOpenedPlan = next;
    finishedPlan = next;
  }

  private void switchTo(SharedPlan next, long epoch) {
    Map<Stage, Cursor> overtaken = new HashMap<>();
    cursors.stream()
        .filter(cursor -> cursor.epoch < epoch && !open.isEmpty())
        .forEach(cursor -> overtaken.put(cursor.stage, cursor));
    cursors =
        next.stages().stream()
            .map(stage -> overtaken.getOrDefault(stage, new Cursor(stage, epoch)))
            .toList();
    operators.switchTo(next, epoch);
    overruns.switchedTo(next);
  }

  /** Whether the shard has switched to an epoch's plan, or to a later one. */
  private boolean isCurrent(Epoch epoch) {
    return switches.isEmpty() || epoch.number < switches.getFirst().number;
  }

  private boolean maySwitch() {
    Epoch first = switches.peekFirst();
    if (first == null || first.number == open.getFirst().number) {
      return first != null;
    }
    if (overtakable == null) {
      overtakable =
          shard.comparesVersionsAt(first.number) || !first.plan.hasRetentionsOf(operators.plan())
              ? new BitSet()
              : Overtaking.unchangedStages(operators.plan(), first.plan);
    }
    BitSet mayBeBehind = overtakable;
    return cursors.stream()
        .allMatch(cursor -> cursor.epoch == first.number || mayBeBehind.get(cursor.stage.number()));
  }

  private @Nullable Epoch findEpoch(long number) {
    long place = number - (lastOpened + 1 - open.size());
    return place >= 0 && place < open.size() ? open.get((int) place) : null;
  }
}
