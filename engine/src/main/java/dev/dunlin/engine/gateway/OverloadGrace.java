package dev.dunlin.engine.gateway;

/**
 * How much later results may come before {@link WriteAdmission} lowers its bound. Every epoch has a
 * fixed cost. Where that is high, fewer rows make results hardly any sooner, and a bound that fell
 * until they were prompt would leave a fraction of the throughput. The overload would then never
 * end. So while writes wait, and the node does not clearly pass the rate that it took before, it
 * puts throughput first. See journal/returns-and-overload.md.
 */
final class OverloadGrace {
  private static final long PERIOD_MILLIS = 1_000;
  private static final long GRACE_MILLIS_MAX = 1_800;
  private static final long RISE_MILLIS = 300;
  private static final long FALL_MILLIS = 100;

  /** A backlog drains only above the former rate. */
  private static final double WANTED_OVER_FORMER = 1.25;

  /** The former rate is a mean over about so many periods in which no write waited. */
  private static final int FORMER_PERIODS = 10;

  /** It fades over about so many of the others, since rows may have become dearer for good. */
  private static final int FADING_PERIODS = 300;

  private long graceMillis;
  private double formerRowsPerMilli;
  private long periodFromMillis;
  private long periodRows;
  private boolean haveWritesWaited;

  long millis() {
    return graceMillis;
  }

  void noteWaitingWrite() {
    haveWritesWaited = true;
  }

  /** The rows so far say nothing about those to come. */
  void forgetRate() {
    formerRowsPerMilli = 0;
    periodRows = 0;
  }

  /** The results of some rows are out. */
  void finished(long rows, long nowMillis) {
    periodRows += rows;
    long millis = nowMillis - periodFromMillis;
    if (Math.abs(millis) < PERIOD_MILLIS) {
      return;
    }
    double rate = (double) periodRows / (double) Math.abs(millis);
    boolean isTooSlow = haveWritesWaited && rate < WANTED_OVER_FORMER * formerRowsPerMilli;
    graceMillis =
        Math.clamp(graceMillis + (isTooSlow ? RISE_MILLIS : -FALL_MILLIS), 0, GRACE_MILLIS_MAX);
    formerRowsPerMilli +=
        haveWritesWaited
            ? -formerRowsPerMilli / FADING_PERIODS
            : (rate - formerRowsPerMilli) / FORMER_PERIODS;
    periodFromMillis = nowMillis;
    periodRows = 0;
    haveWritesWaited = false;
  }
}
