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
  long floor(Map<RelationId, Long> horizons) {
    Long horizon = horizons.get(table);
    OptionalLong highest = horizon == null ? OptionalLong.empty() : time.highestBefore(horizon);
    return highest.isEmpty()
        ? Long.MIN_VALUE
        : highest.getAsLong() + (kind == Kind.PAST_WINDOWS ? 0 : 1);
  }
}
