package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.ShardId;

/**
 * Says whether a shard has enough runners without this node's spare. It affects only speed. See
 * journal/how-many-runners.md.
 *
 * <p>Where two are enough, one spare is held in reserve. It starts when the other stops or falls
 * behind the owner. Once both keep up, the standby goes on. So a shard's runners are usually the
 * better two of its three nodes.
 */
final class Reserve {
  /** Owner and spare tell their progress once a tick, and a collection takes a while too. */
  private static final long LAG_MILLIS_MAX = 700;

  /** A spare stops only once the other has kept up for so long. */
  private static final long PROOF_MILLIS = 5_000;

  private final int runnerCount;
  private final Spares spares;
  private final Gap lag = new Gap();
  private long doubtedAtMillis;

  Reserve(int runnerCount, Spares spares) {
    this.runnerCount = runnerCount;
    this.spares = spares;
  }

  /** Call at each tick. Returns whether the spare is surplus. */
  boolean review(ShardId shard, long ownerFinished, boolean isResting, long nowMillis) {
    if (runnerCount != 2) {
      return runnerCount < 2;
    }
    long otherFinished = spares.finished(shard);
    if (otherFinished == 0
        || lag.millis(ownerFinished, otherFinished, nowMillis) > LAG_MILLIS_MAX) {
      doubtedAtMillis = nowMillis;
      return false;
    }
    return isResting || (!spares.comesFirst(shard) && nowMillis - doubtedAtMillis >= PROOF_MILLIS);
  }
}
