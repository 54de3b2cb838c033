package dev.dunlin.engine;

import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.engine.replica.epoch.Sizing;
import dev.dunlin.overlay.Roster;
import java.util.Optional;

/**
 * Decides when the log starts a sync. A large write, or the close of an epoch, reaches a node in
 * waves: for the shards that it owns, and then from each owner whose replicas it keeps. One sync
 * and one acknowledgment for all the waves are worth a short wait. It ends once all the logs that
 * the node keeps have their part. A lone record does not wait.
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
  private long logCount;
  private long syncCount;
  private long startedAtMillis;
  private boolean isWaiting;
  private boolean isDue;

  /** {@code flush} makes the log ask again. */
  SyncPace(Loop eventLoop, Runnable flush) {
    this.eventLoop = eventLoop;
    this.flush = flush;
  }

  void follow(Roster roster, Optional<NodeId> self) {
    gapMillis = Sizing.slackMillis(roster) / GAPS_IN_SLACK;
    logCount =
        roster.shards().stream()
            .filter(shard -> self.filter(shard::isLogHeldBy).isPresent())
            .count();
  }

  /** Whether to start a sync now, for which so many shards wait. */
  boolean mayStart(int shardCount) {
    long now = eventLoop.nowMillis();
    boolean awaitsWaves = shardCount >= WAVE_SHARDS_MIN && shardCount < logCount;
    long waitMillis =
        Math.max(
            awaitsWaves ? WAVE_MILLIS : 0, Math.min(gapMillis, startedAtMillis + gapMillis - now));
    if (isDue || waitMillis == 0) {
      startedAtMillis = now;
      syncCount++;
      isWaiting = false;
      return true;
    }
    if (!isWaiting) {
      isWaiting = true;
      long sync = syncCount;
      eventLoop.schedule(waitMillis, () -> endWaitFor(sync));
    }
    return false;
  }

  private void endWaitFor(long sync) {
    if (sync == syncCount) {
      isWaiting = false;
      isDue = true;
      flush.run();
      isDue = false;
    }
  }
}
