package dev.dunlin.checkpoint;

/**
 * Spreads a cut's bytes over part of the time until the next. All shards cut at once, and in one
 * burst their deltas would fill the disks and the links ahead of the logs. The price is that a cut
 * is safe later, so a failover replays more.
 */
final class Spread {
  /** Small deltas need not take all the time that there is. */
  private static final double SHARD_BYTES_PER_MILLI_MIN = 10_000;

  private static final long MILLIS_MAX = 1200;
  private static final double SHARE_OF_INTERVAL = 0.6;

  private long ownedCount;
  private long followedCount;
  private long lastCut;
  private long lastCutAtMillis;
  private double millis;

  void adopt(long owned, long followed) {
    ownedCount = Math.max(1, owned);
    followedCount = Math.max(1, followed);
  }

  /** Cuts come sooner in a replay, or when memory is tight, and are then wanted sooner too. */
  void noteCut(long cut, long nowMillis) {
    if (cut > lastCut) {
      millis =
          lastCut == 0
              ? 0
              : Math.min(MILLIS_MAX, SHARE_OF_INTERVAL * (double) (nowMillis - lastCutAtMillis));
      lastCut = cut;
      lastCutAtMillis = nowMillis;
    }
  }

  /** The turn for saving some bytes of an owned shard's delta. */
  double saveMillis(long bytes, long deltaBytes) {
    double turn =
        Math.min(millis / (double) ownedCount, (double) deltaBytes / SHARD_BYTES_PER_MILLI_MIN);
    return turn * (double) bytes / (double) Math.max(1, deltaBytes);
  }

  /** The turn for copying some bytes of another node's, which keeps pace with the saves. */
  double copyMillis(long bytes, long deltaBytes) {
    return saveMillis(bytes, deltaBytes) * (double) ownedCount / (double) followedCount;
  }
}
