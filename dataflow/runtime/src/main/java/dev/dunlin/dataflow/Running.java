package dev.dunlin.dataflow;

import java.util.function.LongConsumer;

/** An operator on one shard. */
final class Running {
  final int number;

  final long firstEpoch;

  /** Whether views can be read from it. */
  final boolean scanned;

  /** As {@link Blame#isOpenEnded}. */
  final boolean isOpenEnded;

  final Router router;

  /** A halted join gets an empty one. */
  OperatorInstance operatorInstance;

  /** The operator and its readers in the plan that the shard now runs. */
  Node node;

  /** Where its scan is in the epoch whose input it has. */
  long cursor;

  /** Whether its stage has it in the queue of operators with input. */
  boolean queued;

  /** Whether it may have a cache from {@link Warming}. */
  boolean isWarm;

  /** How often views were read from it in the last few seconds. */
  int recentReads;

  /** The rows that it has taken and given. */
  long rowCount;

  /** What {@link #rowCount} was at some past time, which evictions move halfway to the present. */
  long rowCountBefore;

  /** The CPU time that it has taken, with its feeds. */
  long cpuNanos;

  /** The size of its caches when it was last weighed. */
  long bytes;

  /** Keeps the sum of those sizes on its shard. */
  private final LongConsumer growth;

  Running(Node node, long firstEpoch, ShardFlow.Shard shard, LongConsumer growth) {
    this.growth = growth;
    this.node = node;
    this.firstEpoch = firstEpoch;
    number = node.operator().number();
    operatorInstance = OperatorInstance.of(this, shard);

    router = new Router(shard.ringShare());
    scanned = node.operator().step().canBeScanned();
    isOpenEnded = Blame.isOpenEnded(node.operator().step());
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
}
