package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.log.InputLog;

/**
 * An owner's answer to its spares' {@link StandIn}, for one shard. While it leads the log and keeps
 * others waiting on purpose, it says so. Once it has been deposed, it takes the log back, and the
 * later the more often that happens.
 */
final class TakeBack {
  /** Two of these may be late before a spare acts. */
  private static final long BUSY_MILLIS = StandIn.PATIENCE_MILLIS_MIN / 3;

  /** An owner that has just woken has yet to read how far the log has got. */
  private static final long WAIT_MILLIS_MIN = 20;

  /** Requests wait for the owner, so one that stays behind takes the log back all the same. */
  private static final long WAIT_MILLIS_MAX = 500;

  /**
   * After its claim it says that it is busy for this long at most, so that even a slow owner gets
   * its waiting requests logged. One that hears nothing must not keep the log.
   */
  private static final long OPENING_MILLIS_MAX = 100;

  /** Each close of its own makes up for a sixth of a takeover. */
  private static final int DEBT_FOR_TAKEOVER = 6;

  private static final int CHRONIC_DEBT = 3 * DEBT_FOR_TAKEOVER;
  private static final int DEBT_MAX = 5 * DEBT_FOR_TAKEOVER;

  private static final long NEVER = Long.MAX_VALUE;

  private final InputLog log;
  private final NodeId self;
  private final ShardId shard;
  private long deposedAtMillis = NEVER;
  private long busyAtMillis = NEVER;
  private long excusedUntilMillis = Long.MIN_VALUE;

  /** The last close that it has seen committed while it led. */
  private long lastOwnClose;

  /** Whether it owed a close when it was last deposed. Otherwise the spare has heard late. */
  private boolean wasLate;

  private int debt;

  TakeBack(InputLog log, NodeId self, ShardId shard) {
    this.log = log;
    this.self = self;
    this.shard = shard;
  }

  /** Whether it loses the log in more than about one epoch of six. */
  boolean isChronic() {
    return debt >= CHRONIC_DEBT;
  }

  /**
   * Says when to call again.
   *
   * @param current the first epoch whose barrier this node lacks
   * @param closedElsewhere the last epoch that another shard is known to have closed
   * @param isKeepingUp whether its workers do
   */
  long advance(long current, long closedElsewhere, boolean isKeepingUp, long nowMillis) {
    long open = log.openEpoch(shard);
    if (!log.leader(shard).equals(self)) {
      if (deposedAtMillis == NEVER) {
        deposedAtMillis = nowMillis;
        wasLate = closedElsewhere > lastOwnClose;
        debt = Math.min(DEBT_MAX, debt + (wasLate ? DEBT_FOR_TAKEOVER : 0));
      }
      boolean isInTime = current >= open && current > closedElsewhere && isKeepingUp;
      long dueAtMillis =
          deposedAtMillis
              + (!isChronic() && (isInTime || !wasLate) ? WAIT_MILLIS_MIN : WAIT_MILLIS_MAX);
      if (nowMillis < dueAtMillis || !log.takeOver(shard)) {
        return nowMillis < dueAtMillis ? dueAtMillis : NEVER;
      }
      excusedUntilMillis = nowMillis + OPENING_MILLIS_MAX;
    } else if (log.isLevel(shard)) {
      debt = Math.max(0, debt - (log.committedEpoch(shard) > lastOwnClose ? 1 : 0));
      lastOwnClose = log.committedEpoch(shard);
    }
    deposedAtMillis = NEVER;

    // With the last barrier, and another's close, only its own choice keeps it from closing.
    boolean isAwaited = closedElsewhere >= open;
    boolean isBusy =
        nowMillis < excusedUntilMillis
            ? isAwaited || !log.isLevel(shard)
            : isAwaited && log.isLevel(shard) && open == current;
    if (!isBusy) {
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
