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

  /**
   * The next cut waits until this one is safe, so a spread that took most of a short interval would
   * lengthen that. It leaves this much free, but for a small share.
   */
  private static final long FREE_MILLIS = 800;

  private static final double SHARE_OF_INTERVAL_MIN = 0.1;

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
      double intervalMillis = (double) (nowMillis - lastCutAtMillis);
      double wantedMillis =
          Math.max(SHARE_OF_INTERVAL_MIN * intervalMillis, intervalMillis - FREE_MILLIS);
      millis = lastCut == 0 ? 0 : Math.min(MILLIS_MAX, wantedMillis);
      lastCut = cut;
      lastCutAtMillis = nowMillis;
    }
  }

  /** The turn for saving some bytes of an owned shard's delta. */
  double saveMillis(long bytes, long deltaBytes) {
    double turn =
        Math.min(millis / (double) ownedCount, (double) deltaBytes / (double) dev.dunlin.overlay.Turns.of("spread", (long) SHARD_BYTES_PER_MILLI_MIN));
    return turn * (double) bytes / (double) Math.max(1, deltaBytes);
  }

  /** The turn for copying some bytes of another node's, which keeps pace with the saves. */
  double copyMillis(long bytes, long deltaBytes) {
    return saveMillis(bytes, deltaBytes) * (double) ownedCount / (double) followedCount;
  }
}
