package dev.dunlin.engine.machine.shard;

/** By how much a step of a build or of a horizon may lengthen its epoch. */
public final class StepAllowance {
  private static final double MILLIS_MIN = 25;
  private static final double MILLIS_MAX = 250;
  private static final double FINISHING_SHARE = 0.25;

  /** Long epochs have fewer steps, and so need longer ones. Their results are that late anyway. */
  private static final double OPEN_SHARE = 0.5;

  private StepAllowance() {}

  /** For epochs that stay open for so long, and with no step take so long to finish. */
  public static double millis(double openMillis, double finishingMillis) {
    return Math.clamp(
        OPEN_SHARE * openMillis + FINISHING_SHARE * finishingMillis, MILLIS_MIN, MILLIS_MAX);
  }
}
