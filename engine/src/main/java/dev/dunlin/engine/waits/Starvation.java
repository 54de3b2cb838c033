package dev.dunlin.engine.waits;

/**
 * Finds whether an owner should give its shard to a spare: when that has long stayed ahead of it.
 * The spare has the same rows and keys, so that is better evidence than any reading of the CPU, and
 * a shortage that all share moves nothing. Results do not wait for such an owner, but reads,
 * commits and checkpoints do.
 *
 * <p>Each move costs rosters, so moves have a budget. A roster marks only a few members at a time,
 * and a mark lasts for a minute. A request that no roster has granted is soon withdrawn.
 */
public final class Starvation {
  /** Longer than it takes the spares on a crowded machine to rest, which is the cheaper cure. */
  private static final long PATIENCE_MILLIS = 8_000;

  private static final long REQUEST_MILLIS = 5_000;
  private static final long MARK_MILLIS = 60_000;

  /** A longer gap between two calls was a pause, after which the owner may catch up at once. */
  private static final long STEP_MILLIS_MAX = 1_000;

  private long judgedAtMillis;

  /** The time for which it has been outrun, less the time for which it has not. */
  private long debtMillis;

  private long asksUntilMillis = Long.MIN_VALUE;
  private long markedUntilMillis = Long.MIN_VALUE;

  /**
   * Returns whether the node should be marked slow.
   *
   * @param isOutrun whether this node owns a shard, and a spare of that is well ahead of it
   * @param isMarked whether the roster calls this node slow
   */
  public boolean judge(boolean isOutrun, boolean isMarked, long nowMillis) {
    long step = Math.clamp(nowMillis - judgedAtMillis, 0, STEP_MILLIS_MAX);
    judgedAtMillis = nowMillis;
    debtMillis = Math.max(0, debtMillis + (isOutrun ? step : -step));

    if (nowMillis < asksUntilMillis && isMarked) {
      asksUntilMillis = nowMillis;
      markedUntilMillis = nowMillis + MARK_MILLIS;
    } else if (debtMillis >= PATIENCE_MILLIS) {
      asksUntilMillis = nowMillis + REQUEST_MILLIS;
    }
    boolean isSlow = nowMillis < Math.max(asksUntilMillis, markedUntilMillis);
    debtMillis = isSlow ? 0 : debtMillis;
    return isSlow;
  }
}
