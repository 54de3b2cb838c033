package dev.dunlin.dataflow;

/**
 * What an operator costs. It differs from run to run, and is only shown to people.
 *
 * @param rowCount the rows that it has taken and given since its shard was loaded
 * @param lagEpochs the open epochs that its stage has yet to finish
 */
public record OperatorUse(int operator, long rowCount, long bytes, long cpuNanos, long lagEpochs) {
  /** The same operator on two shards together. */
  public OperatorUse plus(OperatorUse other) {
    return new OperatorUse(
        operator,
        rowCount + other.rowCount,
        bytes + other.bytes,
        cpuNanos + other.cpuNanos,
        Math.max(lagEpochs, other.lagEpochs));
  }
}
