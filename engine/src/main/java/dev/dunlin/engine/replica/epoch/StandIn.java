package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.NodeId;
import dev.dunlin.log.InputLog;
import dev.dunlin.overlay.Shard;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * Has a spare take its shard's log over when a close is overdue: other shards have closed the
 * epoch, and the leader has neither done so nor said that it is busy. A takeover is safe at any
 * moment, so no answer depends on these times. The owner ends it by a {@link TakeBack}.
 */
final class StandIn {
  static final long PATIENCE_MILLIS_MIN = 40;

  /**
   * A spare waits for this many times a delay that is long but usual. Takeovers that do not help
   * make that longer, so they soon stop.
   */
  private static final double PATIENCE_OVER_USUAL = 1.5;

  /**
   * But it waits at most this many times as long as its last takeover took. If that was quick, only
   * the owner is slow. A takeover also costs a take-back, so it must save more than its own time.
   */
  private static final long PATIENCE_OVER_TAKEOVER = 3;

  /** The usual delay is the longest of so many epochs, but for a few. */
  private static final int TIMED_EPOCHS = 32;

  private static final int UNUSUAL_EPOCHS = 3;

  /** The second spare waits this much longer, so that it hears the first one's claim. */
  private static final double SECOND_FACTOR = 1.5;

  /**
   * A gap between two turns counts for this long at most. A spare that was paused itself then reads
   * what has come meanwhile before it acts.
   */
  private static final long STEP_MILLIS = 10;

  private static final int CLAIMS_COUNTED_MAX = 5;

  private final InputLog log;
  private final NodeId self;
  private final long[] delaysMillis = new long[TIMED_EPOCHS];
  private double patienceMillis = PATIENCE_MILLIS_MIN;

  /** The epoch whose close it has last waited for. */
  private long awaited;

  private long waitedMillis;

  /** The part of that wait before the leader last changed, or said that it is busy. */
  private long excusedMillis;

  /** The part of that wait before this spare first took the log over, if it has. */
  private OptionalLong claimedAfterMillis = OptionalLong.empty();

  /** How often it has. It waits twice as long each time, so that one claimant gets through. */
  private int claimCount;

  private long takeoverMillis;
  private long turnAtMillis;
  private long busyMoment;

  StandIn(InputLog log, NodeId self) {
    this.log = log;
    this.self = self;
  }

  /** The shard's log has this close. */
  void closed(long epoch) {
    delaysMillis[(int) (epoch % TIMED_EPOCHS)] = epoch == awaited ? waitedMillis : 0;
    long[] sorted = delaysMillis.clone();
    Arrays.sort(sorted);
    if (epoch == awaited) {
      claimedAfterMillis.ifPresent(millis -> takeoverMillis = waitedMillis - millis);
    }
    long usualMillis = sorted[TIMED_EPOCHS - 1 - UNUSUAL_EPOCHS];
    patienceMillis =
        Math.max(
            PATIENCE_MILLIS_MIN,
            Math.min(
                PATIENCE_OVER_USUAL * (double) usualMillis,
                (double) (PATIENCE_OVER_TAKEOVER * takeoverMillis)));
  }

  /** Call while the cluster waits for this close. Says when to call again. */
  long await(Shard shard, long epoch, long nowMillis) {
    if (epoch != awaited) {
      awaited = epoch;
      waitedMillis = 0;
      excusedMillis = 0;
      claimedAfterMillis = OptionalLong.empty();
      claimCount = 0;
    } else {
      waitedMillis += Math.clamp(nowMillis - turnAtMillis, 0, STEP_MILLIS);
    }
    turnAtMillis = nowMillis;
    long moment = log.busyMoment(shard.id());
    if (moment != busyMoment || log.leader(shard.id()).equals(self)) {
      busyMoment = moment;
      excusedMillis = waitedMillis;
    }
    long leftMillis =
        excusedMillis
            + Math.round(
                Math.scalb(patienceMillis, claimCount) * (isSecond(shard) ? SECOND_FACTOR : 1))
            - waitedMillis;
    if (leftMillis <= 0 && log.takeOver(shard.id())) {
      claimedAfterMillis = OptionalLong.of(claimedAfterMillis.orElse(waitedMillis));
      claimCount = Math.min(CLAIMS_COUNTED_MAX, claimCount + 1);
    }
    return nowMillis + (leftMillis > 0 ? Math.min(leftMillis, STEP_MILLIS) : STEP_MILLIS);
  }

  private boolean isSecond(Shard shard) {
    NodeId leader = log.leader(shard.id());
    return shard.group().stream()
        .takeWhile(other -> !other.equals(self))
        .anyMatch(other -> !other.equals(shard.owner()) && !other.equals(leader));
  }
}
