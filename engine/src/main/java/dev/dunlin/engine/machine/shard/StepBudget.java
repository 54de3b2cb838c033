package dev.dunlin.engine.machine.shard;

/**
 * The one rule for the steps of long work that epochs carry: builds, and overdue expiry. A step's
 * epoch may finish later than epochs did <em>before the work began</em>, by a fixed allowance.
 *
 * <p>Whatever makes it later counts against the step: its own rows, the backlog of earlier steps,
 * or a burst of writes. So steps get only the time that the live stream leaves. The epochs between
 * the steps are no measure, since those wait for the steps too, and would let them grow for ever.
 */
public final class StepBudget {
  private static final double MILLIS_MIN = 25;
  private static final double MILLIS_MAX = 250;
  private static final double FINISHING_SHARE = 0.25;

  /** Long epochs have fewer steps, and so need longer ones. Their results are that late anyway. */
  private static final double OPEN_SHARE = 0.5;

  /** About how many epochs the usual time is an average of. */
  private static final int USUAL_EPOCHS = 8;

  private double usualMillis;
  private int usualCount;

  /**
   * An epoch with no step has taken so long to finish.
   *
   * @param isAmongSteps if so, it counts only if no other has, or those were far slower
   */
  public void noteOrdinary(double millis, boolean isAmongSteps) {
    if (millis < usualMillis / 2) {
      usualMillis = (usualMillis + millis) / 2;
    } else if (!isAmongSteps || usualCount == 0) {
      usualCount = Math.min(USUAL_EPOCHS, usualCount + 1);
      usualMillis += (millis - usualMillis) / usualCount;
    }
  }

  /** How much later than usual an epoch has finished that took so long. */
  public double extraMillis(double millis) {
    return millis - usualMillis;
  }

  /** The next step's size. {@code cost} is what the last has added, as a share of its allowance. */
  public static double resized(double size, double cost) {
    return size / Math.clamp(cost, 0.25, 2);
  }

  /** What a step may add, where epochs stay open for so long. */
  public double allowedMillis(double openMillis) {
    return Math.clamp(
        OPEN_SHARE * openMillis + FINISHING_SHARE * usualMillis, MILLIS_MIN, MILLIS_MAX);
  }
}
