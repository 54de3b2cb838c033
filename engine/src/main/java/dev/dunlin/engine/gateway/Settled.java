package dev.dunlin.engine.gateway;

/**
 * The version for a read that is not to wait. This node may have finished an epoch that a busier
 * one has not, and a shard there would keep the read until it had.
 */
final class Settled {
  /** An idle cluster sends no word for a second. By this time its nodes have all caught up. */
  private static final long LAG_MILLIS = 200;

  private long version;
  private long candidate;
  private long candidateAtMillis;

  /** To be called whenever this node may have finished more. It never goes down. */
  long version(Cluster cluster, long nowMillis) {
    if (cluster.finished() != candidate) {
      candidate = cluster.finished();
      candidateAtMillis = nowMillis;
    }
    version =
        Math.max(
            version,
            nowMillis - candidateAtMillis >= LAG_MILLIS ? candidate : cluster.finishedEverywhere());
    return Math.min(version, candidate);
  }
}
