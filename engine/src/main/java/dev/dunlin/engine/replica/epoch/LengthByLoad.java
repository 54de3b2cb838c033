package dev.dunlin.engine.replica.epoch;

import dev.dunlin.engine.machine.protocol.Shortage;

/**
 * For a cluster with spares. There an epoch's time to finish is mostly travel and the wait for the
 * slowest machine, and a longer epoch shortens neither. So epochs grow only while most shards are
 * short of CPU, and settle at the length that keeps the median machine at its limit.
 */
final class LengthByLoad implements EpochLength {
  /**
   * The nodes of a machine all work at the same moments, so they queue long before it is full. This
   * is also below the load at which spares rest, so that epochs give way first.
   */
  private static final double BUSY_PART = 0.65;

  /** A machine's load is known a second or two late, and quicker changes would overshoot. */
  private static final double RISE_PER_MILLI = 0.0003;

  private static final double FALL_PER_MILLI = 0.0001;

  private final long leastMillis;
  private final long longestMillis;
  private double millis;

  LengthByLoad(long leastMillis, long longestMillis) {
    this.leastMillis = leastMillis;
    this.longestMillis = longestMillis;
    millis = (double) leastMillis;
  }

  @Override
  public long leastMillis() {
    return leastMillis;
  }

  @Override
  public long millis() {
    return dev.dunlin.overlay.Turns.of("epoch", Math.round(millis));
  }

  /** A shard has one thread, which may be full while cores are idle. */
  @Override
  public boolean isShortOfCpu(double coresBusyPart, double workersBusyPart) {
    return Math.max(coresBusyPart, workersBusyPart) > BUSY_PART;
  }

  @Override
  public void adjust(long shortages, long elapsedMillis) {
    double perMilli = Shortage.areMostShortOfCpu(shortages) ? RISE_PER_MILLI : -FALL_PER_MILLI;
    millis =
        Math.clamp(
            millis * StrictMath.exp((double) elapsedMillis * perMilli),
            (double) leastMillis,
            (double) longestMillis);
  }
}
