package dev.dunlin.checkpoint;

import dev.dunlin.core.NodeId;

/**
 * Spreads a cut's bytes over part of the time until the next. All shards cut at once, and in one
 * burst their deltas would fill the disks and the links ahead of the logs. The price is that a cut
 * is safe later, so a failover replays more.
 *
 * <p>A node's saves are spread among its shards. A guest has none, and each of its owners has only
 * one shard, so there the guests take turns. See journal/how-many-runners.md.
 */
final class Spread {
  /** Small deltas need not take all the time that there is. */
  private static final double SHARD_BYTES_PER_MILLI_MIN = 10_000;

  /** The same for a guest, which shares its network with the guests of other shards. */
  private static final double GUEST_BYTES_PER_MILLI_MIN = 2_000;

  /** Its multiples have evenly spread fractions, however few are taken in a row. */
  private static final double GOLDEN_RATIO = 0.618_033_988_75;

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
  private boolean isGuest;

  /** From 0 to 1. */
  private double placeInLine;

  void adopt(long owned, long followed) {
    isGuest = false;
    ownedCount = Math.max(1, owned);
    followedCount = Math.max(1, followed);
  }

  void adoptAsGuest(long followed, NodeId self) {
    adopt(0, followed);
    isGuest = true;
    placeInLine = GOLDEN_RATIO * self.number() % 1;
  }

  /** Another node has a delta up to this cut. Gives the wait before this node's copies go on. */
  long noteOffered(long cut, long deltaBytes, long nowMillis) {
    if (!isGuest || cut <= lastCut) {
      return 0;
    }
    noteCut(cut, nowMillis);
    return (long) (placeInLine * guestMillis(deltaBytes));
  }

  /** Half of the spread is for the waits, and half for the copies. */
  private double guestMillis(long deltaBytes) {
    return dev.dunlin.overlay.Turns.of("spread", 1) * Math.min(
        millis / 2 / (double) followedCount, (double) deltaBytes / GUEST_BYTES_PER_MILLI_MIN);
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
        Math.min(millis / (double) ownedCount, (double) deltaBytes / SHARD_BYTES_PER_MILLI_MIN);
    return turn * (double) bytes / (double) Math.max(1, deltaBytes);
  }

  /** The turn for copying some bytes of another node's, which keeps pace with the saves. */
  double copyMillis(long bytes, long deltaBytes) {
    return isGuest
        ? guestMillis(deltaBytes) * (double) bytes / (double) Math.max(1, deltaBytes)
        : saveMillis(bytes, deltaBytes) * (double) ownedCount / (double) followedCount;
  }
}
