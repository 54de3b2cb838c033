package dev.dunlin.segment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Files the rows of a store that expires by their times. Rows that arrive together are mostly of
 * one short stretch of time, their <em>slice</em>. The few corrections of older rows, and any rows
 * dated far ahead, get runs of their own. So the slice's run has tight bounds: nothing reads it
 * until its rows are about to expire, and soon afterwards it is dropped whole.
 */
final class TimeSlices {
  /** Fewer blocks than this are not worth more runs. */
  private static final int BLOCKS_MIN = 4;

  static final int SAMPLES = 64;

  /** This part of the rows, at each end, has no say in where the slice lies. */
  private static final int STRAY_PART = 8;

  private TimeSlices() {}

  static boolean isWorthIt(long rowCount, SegmentSettings settings) {
    return rowCount >= (long) BLOCKS_MIN * settings.blockRows();
  }

  /** The slice of some rows, which are in the order of their hashes. */
  static TimeRange sliceOf(RowBuffer rows, int timeColumn) {
    long[] times = new long[Math.min(SAMPLES, rows.size())];
    Arrays.setAll(
        times, at -> rows.time(timeColumn, (int) ((long) at * rows.size() / times.length)));
    Arrays.sort(times);
    long low = times[times.length / STRAY_PART];
    long high = times[times.length - 1 - times.length / STRAY_PART];
    // A double saturates where a long would overflow.
    double margin = (double) high - (double) low;
    return new TimeRange(
        Math.min(low, (long) ((double) low - margin)),
        Math.max(high, (long) ((double) high + margin)));
  }

  /** The times before a slice, the slice, and those after it. */
  static List<TimeRange> around(TimeRange slice) {
    List<TimeRange> ranges = new ArrayList<>(3);
    if (slice.earliest() > Long.MIN_VALUE) {
      ranges.add(new TimeRange(Long.MIN_VALUE, slice.earliest() - 1));
    }
    ranges.add(slice);
    if (slice.latest() < Long.MAX_VALUE) {
      ranges.add(TimeRange.since(slice.latest() + 1));
    }
    return ranges;
  }

  /** Brings the rows of each range around their slice together, and says where each ends. */
  static int[] group(RowBuffer rows, int timeColumn) {
    List<TimeRange> ranges = around(sliceOf(rows, timeColumn));
    int[] order = new int[rows.size()];
    int[] ends = new int[ranges.size()];
    int count = 0;
    for (int place = 0; place < ends.length; place++) {
      TimeRange range = ranges.get(place);
      for (int row = 0; row < order.length && count < order.length; row++) {
        order[count] = row;
        count += range.holds(rows.time(timeColumn, row)) ? 1 : 0;
      }
      ends[place] = count;
    }
    rows.reorder(order);
    return ends;
  }
}
