package dev.dunlin.dataflow;

/**
 * What an operator costs. It differs from run to run, and is only shown to people.
 *
 * @param operator its number, or {@link #tailOf} a view
 * @param rowCount the rows that it has taken and given since its shard was loaded
 * @param bytes what it holds in memory
 * @param diskBytes what its stores take in one replica's files
 * @param cpuNanos as {@link CpuAccounts} has charged it since then
 * @param lagEpochs the open epochs that its stage has yet to finish
 */
public record OperatorUse(
    int operator,
    long rowCount,
    long bytes,
    long diskBytes,
    long cpuNanos,
    long recentCpuNanosPerSecond,
    long lagEpochs) {
  public static OperatorUse none(int operator) {
    return new OperatorUse(operator, 0, 0, 0, 0, 0, 0);
  }

  /** Stands for the last filter and projection of the view with this number, which are its own. */
  public static int tailOf(int view) {
    return ~view;
  }

  /** The same operator on two shards together. */
  public OperatorUse plus(OperatorUse other) {
    return new OperatorUse(
        operator,
        rowCount + other.rowCount,
        bytes + other.bytes,
        diskBytes + other.diskBytes,
        cpuNanos + other.cpuNanos,
        recentCpuNanosPerSecond + other.recentCpuNanosPerSecond,
        Math.max(lagEpochs, other.lagEpochs));
  }
}
