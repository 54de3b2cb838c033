package dev.dunlin.dataflow;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Marks;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.OpenEnded;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Meters one {@link StagePass}, and halts what takes too much. Each limit grows with the rows that
 * the pass is given, so work that is merely large goes on, as long as it {@linkplain HeldRows fits
 * in memory}.
 *
 * <p>Clocks and heaps differ, so a replay may halt elsewhere or not at all. No answer rests on
 * that: an exchange message that lacks an operator's rows always carries the order to halt it. See
 * {@link Halts}.
 */
final class PassMeter extends Meter {
  /** A function call may always take this long for a row, and an operator for a row of input. */
  private static final long ROW_NANOS = 20_000;

  /** What all calls together may take beyond that. */
  private static final long CALLS_NANOS_MAX = 200_000_000;

  /** Plain arithmetic is slow only on huge numbers, or before the JVM has compiled it. */
  private static final long PLAIN_CALLS_NANOS_MAX = 5 * CALLS_NANOS_MAX;

  /** All the calls of one feed or view together may always take this long for a row. */
  private static final long USER_ROW_NANOS = 60_000;

  /** What they may take beyond that, if they are open-ended. */
  private static final long USER_NANOS_MAX = 200_000_000;

  /**
   * An operator's calls are timed one by one after this long, and judged again after each such
   * time.
   */
  private static final long REVIEW_NANOS = 50_000_000;

  /** Slices that take this long together end the shard's turn, however few their rows. */
  private static final long TURN_NANOS = 1_000_000;

  /** An operator may also take this long for each row by which tables change. */
  private static final long EVENT_NANOS = 250_000;

  /** An operator that is this much over its time has had a long epoch. */
  private static final long LONG_NANOS = 50_000_000;

  /** A view may always make this many rows of each that its operators are given or hold. */
  private static final int ROWS_FACTOR = 16;

  /** A pass with this much input will be long, so it skips at once what nobody needs. */
  private static final long LARGE_INPUT_ROWS = 50_000;

  /** What a call holds for one value is garbage right after, so it may be several shares. */
  private static final int VALUE_SHARES = 4;

  private static final long NO_LONG_VALUE = Long.MAX_VALUE;

  private static final long FIRST_WEIGHING_ROWS = 32_768;

  /** How far some calls are over what they may always take. */
  private static final class Debts {
    private final IdentityHashMap<Object, Long> byCall = new IdentityHashMap<>(2);
    private long total;
    private long largest;

    /** Says whether the total is too much, and this call has a large part in it. */
    boolean add(Object call, long amount, long totalMax) {
      if (amount <= 0 && total == 0) {
        return false;
      }
      long before = byCall.getOrDefault(call, 0L);
      long own = Math.max(0, before + amount);
      if (own != before) {
        byCall.put(call, own);
      }
      total += own - before;
      largest = Math.max(largest, own);
      return total > totalMax && own > largest / 4;
    }
  }

  private record Spent(long nanos, long rowCount) {
    Spent plus(Spent later) {
      return new Spent(nanos + later.nanos, rowCount + later.rowCount);
    }

    /** With another call on the same rows. */
    Spent beside(Spent other) {
      return new Spent(nanos + other.nanos, Math.max(rowCount, other.rowCount));
    }
  }

  private static final class Calls {
    final Running source;
    final long sourceRowsBefore;
    @Nullable CallUsers users;
    @Nullable IdentityHashMap<Object, Spent> byCall;
    long unreviewedNanos;

    Calls(Running source, long sourceRowsBefore) {
      this.source = source;
      this.sourceRowsBefore = sourceRowsBefore;
    }
  }

  private final MeterHost host = MeterHost.current();
  private final Epoch epoch;
  private final Overruns overruns;
  private final Consumer<BiFunction<Integer, Batch, Batch>> waiting;
  private final HeldRows held;
  private final Debts callNanos = new Debts();
  private final Debts callBytes = new Debts();

  /** The operators that this pass has ordered to halt. */
  private final BitSet ordered = new BitSet(0);

  private @Nullable Running operator;
  private Overrun.@Nullable Kind verdict;
  private long enteredNanos;

  /** The present operator's time in this pass, less that of function calls. */
  private long ownNanos;

  /** What is known of the present operator's calls, until it has finished the epoch. */
  private @Nullable Calls calls;

  private @Nullable Object admitted;
  private long valueStartNanos = NO_LONG_VALUE;

  private long turnNanos;

  /** To find that out visits all of a call. */
  private final IdentityHashMap<Object, Boolean> openEnded = new IdentityHashMap<>(0);

  private long chargedBytes;
  private long passNanos;
  private long inputRows;
  private long sourceRows;
  private long sentRows;
  private long weighAtRows = FIRST_WEIGHING_ROWS;

  /**
   * {@code waiting} shows the rows that the pass has sent and that have not left, by lane, and
   * keeps those that it is given back.
   */
  PassMeter(
      Epoch epoch,
      Overruns overruns,
      ShardFlow.Shard shard,
      Consumer<BiFunction<Integer, Batch, Batch>> waiting) {
    held =
        new HeldRows(
            epoch,
            host.passBytesMax(shard.recentBytesMax()),
            shard.diskBytesMax(),
            host.partitionBytesMax(),
            waiting);
    this.waiting = waiting;
    this.epoch = epoch;
    this.overruns = overruns;
  }

  /** An operator is about to do a slice of work. Says whether it may. */
  boolean enter(Running next) {
    operator = next;
    verdict = host.isBarred(next.number) ? Overrun.Kind.STOPPED_NODE : null;
    if (inputRows > LARGE_INPUT_ROWS && overruns.isAbandoned(next.number, epoch.plan)) {
      verdict = Overrun.Kind.ABANDONED;
    }
    if (calls == null || !calls.source.equals(next)) {
      calls = new Calls(next, sourceRows);
      if (overruns.takeStops(host.stops(), epoch.plan) || overruns.hasStoppedAny()) {
        repeatOrders(next.node);
      }
    }
    host.running(next.number);
    enteredNanos = host.cpuNanos();
    return verdict == null;
  }

  /** Ends that slice, and says why the operator must halt, if it must. */
  Overrun.@Nullable Kind leave(Running running, boolean hasMore) {
    long nanos = host.cpuNanos() - enteredNanos;
    host.running(-1);
    operator = null;
    running.cpuNanos += nanos;
    turnNanos += nanos;
    ownNanos += nanos;
    passNanos += nanos;
    if (verdict == null && ownNanos > LONG_NANOS && !hasMore && fallsBehind(running)) {
      verdict = Overrun.Kind.FALLS_BEHIND;
    }
    if (verdict == null && passNanos > LONG_NANOS && overruns.hasLaterPlan(epoch.plan)) {
      abandonWhatIsDropped(running.node);
    }
    ownNanos = hasMore && verdict == null ? ownNanos : 0;
    return verdict;
  }

  /** Whether its slices have taken a whole turn since it last said so. */
  boolean takeTurnOver() {
    boolean isOver = turnNanos > TURN_NANOS;
    turnNanos = isOver ? 0 : turnNanos;
    return isOver;
  }

  void countInput(Running taker, Batch rows) {
    inputRows += rows.size();
    host.noteRows(rows.size());
    held.allowFor(taker, rows);
  }

  /** Counts rows that an operator which does not multiply gives, or that one which does holds. */
  void countSource(long rows) {
    sourceRows += rows;
  }

  /** Those of some rows that are still worth sending. */
  Batch send(ExchangeInput exchangeInput, Batch rows) {
    sentRows += rows.size();
    boolean multiplies = sentRows > ROWS_FACTOR * sourceRows;
    if (multiplies && (sentRows > weighAtRows || held.mayBeTooMany())) {
      weighAtRows = sentRows + sentRows / 2;
      weigh();
    }
    // These rows are weighed before the next join them, once they have had the chance to fold.
    haltFlooded();
    Batch wanted = wanted(exchangeInput, rows);
    held.countSent(wanted);
    noteIfLarge();
    return wanted;
  }

  /** Whether a view's subscribers are still to get its changes, of which these are some. */
  boolean mayShow(ViewPlan view, Batch changes) {
    if (!isStopped(view) && !held.tryShow(view.id(), changes)) {
      overruns.stopView(view.id(), Overrun.Kind.FLOOD);
    }
    noteIfLarge();
    return !isStopped(view);
  }

  private void noteIfLarge() {
    if (held.isNearBound()) {
      overruns.noteLarge(epoch.number);
    }
  }

  /** See {@link HeldRows#allowForPartitions}. */
  void allowForPartitions(Running running) {
    held.allowForPartitions(running);
  }

  /** See {@link HeldRows#packShown}. */
  void packShown(ViewPlan view, ShardFlow.Shard shard) {
    held.packShown(view.id(), shard);
  }

  /** Halts the operators with the most rows, if the pass holds more than it may. */
  void haltFlooded() {
    if (held.mayBeTooMany()) {
      List<Integer> flooded = held.weigh();
      flooded.forEach(target -> order(target, Overrun.Kind.FLOOD));
      if (!flooded.isEmpty()) {
        discardUnwanted();
      }
    }
  }

  /**
   * Halts the targets of some feeds if the partition that is being read for them has outgrown the
   * memory. No smaller step of their build would help.
   */
  void judgePartition(List<Edge> edges) {
    if (chargedBytes > host.partitionBytesMax()) {
      edges.forEach(edge -> order(edge.target(), Overrun.Kind.LARGE_PARTITION));
      chargedBytes = 0;
    }
  }

  @Override
  public void charge(long bytes) {
    chargedBytes += bytes;
  }

  /** Whether it has ordered the targets of all these feeds to halt. */
  boolean hasStopped(List<Edge> edges) {
    return edges.stream().allMatch(edge -> ordered.get(edge.target()));
  }

  boolean isStopped(ViewPlan view) {
    return overruns.isStopped(view.id());
  }

  @Override
  public long nanos() {
    return host.cpuNanos();
  }

  @Override
  public boolean admits(Object call) {
    if (operator == null) {
      return true;
    }
    if (operator.timedCalls == null) {
      operator.timedCalls = new TimedCalls();
    }
    operator.timedCalls.begin(call);
    admitted = call;
    valueStartNanos = NO_LONG_VALUE;
    if (overruns.takeStops(host.stops(), epoch.plan)) {
      repeatOrders(operator.node);
    }
    return (verdict == null && !overruns.hasStoppedAny()) || !isUnwanted(call);
  }

  @Override
  public void computed(Object call, int rowCount, long nanos, long grownBytes) {
    ownNanos -= nanos;
    computedLarge(call, rowCount, nanos);
    if (operator == null) {
      return;
    }
    if (grownBytes > 0 && callBytes.add(call, grownBytes, host.viewBytesMax())) {
      stopUsersOf(call, Overrun.Kind.LONG_VALUES);
    }
    Calls present = requireNonNull(calls);
    if (present.byCall != null) {
      present.byCall.merge(call, new Spent(nanos, rowCount), Spent::plus);
    }
    present.unreviewedNanos += nanos;
    if (present.unreviewedNanos > REVIEW_NANOS) {
      present.unreviewedNanos = 0;
      review(present);
    }
  }

  /** Only the expression's users stop. If those are not known, the operator that runs it does. */
  @Override
  public void failed(Object expression, RuntimeException failure) {
    if (operator == null) {
      throw failure;
    } else if (users().of(expression).isEmpty()) {
      throw new ExpressionFailure(failure);
    } else if (!isUnwanted(expression)) {
      host.noteFailure(failure);
      stopUsersOf(expression, Overrun.Kind.FAILED);
    }
  }

  /** Runs the slice of the operator that has entered, and says whether it has more to do. */
  boolean run(BooleanSupplier slice) {
    try {
      return slice.getAsBoolean();
    } catch (ExpressionFailure failure) {
      if (verdict != Overrun.Kind.LARGE_PARTITION) {
        host.noteFailure(failure);
        verdict = Overrun.Kind.FAILED;
      }
      return false;
    }
  }

  @Override
  public void checkPartitionGrowth(long bytes) {
    if (operator != null && bytes > host.partitionBytesMax()) {
      verdict = Overrun.Kind.LARGE_PARTITION;
      chargedBytes = 0;
      throw new ExpressionFailure(Marks.exception(Marks.halted()));
    }
  }

  @Override
  public void checkWithinValue() {
    long nanos = host.cpuNanos();
    valueStartNanos = Math.min(valueStartNanos, nanos);
    if (nanos - valueStartNanos > CALLS_NANOS_MAX) {
      giveUpValue(Overrun.Kind.SLOW_EXPRESSION);
    }
  }

  @Override
  public void checkValueBytes(long bytes) {
    if (bytes / VALUE_SHARES > host.viewBytesMax()) {
      giveUpValue(Overrun.Kind.LARGE_JSON);
    }
  }

  private void giveUpValue(Overrun.Kind kind) {
    if (operator != null && admitted != null) {
      stopUsersOf(admitted, kind);
      if (isUnwanted(admitted)) {
        throw Marks.exception(Marks.halted());
      }
    }
  }

  @Override
  public void computedLarge(Object call, int rowCount, long nanos) {
    if (operator != null && operator.timedCalls != null) {
      operator.timedCalls.end(call, nanos);
    }
    if (callNanos.add(call, nanos - ROW_NANOS * rowCount, CALLS_NANOS_MAX)
        && operator != null
        && (callNanos.total > PLAIN_CALLS_NANOS_MAX
            || openEnded.computeIfAbsent(call, _ -> OpenEnded.isIn((Expr) call)))) {
      stopUsersOf(call, Overrun.Kind.SLOW_EXPRESSION);
    }
  }

  /** Stops each feed or view whose calls are slow together, though each may be quick. */
  private void review(Calls present) {
    IdentityHashMap<Object, Spent> timed = present.byCall;
    if (timed == null) {
      present.byCall = new IdentityHashMap<>();
      return;
    }
    IdentityHashMap<CallUsers.User, Spent> byUser = new IdentityHashMap<>();
    timed.forEach((call, spent) ->
        users().of(call).forEach(user -> byUser.merge(user, spent, Spent::beside)));
    byUser.forEach((user, spent) -> {
      // One call may stand in many places, and count a row for each.
      long rowCount = Math.min(spent.rowCount(), sourceRows - present.sourceRowsBefore);
      long excessNanos = spent.nanos() - USER_ROW_NANOS * rowCount;
      // A join's own condition is tried on pairs, which are not among the rows that it gives.
      if (!(user instanceof CallUsers.Own)
          && excessNanos > USER_NANOS_MAX
          && (excessNanos > PLAIN_CALLS_NANOS_MAX || user.isOpenEnded())) {
        stop(user, Overrun.Kind.SLOW_EXPRESSION);
      }
    });
  }

  /** Whether all that could see a result of the call have been stopped. */
  private boolean isUnwanted(Object call) {
    List<CallUsers.User> users = users().of(call);
    return !users.isEmpty() && users.stream().allMatch(this::isStopped);
  }

  private boolean isStopped(CallUsers.User user) {
    return switch (user) {
      case CallUsers.Target target -> ordered.get(target.operator());
      case CallUsers.Tail tail -> isStopped(tail.view());
      case CallUsers.Own _ -> verdict != null;
    };
  }

  private void stopUsersOf(Object call, Overrun.Kind kind) {
    users().of(call).forEach(user -> stop(user, kind));
  }

  private void stop(CallUsers.User user, Overrun.Kind kind) {
    switch (user) {
      case CallUsers.Target target -> order(target.operator(), kind);
      case CallUsers.Tail tail -> overruns.stopView(tail.view().id(), kind);
      case CallUsers.Own _ -> verdict = kind;
    }
  }

  private CallUsers users() {
    Calls present = requireNonNull(calls);
    if (present.users == null) {
      present.users = new CallUsers(present.source.node, epoch);
    }
    return present.users;
  }

  /** Each exchange message that lacks an operator's rows must carry the order. */
  private void repeatOrders(Node source) {
    for (Edge edge : source.allFeeds()) {
      Overrun.Kind kind = overruns.whyStopped(edge.target());
      if (kind != null && edge.exchangeInput().stage() != source.operator().stage()) {
        order(edge.target(), kind);
      }
    }
  }

  private void order(int target, Overrun.Kind kind) {
    if (!ordered.get(target)) {
      ordered.set(target);
      if (overruns.stopTarget(target, kind) && !overruns.isShadow()) {
        host.noteStop(new Overruns.Stop(target, kind));
      }
      epoch
          .outbox(epoch.plan.nodes().get(target).operator().stage())
          .add(Halts.order(target, kind));
    }
  }

  private boolean fallsBehind(Running running) {
    long events = epoch.tableChanges.values().stream().mapToLong(Batch::size).sum();
    // After a pause every shard is behind, so this must allow the partners that a fuse does.
    long rowNanos =
        Blame.pairsWrittenRows(running.node.operator(), epoch.plan) ? EVENT_NANOS : ROW_NANOS;
    long excessNanos = ownNanos - EVENT_NANOS * events - rowNanos * inputRows;
    // A build has a pace of its own.
    return excessNanos > LONG_NANOS
        && epoch.handouts(running.node.operator().stage()).isEmpty()
        && !epoch.fills(running.number)
        && Blame.canFallBehind(running.node.operator(), epoch.plan)
        && overruns.fallsBehind(running.number, excessNanos, host.elapsedNanos());
  }

  /** An operator that other views keep may still be computing for one that is dropped. */
  private void abandonWhatIsDropped(Node source) {
    int orderCount = ordered.cardinality();
    for (Edge edge : source.allFeeds()) {
      if (edge.exchangeInput().stage() != source.operator().stage()
          && !ordered.get(edge.target())
          && overruns.isAbandoned(edge.target(), epoch.plan)) {
        order(edge.target(), Overrun.Kind.ABANDONED);
      }
    }
    if (ordered.cardinality() > orderCount) {
      discardUnwanted();
    }
    if (overruns.isAbandoned(source.operator().number(), epoch.plan)) {
      verdict = Overrun.Kind.ABANDONED;
    }
  }

  /** Lets go of the rows that wait for operators which this pass has ordered to halt. */
  private void discardUnwanted() {
    waiting.accept((lane, rows) ->
        lane == Halts.LANE
            ? rows
            : wanted(
                Shuffle.hasLane(lane)
                    ? Shuffle.of(lane, epoch.plan.nodes()).exchangeInput()
                    : epoch.plan.exchangeInputsByLane().get(lane),
                rows));
  }

  /** Some rows, less those that are only for operators which this pass has ordered to halt. */
  private Batch wanted(ExchangeInput exchangeInput, Batch rows) {
    if (ordered.isEmpty()) {
      return rows;
    }
    boolean isForNobody =
        exchangeInput instanceof ExchangeInput.SourceRows
            && Shuffle.of(exchangeInput.firstLane(), epoch.plan.nodes()).edges().stream()
                .allMatch(edge -> ordered.get(edge.target()));
    return isForNobody ? rows.slice(0, 0) : Halts.without(ordered::get, exchangeInput, rows);
  }

  /** Rows that have folded take little, so this goes by what is held and not by what was sent. */
  private void weigh() {
    // A join has a fuse for its time, which keeps its view's rows.
    boolean isJoin = operator != null && operator.node.operator().step() instanceof Step.Join;
    long bytesMax = isJoin ? host.viewBytesMax() : host.burstBytesMax();
    Blame blame = new Blame();
    long[] heldRows = {0};
    waiting.accept((lane, rows) -> {
      ExchangeInput exchangeInput =
          lane == Halts.LANE ? null : epoch.plan.exchangeInputsByLane().find(lane);
      if (exchangeInput != null) {
        blame.add(exchangeInput, rows);
        heldRows[0] += rows.size();
      }
      return rows;
    });
    if (heldRows[0] <= ROWS_FACTOR * sourceRows) {
      return;
    }
    blame
        .flooded(
            epoch.plan,
            ROWS_FACTOR * sourceRows,
            (view, bytes) ->
                overruns.addBurst(view, epoch.number, bytes, host.elapsedNanos()) > bytesMax)
        .forEach(target -> order(target, Overrun.Kind.MANY_ROWS));
    if (!ordered.isEmpty()) {
      discardUnwanted();
    }
  }
}
