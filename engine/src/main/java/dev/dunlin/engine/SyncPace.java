package dev.dunlin.engine;

import dev.dunlin.core.Loop;

/**
 * Decides when the log starts a sync. A large write, or the close of an epoch, reaches a node in
 * waves: for the shards that it owns, and then from each owner whose replicas it keeps. One sync
 * and one acknowledgment for all the waves are worth a short wait. A lone record does not wait.
 */
final class SyncPace {
  /** So many shards at once mean that other nodes have their part of the same write or epoch. */
  private static final int WAVE_SHARDS_MIN = 3;

  private static final long WAVE_MILLIS = 1;

  /** In a large cluster the waves never end, so syncs are this part of its slack apart. */
  private static final int GAPS_IN_SLACK = 16;

  private final Loop eventLoop;
  private final Runnable flush;
  private long gapMillis;
  private long startedAtMillis;
  private boolean isWaiting;
  private boolean isDue;

  /** {@code flush} makes the log ask again. */
  SyncPace(Loop eventLoop, Runnable flush) {
    this.eventLoop = eventLoop;
    this.flush = flush;
  }

  void setSlack(long millis) {
    gapMillis = millis / GAPS_IN_SLACK;
  }

  /** Whether to start a sync now, for which so many shards wait. */
  boolean mayStart(int shardCount) {
    if (isWaiting) {
      return false;
    }
    long now = eventLoop.nowMillis();
    long waitMillis =
        Math.max(
            shardCount < WAVE_SHARDS_MIN || dev.dunlin.core.Trials.has("nowave") ? 0 : WAVE_MILLIS,
            Math.min(gapMillis, startedAtMillis + gapMillis - now));
    if (isDue || waitMillis == 0) {
      startedAtMillis = now;
      return true;
    }
    isWaiting = true;
    eventLoop.schedule(waitMillis, this::endWait);
    return false;
  }

  private void endWait() {
    isWaiting = false;
    isDue = true;
    flush.run();
    isDue = false;
  }
}
