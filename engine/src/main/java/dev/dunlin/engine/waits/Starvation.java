package dev.dunlin.engine.waits;

/**
 * Finds whether an owner should give its shard to a spare: when that has long stayed ahead of it.
 * The spare has the same rows and keys, so that is better evidence than any reading of the CPU, and
 * a shortage that all share moves nothing. Results do not wait for such an owner, but reads,
 * commits and checkpoints do.
 *
 * <p>Each move costs rosters and leaves a cold spare, which makes other owners look worse. So an
 * owner asks only while the cluster is calm, and a node that is marked again stays so for longer.
 * See journal/guards-against-repeated-moves.md.
 */
public final class Starvation {
  /** Longer than it takes the spares on a crowded machine to rest, which is the cheaper cure. */
  private static final long PATIENCE_MILLIS = 8_000;

  /** An owner is behind a spare that is so far ahead, which is more than a collection's pause. */
  private static final long LEAD_MILLIS_MIN = 500;

  /** This owner holds up the checkpoints, and so soon all writes. It cannot wait for rosters. */
  private static final long LEAD_MILLIS_OF_HOPELESS = 4_000;

  /** Where spares lead more logs than either of these allows, all nodes are slow. */
  private static final int FEW_STAND_INS = 3;

  private static final int SHARDS_FOR_EACH_STAND_IN = 12;

  /** With more new ones in that time, every event loop is busy with planning. */
  private static final int FEW_RELATIONS = 5;

  private static final long PLANNING_MILLIS = 1_000;

  /** A request stands for this long after the owner has caught up, or has given its shard away. */
  private static final long LINGER_MILLIS = 10_000;

  private static final long SECOND_MARK_MILLIS = 300_000;
  private static final int MARK_GROWTH = 4;
  private static final long MARK_MILLIS_MAX = 3_600_000;

  /** A longer gap between two calls was a pause, after which the owner may catch up at once. */
  private static final long STEP_MILLIS_MAX = 1_000;

  /**
   * How things stand with the shard that this node owns.
   *
   * @param leadMillis by which its quickest spare is ahead
   * @param isOftenDeposed whether spares keep having to close its epochs
   * @param standInCount how many logs of the cluster are led by spares
   */
  public record Race(long leadMillis, boolean isOftenDeposed, int standInCount, int shardCount) {
    public static final Race NONE = new Race(0, false, 0, 0);

    /** The owner can get no further, so there is nothing to wait for. */
    public static final Race OVER = new Race(Long.MAX_VALUE, false, 0, 0);

    private boolean isLost() {
      return leadMillis >= LEAD_MILLIS_MIN
          || (isOftenDeposed
              && standInCount <= Math.max(FEW_STAND_INS, shardCount / SHARDS_FOR_EACH_STAND_IN));
    }
  }

  /**
   * What a node reads at each tick.
   *
   * @param roster the number of the newest
   * @param isMarked whether that calls this node slow
   */
  public record Reading(
      long nowMillis, Race race, long roster, int relationCount, boolean isMarked) {}

  private Reading last = new Reading(0, Race.NONE, 0, 0, false);
  private Reading beforePlanning = last;

  /** The time for which it has been outrun, less the time for which it has not. */
  private long debtMillis;

  /** Since the last roster. */
  private long calmMillis;

  private long dueAtMillis;
  private long markMillis = LINGER_MILLIS;
  private boolean isAsking;
  private boolean wasGranted;

  /** Returns whether the node should be marked slow. */
  public boolean judge(Reading now) {
    long step = Math.clamp(now.nowMillis() - last.nowMillis(), 0, STEP_MILLIS_MAX);
    debtMillis = Math.clamp(debtMillis + (now.race().isLost() ? step : -step), 0, PATIENCE_MILLIS);
    if (!isAsking && now.relationCount() > beforePlanning.relationCount() + FEW_RELATIONS) {
      debtMillis = 0;
    }
    calmMillis = now.roster() == last.roster() ? calmMillis + step : 0;
    last = now;
    if (now.nowMillis() - beforePlanning.nowMillis() >= PLANNING_MILLIS) {
      beforePlanning = now;
    }

    wasGranted |= isAsking && now.isMarked();
    boolean mayAsk =
        isAsking
            || calmMillis >= PATIENCE_MILLIS
            || now.race().leadMillis() >= LEAD_MILLIS_OF_HOPELESS;
    if ((debtMillis == PATIENCE_MILLIS && mayAsk) || now.race().equals(Race.OVER)) {
      isAsking = true;
      dueAtMillis = now.nowMillis();
    } else if (now.nowMillis() - dueAtMillis >= (wasGranted ? markMillis : LINGER_MILLIS)) {
      if (wasGranted) {
        markMillis = Math.clamp(MARK_GROWTH * markMillis, SECOND_MARK_MILLIS, MARK_MILLIS_MAX);
      }
      isAsking = false;
      wasGranted = false;
    }
    return isAsking;
  }
}
