package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.log.InputLog;

/**
 * An owner's answer to its spares' {@link StandIn}, for one shard. While it leads the log and keeps
 * others waiting on purpose, it says so. Once it has been deposed, it takes the log back.
 */
final class TakeBack {
  /** Two of these may be late before a spare acts. */
  private static final long BUSY_MILLIS = StandIn.PATIENCE_MILLIS_MIN / 3;

  /** An owner that has just woken has yet to read how far the log has got. */
  private static final long WAIT_MILLIS_MIN = 20;

  /** Requests wait for the owner, so one that stays behind takes the log back all the same. */
  private static final long WAIT_MILLIS_MAX = 500;

  private static final long NEVER = Long.MAX_VALUE;

  private final InputLog log;
  private final NodeId self;
  private final ShardId shard;
  private long deposedAtMillis = NEVER;
  private long busyAtMillis = NEVER;

  TakeBack(InputLog log, NodeId self, ShardId shard) {
    this.log = log;
    this.self = self;
    this.shard = shard;
  }

  /**
   * Says when to call again.
   *
   * @param isAwaited whether others wait for a close that this node has yet to append
   * @param hasCaughtUp whether no close is due yet, and it could make the next in time
   */
  long advance(boolean isAwaited, boolean hasCaughtUp, long nowMillis) {
    if (!log.leader(shard).equals(self)) {
      deposedAtMillis = Math.min(deposedAtMillis, nowMillis);
      long dueAtMillis = deposedAtMillis + (hasCaughtUp ? WAIT_MILLIS_MIN : WAIT_MILLIS_MAX);
      if (nowMillis < dueAtMillis || !log.takeOver(shard)) {
        return nowMillis < dueAtMillis ? dueAtMillis : NEVER;
      }
    }
    deposedAtMillis = NEVER;
    if (!isAwaited && log.isLevel(shard)) {
      busyAtMillis = NEVER;
    } else if (busyAtMillis == NEVER) {
      busyAtMillis = nowMillis + BUSY_MILLIS;
    } else if (nowMillis >= busyAtMillis) {
      log.sayBusy(shard);
      busyAtMillis = nowMillis + BUSY_MILLIS;
    }
    return busyAtMillis;
  }
}
