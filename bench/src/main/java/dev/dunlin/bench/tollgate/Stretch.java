package dev.dunlin.bench.tollgate;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * Inputs at one rate, but for a burst. Every input has a <em>slot</em>: the history's come first,
 * and then those of each stretch, one after the other.
 *
 * @param startMicros the time of day of its first input, in microseconds since 1970
 */
public record Stretch(
    long firstSlot, long rate, long startMicros, @Nullable Stretch previous, Burst burst) {
  public Stretch(long firstSlot, long rate, long startMicros, @Nullable Stretch previous) {
    this(firstSlot, rate, startMicros, previous, Burst.NONE);
  }

  /** When an input is to be sent, counted from the start of the stretch. */
  public long plannedNanos(long slot) {
    return burst.dueNanos((long) ((slot - firstSlot) * 1e9 / rate));
  }

  /** The stretch that this slot, which is not in the history, was in. */
  Stretch holding(long slot) {
    return slot >= firstSlot ? this : requireNonNull(previous).holding(slot);
  }
}
