package dev.dunlin.dataflow;

/** An operator on one shard. */
final class Running {
  final int number;

  final long firstEpoch;

  /** Whether views can be read from it. */
  final boolean scanned;

  final Router router;

  /** A halted join gets an empty one. */
  Holder holder;

  /** The operator and its readers in the plan that the shard now runs. */
  Node node;

  /** Whether its stage has it in the queue of operators with input. */
  boolean queued;

  /** How often views were read from it in the last few seconds. */
  int recentReads;

  /** The rows that it has taken and given. */
  long rowCount;

  /** What {@link #rowCount} was at some past time, which evictions move halfway to the present. */
  long rowCountBefore;

  /** The CPU time that it has taken, with its feeds. */
  long cpuNanos;

  /** Its state's size when it was last weighed. */
  long bytes;

  /** Whether that size may be far off, since it is new, is being built or follows a multiplier. */
  boolean mayLeap = true;

  Running(Node node, long firstEpoch, ShardFlow.Shard shard) {
    this.node = node;
    this.firstEpoch = firstEpoch;
    number = node.operator().number();
    holder = Holder.of(this, shard);

    router = new Router(shard.ringShare());
    scanned = node.operator().step().canBeScanned();
  }
}
