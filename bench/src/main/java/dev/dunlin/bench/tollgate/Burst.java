package dev.dunlin.bench.tollgate;

import java.time.Duration;

/**
 * A span of a trial in which inputs come faster.
 *
 * @param from counted from the start of the warm-up
 * @param factor its rate over the trial's
 */
public record Burst(Duration from, Duration length, double factor) {
  public static final Burst NONE = new Burst(Duration.ZERO, Duration.ZERO, 1);

  private static final int FACTOR_MAX = 100;

  public Burst {
    if (from.isNegative() || length.isNegative() || !(factor >= 1 && factor <= FACTOR_MAX)) {
      throw new IllegalArgumentException(
          "a burst has from 1 to " + FACTOR_MAX + " times the rate, and no negative times");
    }
  }

  /** When an input is due that would be due at {@code evenNanos} without the burst. */
  long dueNanos(long evenNanos) {
    double within =
        Math.clamp((double) (evenNanos - from.toNanos()) / factor, 0, (double) length.toNanos());
    return evenNanos - (long) (within * (factor - 1));
  }

  /** How long the inputs that are due within {@code span} would take without the burst. */
  public Duration evenLength(Duration span) {
    long within = Math.clamp(span.minus(from).toNanos(), 0, length.toNanos());
    return span.plusNanos((long) ((double) within * (factor - 1)));
  }
}
