package dev.dunlin.segment;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;

/**
 * The rows with a time before {@code time} in a column have expired. NULL or an error never has.
 */
public record Cutoff(int column, long time) {
  public static final Cutoff NONE = new Cutoff(Layout.NO_TIME, Long.MIN_VALUE);

  public boolean isNone() {
    return time == Long.MIN_VALUE;
  }

  /** Whether every row that has expired by another cutoff has by this one too. */
  public boolean covers(Cutoff other) {
    return other.isNone() || (column == other.column && time >= other.time);
  }

  /** Those of some rows that have not expired. */
  public Batch kept(Batch rows) {
    if (isNone()) {
      return rows;
    }
    LongColumn times = (LongColumn) rows.column(column);
    for (long value : times.values()) {
      if (value < time) {
        return rows.where(row -> !hasExpired(times, row));
      }
    }
    return rows;
  }

  public Batch expired(Batch rows) {
    LongColumn times = (LongColumn) rows.column(column);
    return rows.where(row -> hasExpired(times, row));
  }

  /** About how much is left of the weight of some rows with these bounds. */
  long estimateLeft(long weight, TimeRange times) {
    return times.earliest() == Long.MIN_VALUE
        ? weight
        : weight - (long) ((double) weight * times.shareBefore(time));
  }

  boolean takesAllOf(RunInfo run) {
    return takesAllOf(run.timesIn(column));
  }

  /** Rows whose bounds start at the least long may have a NULL. */
  boolean takesAllOf(TimeRange times) {
    return times.latest() < time && times.earliest() > Long.MIN_VALUE;
  }

  boolean mayTakeAnyOf(RunInfo run) {
    return run.timesIn(column).earliest() < time;
  }

  private boolean hasExpired(LongColumn times, int row) {
    return times.values()[row] < time && times.mark(row) == Marks.VALUE;
  }
}
