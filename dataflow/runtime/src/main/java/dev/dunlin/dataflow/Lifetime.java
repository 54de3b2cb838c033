package dev.dunlin.dataflow;

import dev.dunlin.core.RelationId;
import dev.dunlin.expr.function.EventTime;
import java.util.Map;
import java.util.OptionalLong;

/**
 * How an operator's stored rows leave as a table's horizon moves, with no retraction.
 *
 * @param column the one that has {@code time}, in the rows that the operator gives
 */
record Lifetime(RelationId table, int column, EventTime time, Kind kind) {
  /** A window leaves whole if it is at most this part of the retention. */
  private static final int WINDOW_PART = 4;

  /** Which rows leave. */
  enum Kind {
    /** Just those that the operator's input loses. */
    FOLLOWS_INPUT,
    /** The windows that start before the horizon, though the input still has their later rows. */
    WHOLE_WINDOWS,
    /** The windows that end before it. A prefilter's readers need their shorter ones until then. */
    PAST_WINDOWS
  }

  /** The least value of the column that stays under these horizons, or the least long. */
  long floor(Map<RelationId, TableHorizon> horizons) {
    TableHorizon horizon = horizons.get(table);
    // A longer retention stops the horizon, and must not take the windows that were long until
    // then.
    OptionalLong highest =
        horizon == null || !isShort(time, horizon.retentionMicros())
            ? OptionalLong.empty()
            : time.highestBefore(time.spanMicros() > 0 ? horizon.micros() : horizon.cutoffMicros());
    return highest.isEmpty()
        ? Long.MIN_VALUE
        : highest.getAsLong() + (kind == Kind.PAST_WINDOWS ? 0 : 1);
  }

  static boolean isShort(EventTime window, long retentionMicros) {
    return window.spanMicros() <= retentionMicros / WINDOW_PART;
  }
}
