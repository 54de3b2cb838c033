package dev.dunlin.engine.replica.epoch;

import dev.dunlin.engine.machine.protocol.Shortage;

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

  /** While CPU time is to spare, readers may keep the cluster in epochs for half of the time. */
  private static final double READER_LENGTH_OVER_WORK = 2;

  /** Shards keep at most 1,000 past versions for long reads, and those must span 5 s. */
  private static final long READER_MILLIS_MIN = 5;

  /** The multiple rises far faster than it falls, since an overload costs more than a wait. */
  private static final double RISE_PER_MILLI = 0.0025;

  private static final double FALL_PER_MILLI = 0.0005;

  private final long leastMillis;
  private final long longestMillis;

  /** How much longer still an epoch gets while CPU time is short. A large cluster's costs more. */
  private final long shortageMillis;

  private final FinishTimes finishTimes = new FinishTimes();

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
    long workMillis = finishTimes.medianMillis();
    double shortage =
        (lengthOverWork - LENGTH_OVER_WORK_MIN) / (LENGTH_OVER_WORK_MAX - LENGTH_OVER_WORK_MIN);
    long millisMax = longestMillis + Math.round(shortage * (double) shortageMillis);
    long freshMillis =
        Math.min(FRESH_LENGTH_OVER_WORK_MAX * workMillis, 2 * (FRESH_ENOUGH_MILLIS - workMillis));
    long pacedMillis = Math.round(lengthOverWork * (double) workMillis);
    return Math.clamp(Math.max(freshMillis, pacedMillis), leastMillis, millisMax);
  }

  /**
   * A client that sends one query after another waits a whole epoch for each. In a large cluster
   * even an empty epoch takes too many messages to hurry for it.
   */
  @Override
  public long millisForReader() {
    double multiple = READER_LENGTH_OVER_WORK * lengthOverWork / LENGTH_OVER_WORK_MIN;
    long workMillis = finishTimes.medianMillis();
    return finishTimes.isEmpty() || shortageMillis > 0
        ? leastMillis
        : Math.clamp(Math.round(multiple * (double) workMillis), READER_MILLIS_MIN, leastMillis);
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
    finishTimes.add(millis);
  }
}
