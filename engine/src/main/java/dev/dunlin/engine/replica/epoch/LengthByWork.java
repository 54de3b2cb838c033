package dev.dunlin.engine.replica.epoch;

import dev.dunlin.engine.machine.protocol.Shortage;
import java.util.Arrays;

/**
 * For a cluster with no spares, where every result waits for every node. An epoch stays open for a
 * multiple of the time that the last ones took to finish. The multiple is low only while all nodes
 * have CPU time to spare.
 */
final class LengthByWork implements EpochLength {
  /** Above this, results lose more by queueing for a core than they gain by short epochs. */
  private static final double BUSY_PART = 0.8;

  private static final double LENGTH_OVER_WORK_MIN = 2.0 / 3;
  private static final double LENGTH_OVER_WORK_MAX = 3;

  /**
   * An input waits for half of its epoch, and then for that to finish. A shorter wait than this is
   * not worth CPU time, so a plan that finishes sooner gets longer epochs, up to the next multiple.
   */
  private static final long FRESH_ENOUGH_MILLIS = 35;

  private static final long FRESH_LENGTH_OVER_WORK_MAX = 2;

  /**
   * The time to finish is the median of so many. A checkpoint or a storm slows only a few, and
   * longer epochs after those would help nothing.
   */
  private static final int TIMED_EPOCHS = 15;

  /**
   * Near the highest rate, epochs take longer to finish than the longest lasts, and so queue. While
   * CPU time is short they then last as long as they take, up to this.
   */
  private static final long SATURATED_MILLIS_MAX = 300;

  /** The multiple rises far faster than it falls, since an overload costs more than a wait. */
  private static final double RISE_PER_MILLI = 0.0025;

  private static final double FALL_PER_MILLI = 0.0005;

  private final long leastMillis;
  private final long longestMillis;

  /** How much longer still an epoch gets while CPU time is short. A large cluster's costs more. */
  private final long shortageMillis;

  private final long[] finishMillis = new long[TIMED_EPOCHS];
  private long finishedCount;
  private long workMillis;

  /** A new routing term may have a replay to do, which needs the cores. */
  private double lengthOverWork = LENGTH_OVER_WORK_MAX;

  LengthByWork(long leastMillis, long longestMillis, long shortageMillis) {
    this.leastMillis = leastMillis;
    this.longestMillis = longestMillis;
    this.shortageMillis = shortageMillis;
  }

  @Override
  public long leastMillis() {
    return leastMillis;
  }

  @Override
  public long millis() {
    double shortage =
        (lengthOverWork - LENGTH_OVER_WORK_MIN) / (LENGTH_OVER_WORK_MAX - LENGTH_OVER_WORK_MIN);
    long millisMax =
        Math.max(
            longestMillis + Math.round(shortage * (double) shortageMillis),
            Math.round(shortage * (double) Math.min(workMillis, SATURATED_MILLIS_MAX)));
    long freshMillis =
        Math.min(FRESH_LENGTH_OVER_WORK_MAX * workMillis, 2 * (FRESH_ENOUGH_MILLIS - workMillis));
    long pacedMillis = Math.round(lengthOverWork * (double) workMillis);
    return Math.clamp(Math.max(freshMillis, pacedMillis), leastMillis, millisMax);
  }

  /** Busy workers show in the time to finish. */
  @Override
  public boolean isShortOfCpu(double coresBusyPart, double workersBusyPart) {
    return coresBusyPart > BUSY_PART;
  }

  @Override
  public void adjust(long shortages, long elapsedMillis) {
    double perMilli = Shortage.CPU.isIn(shortages) ? RISE_PER_MILLI : -FALL_PER_MILLI;
    lengthOverWork =
        Math.clamp(
            lengthOverWork + (double) elapsedMillis * perMilli,
            LENGTH_OVER_WORK_MIN,
            LENGTH_OVER_WORK_MAX);
  }

  @Override
  public void finishedIn(long millis) {
    finishMillis[(int) (finishedCount++ % TIMED_EPOCHS)] = millis;
    long[] sorted = Arrays.copyOf(finishMillis, (int) Math.min(finishedCount, TIMED_EPOCHS));
    Arrays.sort(sorted);
    workMillis = sorted[sorted.length / 2];
  }
}
