package dev.dunlin.engine.replica.epoch;

import java.util.Arrays;

/** How long the last epochs took from their close until this node had finished them. */
final class FinishTimes {
  /** A checkpoint or a storm slows only a few, and longer epochs after those would help nothing. */
  private static final int TIMED_EPOCHS = 15;

  private final long[] millis = new long[TIMED_EPOCHS];
  private long count;
  private long medianMillis;

  void add(long finishMillis) {
    millis[(int) (count++ % TIMED_EPOCHS)] = finishMillis;
    long[] sorted = Arrays.copyOf(millis, (int) Math.min(count, TIMED_EPOCHS));
    Arrays.sort(sorted);
    medianMillis = sorted[sorted.length / 2];
  }

  boolean isEmpty() {
    return count == 0;
  }

  /** It is 0 at first. */
  long medianMillis() {
    return medianMillis;
  }
}
