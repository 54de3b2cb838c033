package dev.dunlin.engine.machine.catalog;

import dev.dunlin.expr.function.EventTime;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The short windows of the views over one table. A window leaves its view when it loses its first
 * row, so the table keeps each row until all windows that hold it have passed the retention.
 */
public final class ShortWindows {
  static final ShortWindows NONE = new ShortWindows(Set.of());

  /**
   * A window that lasts longer than usual, as a day of 25 hours does, is followed in such parts.
   */
  private static final int SPAN_PART = 16;

  /** An estimate of the horizon's lag serves for this part of the longest window. */
  private static final int ESTIMATE_PART = 64;

  private record Estimate(long period, long lagMicros) {}

  private final Set<EventTime> windows;
  private final long longestMicros;
  private volatile @Nullable Estimate estimate;

  ShortWindows(Set<EventTime> windows) {
    this.windows = windows;
    longestMicros = windows.stream().mapToLong(EventTime::spanMicros).max().orElse(0);
  }

  /** Whether each window with a row from before {@code horizon} has ended by {@code time}. */
  public boolean haveEnded(long horizon, long time) {
    return windows.stream().allMatch(window -> window.separates(horizon, time));
  }

  /** A time by which they {@link #haveEnded}. It is the longest window later, or a little more. */
  public long endAfter(long horizon) {
    return horizon + lagUntil(lag -> haveEnded(horizon, horizon + lag));
  }

  /** How far the horizon may go, if the rows from {@code start} on are within the retention. */
  public long horizonFor(long start) {
    return start - lagUntil(lag -> haveEnded(start - lag, start));
  }

  /** About the same, at nearly no cost. */
  long roughHorizonFor(long start) {
    long length = Math.max(1, longestMicros / ESTIMATE_PART);
    long period = Math.floorDiv(start, length);
    Estimate known = estimate;
    if (known == null || known.period() != period) {
      known = new Estimate(period, period * length - horizonFor(period * length));
      estimate = known;
    }
    return start - known.lagMicros();
  }

  private long lagUntil(LongPredicate isEnough) {
    long lag = longestMicros;
    while (!isEnough.test(lag)) {
      lag += Math.ceilDiv(lag, SPAN_PART);
    }
    return lag;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ShortWindows same && windows.equals(same.windows);
  }

  @Override
  public int hashCode() {
    return windows.hashCode();
  }
}
