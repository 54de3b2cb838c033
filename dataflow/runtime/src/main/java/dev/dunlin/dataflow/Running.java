package dev.dunlin.dataflow;

/** An operator on one shard. */
final class Running {
  final int number;

  final Timeline timeline;
  final long firstEpoch;

  /** Whether views can be read from it, so that its changes must be kept for scans. */
  final boolean scanned;

  final Router router;

  /** A halted join gets an empty one. */
  Holder holder;

  /** The operator and its readers in the plan that the shard now runs. */
  Node node;

  /** Whether its stage has it in the queue of operators with input. */
  boolean queued;

  /** Whether the sweeper has it. */
  boolean tracked;

  /** The last epoch of its family's {@link Backlog} from which it has taken its rows. */
  long takenThrough;

  /** The rows that it has taken at once, and given. */
  long rowCount;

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
    timeline = new Timeline(holder);
    router = new Router(shard.ringShare());
    scanned = node.operator().step().canBeScanned();
  }
}
