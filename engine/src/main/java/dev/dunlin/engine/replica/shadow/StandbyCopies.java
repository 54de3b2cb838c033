package dev.dunlin.engine.replica.shadow;

import java.util.function.DoubleSupplier;

/**
 * Says how many of the shards that an owner would inherit it is to run as copies, in a cluster in
 * which every node owns shards. The rest are only kept warm. It adds one at a time while CPU time
 * and memory are to spare, and gives way at once to its own shards. It affects only speed.
 */
final class StandbyCopies {
  /** Below the load at which an owner has the cluster lengthen its epochs. */
  private static final double CROWDED_PART = 0.75;

  private static final double ROOMY_PART = 0.6;
  private static final long SAMPLE_MILLIS = 1_000;
  private static final int CROWDED_SAMPLES = 2;
  private static final int ROOMY_SAMPLES = 3;

  /** A copy that was dropped has lost its caches, so the next start waits this long. */
  private static final long HOLD_MILLIS = 15_000;

  private final DoubleSupplier load;
  private long sampleAtMillis = Long.MIN_VALUE;
  private long holdUntilMillis = Long.MIN_VALUE;
  private int crowdedSamples;
  private int roomySamples;
  private int count;

  StandbyCopies(DoubleSupplier load) {
    this.load = load;
  }

  int count() {
    return count;
  }

  /**
   * @param countMax how many shards it is the standby of
   * @param isPressed whether its recent changes near their limit, or a copy is too far behind
   * @param isCatchingUp whether some copy is, so that the load says little
   */
  void review(int countMax, boolean isPressed, boolean isCatchingUp, long nowMillis) {
    count = Math.min(count, countMax);
    if (isPressed) {
      lowerTo(0, nowMillis);
    }
    if (nowMillis < sampleAtMillis) {
      return;
    }
    sampleAtMillis = nowMillis + SAMPLE_MILLIS;
    double part = load.getAsDouble();
    crowdedSamples = part > CROWDED_PART ? crowdedSamples + 1 : 0;
    roomySamples = part < ROOMY_PART && !isCatchingUp ? roomySamples + 1 : 0;
    if (crowdedSamples >= CROWDED_SAMPLES) {
      lowerTo(count / 2, nowMillis);
    } else if (roomySamples >= ROOMY_SAMPLES && count < countMax && nowMillis >= holdUntilMillis) {
      count++;
      roomySamples = 0;
    }
  }

  private void lowerTo(int lower, long nowMillis) {
    holdUntilMillis = lower < count ? nowMillis + HOLD_MILLIS : holdUntilMillis;
    count = lower;
    crowdedSamples = 0;
    roomySamples = 0;
  }
}
