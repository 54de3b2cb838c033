package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.LongColumn;
import dev.dunlin.operators.state.Steps;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.Placement;
import dev.dunlin.segment.Snapshot;
import dev.dunlin.segment.TimeRange;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A store whose rows start with the number of a bucket of time, and are found by it. Reading a span
 * of time costs only that span's rows, and each run of the store knows which buckets it has.
 */
final class TimeBuckets {
  static final int COLUMN = 0;

  /** More than a day of seconds. A longer span is read by a scan of the runs that overlap it. */
  private static final long LOOKUPS_MAX = 1 << 17;

  private TimeBuckets() {}

  static Layout layout(int width) {
    return Layout.keyed(List.of(COLUMN))
        .withPlacement(Placement.by(Lineage.places(0, width)))
        .withTime(COLUMN);
  }

  /** The rows of the buckets in a range. */
  static Steps read(Snapshot rows, TimeRange buckets) {
    Snapshot within = rows.within(buckets);
    if (Long.compareUnsigned(buckets.latest() - buckets.earliest(), LOOKUPS_MAX) >= 0) {
      return within.cursor(Arc.WHOLE)::advance;
    }
    long[] numbers = LongStream.rangeClosed(buckets.earliest(), buckets.latest()).toArray();
    return within.cursor(List.of(new LongColumn(numbers)), numbers.length)::advance;
  }
}
