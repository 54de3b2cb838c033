package dev.dunlin.dataflow;

import dev.dunlin.core.RelationId;
import dev.dunlin.expr.function.EventTime;
import dev.dunlin.expr.kernel.Windows;
import dev.dunlin.expr.value.Timestamps;
import java.util.Map;
import java.util.Set;

/**
 * How an operator's stored rows leave as a table's horizon moves, with no retraction.
 *
 * @param column the one that has {@code time}, in the rows that the operator gives
 * @param roundings the windows to which a {@linkplain Preaggregation join} has rounded that column
 */
record Lifetime(RelationId table, int column, EventTime time, Kind kind, Set<Windows> roundings) {
  private static final int ROUNDED_ROWS_SINCE_PLAN_VERSION = 9;

  /** Which rows leave. */
  enum Kind {
    /** Just those that the operator's input loses. */
    FOLLOWS_INPUT,
    /** A join's rounded rows whose times are before the horizon. See {@link Preaggregation}. */
    ROUNDED_ROWS,
    /** The windows that start before the horizon, though the input still has their later rows. */
    WHOLE_WINDOWS,
    /** The windows that end before it. A prefilter's readers need their shorter ones until then. */
    PAST_WINDOWS
  }

  /** That of a join of this plan version, which has rounded its times. */
  Lifetime roundedTo(Set<Windows> windows, int planVersion) {
    boolean reachesCutoff = !windows.isEmpty() && planVersion >= ROUNDED_ROWS_SINCE_PLAN_VERSION;
    return new Lifetime(table, column, time, reachesCutoff ? Kind.ROUNDED_ROWS : kind, windows);
  }

  /** The least value of the column that stays under these horizons, or the least long. */
  long floor(Map<RelationId, TableHorizon> horizons) {
    TableHorizon horizon = horizons.get(table);
    if (horizon == null) {
      return Long.MIN_VALUE;
    }
    long floor = horizon.floorOf(time);
    if (kind == Kind.PAST_WINDOWS) {
      floor = Math.min(floor, time.highestBefore(horizon.micros()).orElse(Long.MIN_VALUE));
    }
    if (kind == Kind.ROUNDED_ROWS) {
      return floor;
    }
    // An older join keeps a rounded row while some of those that it stands for are within the
    // retention.
    long start = horizon.startMicros();
    for (Windows windows : roundings) {
      floor =
          Math.min(floor, start - Timestamps.intoWindow(start, windows.stride(), windows.origin()));
    }
    return floor;
  }
}
