package dev.dunlin.engine.shadow;

/**
 * Judges when a shadow may take over without anybody noticing: once it has kept up with the owner
 * for a while. That covers empty caches, code that is yet to be compiled and a busy machine alike.
 * It affects only speed.
 */
final class Readiness {
  /** A shadow keeps up if it finishes each epoch no later than this after the owner. */
  static final long LAG_MILLIS_MAX = 100;

  /** How long it must have kept up, if its shard has writes. */
  static final long STEADY_MILLIS = 1_000;

  /** Once it has, a hiccup up to this long does not count against it. */
  static final long RELAPSE_MILLIS = 500;

  /** A successor that never keeps up, as in an overload, must still get its shard. */
  static final long PATIENCE_MILLIS = 30_000;

  /** A slow owner holds the versions up for longer than a cold successor does. */
  static final long SLOW_OWNER_PATIENCE_MILLIS = 5_000;

  private long askedAtMillis = Long.MAX_VALUE;
  private long behindAtMillis;
  private boolean hasWrites;
  private boolean isLevel;
  private boolean isSteady;

  /** The shadow has the files, which may have taken hours to copy, and asks for a stream. */
  void asked(long nowMillis) {
    askedAtMillis = Math.min(askedAtMillis, nowMillis);
  }

  /** The shadow is not running. */
  void stopped(long nowMillis) {
    behindAtMillis = nowMillis;
    isLevel = false;
    isSteady = false;
  }

  void tookWrite() {
    hasWrites = true;
  }

  void measured(long lagMillis, long nowMillis) {
    if (lagMillis > RELAPSE_MILLIS) {
      stopped(nowMillis);
    } else if (lagMillis > LAG_MILLIS_MAX) {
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

  boolean isReady(boolean isOwnerSlow, long nowMillis) {
    return isSteady
        || (isOwnerSlow && isLevel)
        || askedAtMillis
            <= nowMillis - (isOwnerSlow ? SLOW_OWNER_PATIENCE_MILLIS : PATIENCE_MILLIS);
  }
}
