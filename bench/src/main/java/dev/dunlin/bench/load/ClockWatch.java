package dev.dunlin.bench.load;

import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Notices a step of the wall clock, as when a virtual machine has been suspended. Payments are
 * dated by the monotonic clock, and expire by the wall clock. So after a step the table has another
 * size, corrections may be too old when they are sent, and the run's figures say nothing of the
 * cluster.
 */
final class ClockWatch {
  /** The least time that a write is given for being saved, at any scale. */
  private static final Duration STEP_MAX = Duration.ofSeconds(2);

  private final LongSupplier wallMillis;
  private final LongSupplier monotonicNanos;
  private final long firstOffsetMillis;

  ClockWatch(LongSupplier wallMillis, LongSupplier monotonicNanos) {
    this.wallMillis = wallMillis;
    this.monotonicNanos = monotonicNanos;
    firstOffsetMillis = offsetMillis();
  }

  /** Why the run is void, if it is. */
  Optional<String> failure() {
    long stepMillis = offsetMillis() - firstOffsetMillis;
    if (Math.abs(stepMillis) < STEP_MAX.toMillis()) {
      return Optional.empty();
    }
    return Optional.of(
        String.format(
            Locale.ROOT,
            "this machine's clock stepped by %+.1f s, which changes the age of every payment, so run it again",
            (double) stepMillis / 1000));
  }

  /** A pause between the two clocks' readings makes one offset too low, so it takes two. */
  private long offsetMillis() {
    long first = readOffsetMillis();
    return Math.max(first, readOffsetMillis());
  }

  private long readOffsetMillis() {
    return wallMillis.getAsLong() - Duration.ofNanos(monotonicNanos.getAsLong()).toMillis();
  }
}
