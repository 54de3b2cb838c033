package dev.dunlin.engine.waits;

/**
 * Finds whether an owner should give its shard to a spare: when that has long stayed ahead of it.
 * The spare has the same rows and keys, so that is better evidence than any reading of the CPU, and
 * a shortage that all share moves nothing. Results do not wait for such an owner, but reads,
 * commits and checkpoints do.
 *
 * <p>Each move costs rosters, so moves have a budget. A roster marks only a few members at a time,
 * and a mark lasts for some seconds after the move. A longer one could keep the next owner waiting
 * until its lag stops all checkpoints.
 */
public final class Starvation {
  /** Longer than it takes the spares on a crowded machine to rest, which is the cheaper cure. */
  private static final long PATIENCE_MILLIS = 8_000;

  /** A request stands for this long after the owner has caught up, or has given its shard away. */
  private static final long LINGER_MILLIS = 10_000;

  /** A longer gap between two calls was a pause, after which the owner may catch up at once. */
  private static final long STEP_MILLIS_MAX = 1_000;

  private long judgedAtMillis;

  /** The time for which it has been outrun, less the time for which it has not. */
  private long debtMillis;

  private long asksUntilMillis = Long.MIN_VALUE;

  /**
   * Returns whether the node should be marked slow.
   *
   * @param isOutrun whether this node owns a shard, and a spare of that is well ahead of it
   */
  public boolean judge(boolean isOutrun, long nowMillis) {
    long step = Math.clamp(nowMillis - judgedAtMillis, 0, STEP_MILLIS_MAX);
    judgedAtMillis = nowMillis;
    debtMillis = Math.clamp(debtMillis + (isOutrun ? step : -step), 0, PATIENCE_MILLIS);
    if (debtMillis == PATIENCE_MILLIS) {
      asksUntilMillis = nowMillis + LINGER_MILLIS;
    }
    return nowMillis < asksUntilMillis;
  }
}
