package dev.dunlin.engine.waits;

import dev.dunlin.engine.machine.protocol.Strain;
import java.util.List;

/**
 * Finds whether an owner's machine gives it so little CPU that its shard should go to a spare. A
 * takeover hides a pause, but not an owner that is a little late with every step, and among a
 * hundred machines there is often one such.
 *
 * <p>The owner compares its {@link Strain} with that of its running spares. So a shortage that all
 * share moves nothing, and a shard moves only to a node that can go on at once. A guest holds up
 * nobody, and is never marked.
 *
 * <p>Each move costs rosters and a spare, so moves must be rare. An owner asks only while the
 * cluster is calm, and soon withdraws a request that no roster has granted.
 */
public final class Starvation {
  private static final long WINDOW_MILLIS = 1_000;

  /** The newest window's part in each mean. One long pause is then too little. */
  private static final double NEWEST_WEIGHT = 0.1;

  /**
   * After any roster or stall. A new owner's event loop is also busy until its code is compiled.
   */
  private static final long SETTLING_MILLIS = 20_000;

  /** More new ones in a window begin that time again. */
  private static final int FEW_RELATIONS = 5;

  /** What a host takes from a machine changes within tens of seconds. */
  private static final int CROWDED_WINDOWS_MIN = 20;

  private static final long REQUEST_MILLIS = 5_000;
  private static final long FIRST_MARK_MILLIS = 300_000;
  private static final int MARK_GROWTH = 4;
  private static final long MARK_MILLIS_MAX = 3_600_000;

  /**
   * What a node reads once in each window.
   *
   * @param lostMillis by which the event loop's ticks have been overdue, since the process began
   * @param load of the machine, since the last reading
   * @param relationCount while it grows quickly, every event loop is busy with planning
   * @param roster the number of the newest
   * @param isLevel whether this node owns a shard, and that has caught up with the epochs
   * @param isMarked whether the roster calls this node slow
   */
  public record Reading(
      long nowMillis,
      long lostMillis,
      double load,
      int relationCount,
      long roster,
      boolean isLevel,
      boolean isMarked) {}

  private Reading last;
  private double lostPart;
  private double load;
  private long settlesSinceMillis;
  private int crowdedWindows;
  private long asksUntilMillis = Long.MIN_VALUE;
  private long markMillis = FIRST_MARK_MILLIS;
  private long markedUntilMillis = Long.MIN_VALUE;

  public Starvation(Reading first) {
    last = first;
    settlesSinceMillis = first.nowMillis();
  }

  public boolean isDue(long nowMillis) {
    return nowMillis - last.nowMillis() >= WINDOW_MILLIS;
  }

  public Strain strain() {
    return new Strain((int) Math.round(100 * load), (int) Math.round(100 * lostPart));
  }

  /** Returns whether the node should be marked slow. */
  public boolean judge(Reading reading, List<Strain> ofRunningSpares) {
    long now = reading.nowMillis();
    if (!reading.isLevel()
        || reading.roster() != last.roster()
        || reading.relationCount() > last.relationCount() + FEW_RELATIONS) {
      settlesSinceMillis = Math.max(settlesSinceMillis, last.nowMillis());
    }
    double lost = (double) (reading.lostMillis() - last.lostMillis());
    lostPart = mean(lostPart, lost / (double) (now - last.nowMillis()));
    load = mean(load, reading.load());
    last = reading;
    boolean isWorse = ofRunningSpares.stream().anyMatch(strain()::isFarWorseThan);
    crowdedWindows = isWorse ? crowdedWindows + 1 : 0;
    if (now < asksUntilMillis && reading.isMarked()) {
      asksUntilMillis = now;
      markedUntilMillis = now + markMillis;
      markMillis = Math.min(MARK_MILLIS_MAX, MARK_GROWTH * markMillis);
    } else if (now - settlesSinceMillis >= SETTLING_MILLIS
        && now >= markedUntilMillis
        && (crowdedWindows >= CROWDED_WINDOWS_MIN
            || ofRunningSpares.stream().anyMatch(strain()::isFarLaterThan))) {
      asksUntilMillis = now + REQUEST_MILLIS;
      settlesSinceMillis = asksUntilMillis;
    }
    return now < Math.max(asksUntilMillis, markedUntilMillis);
  }

  /** A part that could not be read changes nothing. */
  private static double mean(double before, double part) {
    return part >= 0 ? before + NEWEST_WEIGHT * (Math.min(1, part) - before) : before;
  }
}
