package dev.dunlin.dataflow;

import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.segment.Cutoff;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.StoreHorizon;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** An operator on one shard. */
final class Running {
  private static final ViewPlan[] NO_VIEWS = {};

  final int number;

  final long firstEpoch;

  /** Whether views can be read from it. */
  final boolean scanned;

  /** As {@link Blame#isOpenEnded}. */
  final boolean isOpenEnded;

  /** As {@link StatefulInstance#mayWriteBehind}. */
  final boolean mayWriteBehind;

  // Copies from its step and lineage, which each slice would have to fetch from memory.
  final boolean multiplies;
  final boolean isArrangement;
  final boolean isTimeIndex;
  final boolean readsWholePartitions;

  final Router router;

  /** See {@link ExpiringOperators#phaseNumber}. */
  final int phase;

  @Nullable Lifetime lifetime;

  /** Of its stores, from the time that it first has a lifetime. */
  private @Nullable StoreHorizon horizon;

  private final LsmTree tree;

  private @Nullable RetractedReaders retracted;

  private ViewPlan[] views = NO_VIEWS;
  private @Nullable Watchers viewsUnder;

  /** A halted join gets an empty one. */
  OperatorInstance operatorInstance;

  /** The operator and its readers in the plan that the shard now runs. */
  Node node;

  /** Where its scan is in the epoch whose input it has. */
  long cursor;

  /** Whether its stage has it in the queue of operators with input. */
  boolean queued;

  /** The last epoch whose input it has applied while writing behind. See {@link DeferredInput}. */
  long unstoredThrough;

  /** The last epoch in which its stage gave it input. */
  long inputEpoch;

  /** Whether it may have a cache from {@link Warming}. */
  boolean isWarm;

  /** How often views were read from it in the last few seconds. */
  int recentReads;

  /** The rows that it has taken and given. */
  long rowCount;

  /** What {@link #rowCount} was at some past time, which evictions move halfway to the present. */
  long rowCountBefore;

  /** The CPU time that it has taken, with its feeds, since the accounts were last settled. */
  long cpuNanos;

  /** The part of that which calls have taken, if any. */
  @Nullable TimedCalls timedCalls;

  final CpuAccounts.Account account = new CpuAccounts.Account();

  /** What a row took in the last sample of an {@link ExpiryForecast}, or 0 before the first. */
  long sampledRowBytes;

  /** The size of its caches when it was last weighed. */
  long bytes;

  /** Keeps the sum of those sizes on its shard. */
  private final LongConsumer growth;

  Running(Node node, long firstEpoch, ShardFlow.Shard shard, LongConsumer growth) {
    this.growth = growth;
    this.node = node;
    this.firstEpoch = firstEpoch;
    number = node.operator().number();
    tree = shard.state();
    phase = ExpiringOperators.phaseNumber(node.operator().stage(), node.operator().isThreshold());
    operatorInstance = OperatorInstance.of(this, shard);

    router = new Router(shard.ringShare());
    mayWriteBehind = StatefulInstance.mayWriteBehind(node.operator());
    multiplies = node.operator().lineage().multiplies();
    isArrangement = node.operator().isArrangement();
    isTimeIndex = node.operator().step() instanceof Step.TimeIndex;
    readsWholePartitions = StatefulInstance.readsWholePartitions(node.operator());
    scanned = node.operator().step().canBeScanned();
    isOpenEnded = Blame.isOpenEnded(node.operator().step());
  }

  /**
   * Reads a word of each object that the operator's next slice will need, and returns their sum. An
   * epoch brings most operators a few rows, and between epochs their objects leave the processor's
   * cache. A loop that calls this for many operators lets those misses overlap.
   */
  long prefetch(Watchers watchers) {
    long sum = operatorInstance.prefetch() + cpuNanos + bytes;
    for (ViewPlan view : watchedViews(watchers)) {
      sum += view.prefetch();
    }
    return sum;
  }

  ViewPlan[] watchedViews(Watchers watchers) {
    if (!watchers.equals(viewsUnder)) {
      viewsUnder = watchers;
      views = watchers.of(number).toArray(NO_VIEWS);
    }
    return views;
  }

  /** Drops what {@link Warming} has cached. */
  void dropCaches() {
    if (isWarm) {
      isWarm = false;
      operatorInstance.dropCaches();
      weigh();
    }
  }

  /** To be called after it has worked, so that nothing has to visit the operators that have not. */
  void weigh() {
    long before = bytes;
    bytes = operatorInstance.bytes();
    growth.accept(bytes - before);
  }

  /** Sets the floor of its lifetime's column, and says whether rows may leave it in that epoch. */
  boolean expireIn(long epoch, long floor) {
    if (horizon == null) {
      horizon = tree.newHorizon();
    }
    Cutoff cutoff =
        lifetime == null || floor == Long.MIN_VALUE
            ? Cutoff.NONE
            : new Cutoff(lifetime.column(), floor);
    return operatorInstance.expireIn(epoch, cutoff, horizon);
  }

  /** It is in no plan from this epoch on. */
  void close(long epoch) {
    if (horizon != null) {
      horizon.close(epoch);
    }
  }

  /** Whether anybody has to be given the rows that it drops. */
  boolean givesExpired(Watchers watchers, SharedPlan plan) {
    return !node.operator().isThreshold()
        && (watchers.watches(number) || (node.hasFeeds() && readersOfExpired(plan).hasFeeds()));
  }

  /** If not, {@link #readsExpired} is false for as long as the plan and the watchers stay. */
  boolean mayReadExpired(Watchers watchers) {
    return watchers.watches(number) || node.hasFeeds() || operatorInstance instanceof JoinInstance;
  }

  /** A join also reads them to take them out of its cache. */
  boolean readsExpired(Watchers watchers, SharedPlan plan) {
    return givesExpired(watchers, plan)
        || (lifetime != null
            && operatorInstance instanceof JoinInstance join
            && join.cachesSideOf(lifetime.column()));
  }

  /** The readers that have to be given the rows that it drops. */
  Node readersOfExpired(SharedPlan plan) {
    if (retracted == null) {
      retracted = new RetractedReaders(node.operator());
    }
    return retracted.of(node, plan);
  }
}
