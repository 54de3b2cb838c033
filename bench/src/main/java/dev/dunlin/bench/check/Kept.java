package dev.dunlin.bench.check;

import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;

/**
 * Which payments are left after a run with a retention: those with a time from {@code start} on.
 *
 * @param moveMax the most that a revision has changed a payment's time
 */
public record Kept(LocalDateTime start, Duration moveMax) {
  /** No version of a payment from before this time can count, or replace one that does. */
  long floorMicros() {
    return start.minus(moveMax.multipliedBy(2)).toEpochSecond(ZoneOffset.UTC) * 1_000_000;
  }
}
