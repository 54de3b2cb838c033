package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.OpenEnded;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Meters one {@link StagePass}, and halts what takes too much. Each limit grows with the rows that
 * the pass is given, so work that is merely large goes on.
 *
 * <p>Clocks and heaps differ, so a replay may halt elsewhere or not at all. No answer rests on
 * that: a parcel that lacks an operator's rows always carries the order to halt it. See {@link
 * Halts}.
 */
final class PassMeter extends Meter {
  /** A function call may always take this long for a row, and an operator for a row of input. */
  private static final long ROW_NANOS = 20_000;

  /** What all calls together may take beyond that. */
  private static final long CALLS_NANOS_MAX = 200_000_000;

  /** Plain arithmetic is slow only on huge numbers, or before the JVM has compiled it. */
  private static final long PLAIN_CALLS_NANOS_MAX = 5 * CALLS_NANOS_MAX;

  /** An operator may also take this long for each row by which tables change. */
  private static final long EVENT_NANOS = 250_000;

  /** An operator that is this much over its time has had a long epoch. */
  private static final long LONG_NANOS = 50_000_000;

  /** A view may always make this many rows of each that its operators are given or hold. */
  private static final int ROWS_FACTOR = 16;

  /** A pass with this much input will be long, so it skips at once what nobody needs. */
  private static final long LARGE_INPUT_ROWS = 50_000;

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

  private final MeterHost host = MeterHost.current();
  private final Epoch epoch;
  private final Overruns overruns;
  private final Consumer<BiConsumer<Integer, Batch>> waiting;
  private final Debts callNanos = new Debts();
  private final Debts callBytes = new Debts();

  /** The operators that this pass has ordered to halt. */
  private final BitSet ordered = new BitSet(0);

  private @Nullable Running operator;
  private Overrun.@Nullable Kind verdict;
  private long enteredNanos;

  /** The present operator's time in this pass, less that of function calls. */
  private long ownNanos;

  private long inputRows;
  private long sourceRows;
  private long sentRows;
  private long weighAtRows = FIRST_WEIGHING_ROWS;

  /** {@code waiting} gives the rows that the pass has sent and that have not left, by lane. */
  PassMeter(Epoch epoch, Overruns overruns, Consumer<BiConsumer<Integer, Batch>> waiting) {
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
    ownNanos += nanos;
    if (verdict == null && ownNanos > LONG_NANOS) {
      verdict = judgeLongEpoch(running, hasMore);
    }
    ownNanos = hasMore && verdict == null ? ownNanos : 0;
    return verdict;
  }

  void countInput(long rows) {
    inputRows += rows;
  }

  /** Counts rows that an operator which does not multiply gives, or that one which does holds. */
  void countSource(long rows) {
    sourceRows += rows;
  }

  /** Those of some rows that are still worth sending. */
  Batch send(Inlet inlet, Batch rows) {
    sentRows += rows.size();
    if (sentRows > weighAtRows && sentRows > ROWS_FACTOR * sourceRows) {
      weighAtRows = sentRows + sentRows / 2;
      weigh();
    }
    return ordered.isEmpty() ? rows : Halts.without(ordered::get, inlet, rows);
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
    Overrun.Kind kind =
        host.wasJustSlow(call) ? Overrun.Kind.SLOW_EXPRESSION : overruns.whyStopped(call);
    return kind == null || !haltUsersOf(call, kind);
  }

  @Override
  public void computed(Object call, int rowCount, long nanos, long grownBytes) {
    ownNanos -= nanos;
    if (callNanos.add(call, nanos - ROW_NANOS * rowCount, CALLS_NANOS_MAX)
        && (callNanos.total > PLAIN_CALLS_NANOS_MAX || OpenEnded.isIn((Expr) call))) {
      stop(call, Overrun.Kind.SLOW_EXPRESSION);
    } else if (grownBytes > 0 && callBytes.add(call, grownBytes, host.viewBytesMax())) {
      stop(call, Overrun.Kind.LONG_VALUES);
    }
  }

  private void stop(Object call, Overrun.Kind kind) {
    if (haltUsersOf(call, kind)) {
      overruns.stop(call, kind);
      if (kind == Overrun.Kind.SLOW_EXPRESSION) {
        host.noteSlow(call);
      }
    }
  }

  /** Halts all that could see this result of the call, and says whether it knows of any. */
  private boolean haltUsersOf(Object call, Overrun.Kind kind) {
    Running source = operator;
    if (source == null) {
      return false;
    }
    List<Feed> feeds = Blame.feedsUsing(call, source.node);
    feeds.forEach(feed -> order(feed.target(), kind));
    List<ViewPlan> views =
        epoch.watchers.of(source.number).stream().filter(view -> Blame.uses(view, call)).toList();
    views.forEach(view -> overruns.stopView(view.id(), kind));
    if (Blame.uses(source.node.operator().step(), call)) {
      verdict = kind;
    }
    return verdict != null || !feeds.isEmpty() || !views.isEmpty();
  }

  private void order(int target, Overrun.Kind kind) {
    if (!ordered.get(target)) {
      ordered.set(target);
      epoch
          .outbox(epoch.plan.nodes().get(target).operator().stage())
          .add(Halts.order(target, kind));
    }
  }

  private Overrun.@Nullable Kind judgeLongEpoch(Running running, boolean hasMore) {
    if (hasMore) {
      return overruns.isAbandoned(running.number, epoch.plan) ? Overrun.Kind.ABANDONED : null;
    }
    long events = epoch.tableChanges.values().stream().mapToLong(Batch::size).sum();
    long excessNanos = ownNanos - EVENT_NANOS * events - ROW_NANOS * inputRows;
    // A build has a pace of its own.
    boolean fallsBehind =
        excessNanos > LONG_NANOS
            && epoch.handouts(running.node.operator().stage()).isEmpty()
            && !epoch.fills(running.number)
            && Blame.canFallBehind(running.node.operator(), epoch.plan)
            && overruns.fallsBehind(running.number, excessNanos, host.elapsedNanos());
    if (fallsBehind) {
      return Overrun.Kind.FALLS_BEHIND;
    }
    return overruns.isAbandoned(running.number, epoch.plan) ? Overrun.Kind.ABANDONED : null;
  }

  /** Rows that have folded take little, so this goes by what is held and not by what was sent. */
  private void weigh() {
    // A join has a fuse for its time, which keeps its view's rows.
    boolean isJoin = operator != null && operator.node.operator().step() instanceof Step.Join;
    long bytesMax = isJoin ? host.viewBytesMax() : host.burstBytesMax();
    Blame blame = new Blame();
    long[] heldRows = {0};
    waiting.accept((lane, rows) -> {
      Inlet inlet = lane == Halts.LANE ? null : epoch.plan.inletsByLane().find(lane);
      if (inlet != null) {
        blame.add(inlet, rows);
        heldRows[0] += rows.size();
      }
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
  }
}
