package dev.dunlin.engine.replica.shadow;

import java.util.OptionalLong;

/**
 * Judges when a replica may take over without anybody noticing: once it has kept up with the owner
 * for a while. That covers empty caches, code that is yet to be compiled and a busy machine alike.
 * It affects only speed.
 */
final class Readiness {
  /** A replica keeps up if it finishes each epoch no later than this after the owner. */
  private static final long LAG_MILLIS_MIN = 100;

  /** On a noisy machine that may never be so. The limit grows to this, by 1 ms in every 50. */
  private static final long LAG_MILLIS_MAX = 400;

  private static final long WAIT_FOR_EACH_LAG = 50;

  /** How long it must have kept up, if its shard has writes. */
  private static final long STEADY_MILLIS = 1_000;

  /** Once it has, a hiccup up to this long does not count against it. */
  private static final long RELAPSE_MILLIS = 500;

  /** Recent changes grow until each checkpoint, so they must have fitted for longer than that. */
  private static final long ROOMY_MILLIS = 3_000;

  /** A spare may be stuck on the very owner that is to hand over. */
  private static final long UNFIT_MILLIS_MAX = 120_000;

  private OptionalLong askedAtMillis = OptionalLong.empty();
  private long behindAtMillis;
  private long lacksRoomUntilMillis = Long.MIN_VALUE;
  private boolean hasWrites;
  private boolean isLevel;
  private boolean isSteady;

  /** A move waits for the replica, which has the files. Those may have taken hours to copy. */
  void asked(long nowMillis) {
    askedAtMillis = OptionalLong.of(askedAtMillis.orElse(nowMillis));
  }

  /** No move waits for the replica, so no patience runs out. */
  void notAsked() {
    askedAtMillis = OptionalLong.empty();
  }

  /** The replica is not running. */
  void stopped(long nowMillis) {
    behindAtMillis = nowMillis;
    isLevel = false;
    isSteady = false;
  }

  /** If the node owned all that it runs, every write would now wait for its memory. */
  void lackedRoom(long nowMillis) {
    lacksRoomUntilMillis = nowMillis + ROOMY_MILLIS;
  }

  void tookWrite() {
    hasWrites = true;
  }

  boolean hasWrites() {
    return hasWrites;
  }

  void measured(long lagMillis, long nowMillis) {
    if (lagMillis > RELAPSE_MILLIS) {
      stopped(nowMillis);
    } else if (lagMillis
        > Math.min(LAG_MILLIS_MAX, LAG_MILLIS_MIN + waitedMillis(nowMillis) / WAIT_FOR_EACH_LAG)) {
      behindAtMillis = nowMillis;
    } else {
      isLevel = true;
      isSteady |= !hasWrites || nowMillis - behindAtMillis >= STEADY_MILLIS;
    }
  }

  /** Whether it has worked off what it had to replay. */
  boolean isLevel() {
    return isLevel;
  }

  boolean isReady(Urgency urgency, long nowMillis) {
    return (isSteady && (nowMillis >= lacksRoomUntilMillis || urgency.isPressing()))
        || (urgency == Urgency.SLOW_OWNER && isLevel)
        || waitedMillis(nowMillis) >= urgency.patienceMillis;
  }

  /** Whether a move has waited as long as it may for a spare to run. */
  boolean hasOutwaitedAll(long nowMillis) {
    return waitedMillis(nowMillis) >= UNFIT_MILLIS_MAX;
  }

  private long waitedMillis(long nowMillis) {
    return nowMillis - askedAtMillis.orElse(nowMillis);
  }
}
