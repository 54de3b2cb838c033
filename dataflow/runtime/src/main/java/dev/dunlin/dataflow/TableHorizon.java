package dev.dunlin.dataflow;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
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
 * @param leftMicros an earlier release has dropped the short windows that start before it, and
 *     their first rows. Like the other times, it is the least long if there is none
 */
public record TableHorizon(
    long micros, long cutoffMicros, long retentionMicros, long startMicros, long leftMicros) {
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
    if (time.spanMicros() == 0) {
      return firstAfterRowsBefore(cutoffMicros, time);
    }
    long whole = firstAfterRowsBefore(micros, time);
    return Math.max(
        firstAfterRowsBefore(leftMicros, time),
        whole == Long.MIN_VALUE
            ? whole
            : Math.min(whole, time.lowestFrom(startMicros).orElse(Long.MAX_VALUE)));
  }

  /** Whether the window that holds the horizon stays, as in a view that is newer than that. */
  boolean keepsOldestOf(EventTime window) {
    return window.spanMicros() > 0 && floorOf(window) < firstAfterRowsBefore(micros, window);
  }

  public static TableHorizon read(WireReader in) {
    return new TableHorizon(
        in.readLong(), in.readLong(), in.readLong(), in.readLong(), in.readLong());
  }

  public void write(WireWriter out) {
    out.writeLong(micros)
        .writeLong(cutoffMicros)
        .writeLong(retentionMicros)
        .writeLong(startMicros)
        .writeLong(leftMicros);
  }

  private static long firstAfterRowsBefore(long bound, EventTime time) {
    OptionalLong highest =
        bound == Long.MIN_VALUE ? OptionalLong.empty() : time.highestBefore(bound);
    return highest.isEmpty() ? Long.MIN_VALUE : highest.getAsLong() + 1;
  }
}
