package dev.dunlin.segment;

import static java.util.Objects.requireNonNull;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Adds up the weights of a store's runs by their time, to find the time before which all rows have
 * been taken back. No row's weights add up to less than zero, so a stretch of time whose weights do
 * add up to zero has no rows. It decodes only weights and times, and sorts nothing.
 *
 * <p>Merges replace runs while it works, so it keeps a count for each run.
 */
final class TimeTally {
  private static final int BUCKETS = 64;

  /** What opening a run costs, counted in rows. */
  private static final int RUN_COST_ROWS = 256;

  private final int column;
  private final TimeRange times;
  private final long bucketLength;
  private final Map<Run, Count> counts = new IdentityHashMap<>();
  private long[] blockTimes = {};
  private long[] blockWeights = {};

  private static final class Count {
    final List<Floor> floors;
    final long[] weights = new long[BUCKETS];
    final long[] rowCounts = new long[BUCKETS];
    int nextBlock;

    Count(List<Floor> floors) {
      this.floors = floors;
    }
  }

  /** Rows before these times count as of the first bucket, and later ones not at all. */
  TimeTally(int column, TimeRange times) {
    this.column = column;
    this.times = times;
    bucketLength = Long.divideUnsigned(times.latest() - times.earliest(), BUCKETS) + 1;
  }

  /** Reads about this many rows of the store's present runs, and says whether it has read all. */
  boolean advance(List<Run> runs, long budgetRows) {
    for (Run run : runs) {
      Count count = counts.get(run);
      if (count == null || !count.floors.equals(run.floors())) {
        count = new Count(run.floors());
        counts.put(run, count);
      }
      while (run.info.timesIn(column).earliest() <= times.latest()
          && count.nextBlock < run.blockCount()) {
        if (budgetRows <= 0) {
          return false;
        }
        budgetRows -= RUN_COST_ROWS + readPage(run, count);
      }
    }
    return true;
  }

  /** Once these runs have been read: a time before which they have some rows, and all cancel. */
  OptionalLong cancelledBefore(List<Run> runs) {
    long rowCount = 0;
    int bucket = 0;
    for (; bucket < BUCKETS; bucket++) {
      long weight = 0;
      long rowsInBucket = 0;
      for (Run run : runs) {
        Count count = requireNonNull(counts.get(run));
        weight += count.weights[bucket];
        rowsInBucket += count.rowCounts[bucket];
      }
      if (weight != 0) {
        break;
      }
      rowCount += rowsInBucket;
    }
    if (rowCount == 0) {
      return OptionalLong.empty();
    }
    // The last buckets may reach past the times, where nothing was counted.
    return OptionalLong.of(
        bucket > bucketOf(times.latest())
            ? times.latest() + 1
            : times.earliest() + bucket * bucketLength);
  }

  private long readPage(Run run, Count count) {
    int from = count.nextBlock;
    count.nextBlock = Math.min(run.blockCount(), from + Page.BLOCKS);
    long[] rowCount = {0};
    run.read(
        from,
        count.nextBlock,
        block -> {
          add(run, block, count);
          rowCount[0] += block.rowCount;
        });
    return rowCount[0];
  }

  private void add(Run run, Block block, Count count) {
    int size = block.rowCount;
    if (blockTimes.length < size) {
      blockTimes = new long[size];
      blockWeights = new long[size];
    }
    block.weights.copyTo(0, size, blockWeights, 0);
    long floor = Long.MIN_VALUE;
    for (Floor each : run.floors()) {
      floor = each.time();
    }
    block.copyTimes(column, 0, size, blockTimes);
    for (int row = 0; row < size; row++) {
      long time = blockTimes[row];
      if (time >= floor && time <= times.latest()) {
        int bucket = bucketOf(time);
        count.weights[bucket] += blockWeights[row];
        count.rowCounts[bucket]++;
      }
    }
  }

  private int bucketOf(long time) {
    return time <= times.earliest()
        ? 0
        : (int) Long.divideUnsigned(time - times.earliest(), bucketLength);
  }

  /**
   * Whether a run can be counted. Rows of another shard, or a floor in another column, would spoil
   * the sums.
   */
  static boolean canCount(Run run, int column) {
    return !run.isMixed() && run.floors().stream().allMatch(floor -> floor.column() == column);
  }
}
