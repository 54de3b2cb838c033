package dev.dunlin.segment;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How one store's rows are sorted, folded and split. Each run records it, so a merge needs no plan.
 * A store's key, sums and placement never change. The rest may.
 *
 * @param key the columns that rows are found by. With none, they can only be scanned
 * @param sumCount how many of the last columns add up, as in {@link dev.dunlin.core.Folding#fold}
 * @param timeColumn a column of longs whose bounds each run records, or {@link #NO_TIME}
 */
public record Layout(
    List<Integer> key, int sumCount, Placement placement, int timeColumn, Lookups lookups) {
  public static final int NO_TIME = -1;

  /** What the Bloom filters tell apart, at two bytes each. */
  public enum Lookups {
    /** The store is only scanned. A lookup works, but reads a block of every run. */
    NONE,
    KEYS,
    /** Whole rows too, for {@link Snapshot#weights}. */
    ROWS
  }

  /** Plain weighted rows that are looked up by a key, which also places them. */
  public static Layout keyed(List<Integer> key) {
    return new Layout(key, 0, Placement.by(key), NO_TIME, Lookups.KEYS);
  }

  /** Plain weighted rows that are only scanned. */
  public static Layout unkeyed(Placement placement) {
    return new Layout(List.of(), 0, placement, NO_TIME, Lookups.NONE);
  }

  public Layout withSums(int count) {
    return new Layout(key, count, placement, timeColumn, lookups);
  }

  public Layout withPlacement(Placement other) {
    return new Layout(key, sumCount, other, timeColumn, lookups);
  }

  public Layout withTime(int column) {
    return new Layout(key, sumCount, placement, column, lookups);
  }

  public Layout withLookups(Lookups other) {
    return new Layout(key, sumCount, placement, timeColumn, other);
  }

  long[] keyHashes(Batch rows) {
    return Hashing.hash(rows.columns(key), rows.size());
  }

  /** The columns that tell rows apart: all but the sums. */
  List<Integer> identity(int width) {
    return IntStream.range(0, width - sumCount).boxed().toList();
  }

  long[] positions(Batch rows, long[] keyHashes) {
    List<Column> others = new ArrayList<>();
    for (int column = 0; column < rows.width() - sumCount; column++) {
      if (!key.contains(column)) {
        others.add(rows.column(column));
      }
    }
    return Positions.of(keyHashes, others);
  }

  /** The bounds of some rows' times. */
  TimeRange times(Batch rows) {
    if (timeColumn == NO_TIME) {
      return TimeRange.ALL;
    }
    return boundsOf((LongColumn) rows.column(timeColumn));
  }

  static TimeRange boundsOf(LongColumn times) {
    long earliest = Long.MAX_VALUE;
    long latest = Long.MIN_VALUE;
    for (int row = 0; row < times.size(); row++) {
      long time = timeAt(times, row);
      earliest = Math.min(earliest, time);
      latest = Math.max(latest, time);
    }
    return new TimeRange(earliest, latest);
  }

  Batch select(Batch rows, TimeRange range) {
    if (range.equals(TimeRange.ALL)) {
      return rows;
    }
    LongColumn times = (LongColumn) rows.column(timeColumn);
    return rows.where(row -> range.holds(timeAt(times, row)));
  }

  static long timeAt(LongColumn times, int row) {
    return times.mark(row) == Marks.VALUE ? times.values()[row] : Long.MIN_VALUE;
  }
}
