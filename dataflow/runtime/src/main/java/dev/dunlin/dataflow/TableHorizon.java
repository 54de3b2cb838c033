package dev.dunlin.dataflow;

import dev.dunlin.expr.function.EventTime;
import dev.dunlin.plan.GroupWindow;
import java.util.OptionalLong;

/**
 * The time from which a table holds its rows.
 *
 * @param cutoffMicros no row is before it. It is a microsecond earlier while very many rows of that
 *     one time are being taken back
 * @param retentionMicros the retention under which it got there, which may have grown since
 * @param startMicros all rows before it have passed the retention. Those from the horizon on stay
 *     only for the sake of short windows
 */
public record TableHorizon(long micros, long cutoffMicros, long retentionMicros, long startMicros) {
  /**
   * The least value of a time or a window that stays, or the least long. A short window leaves once
   * it starts before the horizon and all its rows have passed the retention. The horizon sees to it
   * that both happen at once, except in a view that is newer than the horizon.
   */
  public long floorOf(EventTime time) {
    // A longer retention stops the horizon, and must not take the windows that were long until
    // then.
    if (!GroupWindow.isShort(time, retentionMicros)) {
      return Long.MIN_VALUE;
    }
    boolean isWindow = time.spanMicros() > 0;
    OptionalLong highest = time.highestBefore(isWindow ? micros : cutoffMicros);
    if (highest.isEmpty()) {
      return Long.MIN_VALUE;
    }
    return Math.min(
        highest.getAsLong() + 1,
        isWindow ? time.lowestFrom(startMicros).orElse(Long.MAX_VALUE) : Long.MAX_VALUE);
  }
}
