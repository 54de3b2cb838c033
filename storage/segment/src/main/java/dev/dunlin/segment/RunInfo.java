package dev.dunlin.segment;

/**
 * What a segment's directory says of a run: some rows of one store, sorted and folded.
 *
 * @param footerLength 0 if the run is one block, with no index
 * @param negativeRows how many of the rows take back others, which a merge with those would remove
 * @param weight the sum of the rows' weights
 * @param discardedBefore see {@link RowSet#discardBefore}. A run with no rows only records this
 */
public record RunInfo(
    long store,
    Layout layout,
    long length,
    int footerLength,
    long rowCount,
    long negativeRows,
    long weight,
    TimeRange times,
    long discardedBefore) {

  RunInfo with(Layout sameLayout, long time) {
    return new RunInfo(
        store, sameLayout, length, footerLength, rowCount, negativeRows, weight, times, time);
  }

  /** Whether it has to be kept. */
  boolean saysAnything() {
    return rowCount > 0 || discardedBefore > Long.MIN_VALUE;
  }

  /** The bounds of its rows in some column. They are known only for the one it was written with. */
  TimeRange timesIn(int column) {
    return column == layout.timeColumn() ? times : TimeRange.ALL;
  }
}
