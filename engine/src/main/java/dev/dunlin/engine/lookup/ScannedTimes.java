package dev.dunlin.engine.lookup;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.value.Types;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Relation;
import dev.dunlin.segment.TimeRange;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Finds the times that a scan can skip. */
public final class ScannedTimes {
  private ScannedTimes() {}

  /**
   * The column of which a table's runs have bounds. With no retention, its first timestamp is the
   * likeliest event time, and a wrong guess costs nothing.
   */
  public static OptionalInt columnOf(Relation.Table table) {
    return table
        .options()
        .retention()
        .map(kept -> OptionalInt.of(kept.column()))
        .orElseGet(() ->
            IntStream.range(0, AddedColumns.firstWidth(table))
                .filter(column -> Types.isTimestamp(table.types().get(column)))
                .findFirst());
  }

  /** Bounds of a column of times in the rows that make a condition true. */
  public static TimeRange of(Expr condition, Expr time) {

    if (condition instanceof Expr.Call call && call.function().equals(Ops.OR)) {
      return call.arguments().stream()
          .map(way -> of(way, time))
          .reduce(TimeRange.NONE, TimeRange::union);
    }
    if (condition instanceof Expr.Call call && call.function().equals(Ops.AND)) {
      return call.arguments().stream()
          .map(part -> of(part, time))
          .reduce(TimeRange.ALL, TimeRange::intersection);
    }
    TimeRange times = TimeRange.ALL;
    for (Bound bound : Bound.of(condition, time)) {
      if (bound.limit().cell() instanceof Long limit) {
        times =
            times.intersection(
                bound.isLower() ? TimeRange.since(limit) : new TimeRange(Long.MIN_VALUE, limit));
      }
    }
    return times;
  }
}
