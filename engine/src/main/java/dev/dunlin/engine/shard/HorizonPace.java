package dev.dunlin.engine.shard;

import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.segment.Cutoff;
import dev.dunlin.segment.SegmentSettings;
import dev.dunlin.segment.TimeRange;
import java.util.Arrays;

/**
 * Advises how far one shard can take a table's horizon in one step. All rows that a step passes
 * leave in one version, and some views get a retraction for each. So a step may pass little more
 * than has been written since the last, and a backlog leaves over many versions.
 *
 * <p>It goes by a sample of the times that are about to expire. No answer rests on it.
 */
final class HorizonPace {
  private static final long STEP_BYTES_MIN = 2 << 20;

  /** Earlier writes pay for no step, so one that has had to wait is no larger for that. */
  private static final int PAYING_EPOCHS = 16;

  /** A step has this many samples at least. */
  private static final int SAMPLES_PER_STEP = 64;

  private static final int STRIDE_MAX = 64;
  private static final int SAMPLES_MAX = 1 << 14;

  /** Past this, wide rows are sampled more thinly, since a sample is read in one turn. */
  private static final long SAMPLED_BYTES_MAX = 64 << 20;

  /** Rows of one time may leave in one step if they are no more than so many steps' worth. */
  private static final int CROWD_STEPS_MAX = 8;

  private final int timeColumn;
  private final long stepRowsMin;
  private final long[] writtenRows = new long[PAYING_EPOCHS];

  /** In order: the times of one in {@link #stride} of the rows before {@link #sampledTo}. */
  private long[] samples = {};

  private long stride = 1;
  private long sampledTo = Long.MIN_VALUE;
  private long unsampledRows;
  private boolean isCrowded;

  HorizonPace(int timeColumn, SegmentSettings settings) {
    stepRowsMin = Math.ceilDiv(settings.stepRows(), 2);
    this.timeColumn = timeColumn;
  }

  void written(long epoch, Batch changes) {
    writtenRows[(int) (epoch % PAYING_EPOCHS)] += changes.size();
    LongColumn times = (LongColumn) changes.column(timeColumn);
    for (int row = 0; row < times.size(); row++) {
      unsampledRows += times.values()[row] < sampledTo && times.mark(row) == Marks.VALUE ? 1 : 0;
    }
  }

  void stepped() {
    Arrays.fill(writtenRows, 0);
    isCrowded = false;
  }

  /**
   * A sweep has taken some of a crowd. It reaches the sampled rows last, so they outlast the rest.
   */
  void swept(Arc arc) {
    if (arc.to() >= Arc.TURN) {
      sampledTo = Long.MIN_VALUE;
    }
  }

  /**
   * To be called as each epoch closes.
   *
   * @param target where the clock would have the horizon
   * @param aheadMicros how far past that a new sample goes
   */
  ExpiryPlan.Step next(
      long epoch,
      long horizon,
      long target,
      long aheadMicros,
      TableRows rows,
      ExpiryPlan.Progress sizes) {
    long baseRows = Math.clamp(STEP_BYTES_MIN / Math.max(1, sizes.rowBytes()), 1, stepRowsMin);
    if (sampledTo <= horizon
        || (sampledTo < target && samples.length < SAMPLES_MAX)
        || unsampledRows > (samples.length == 0 && stride == 1 ? 0 : baseRows / 2)) {
      long affordable =
          Math.max(
              Math.ceilDiv(baseRows, SAMPLES_PER_STEP),
              sizes.rowCount() * sizes.rowBytes() / SAMPLED_BYTES_MAX);
      stride = Math.clamp(sizes.rowCount() / baseRows, 1, Math.min(affordable, STRIDE_MAX));
      sample(
          rows,
          new TimeRange(
              Math.max(horizon, Long.MIN_VALUE + 1), Math.max(horizon, target) + aheadMicros));
    }
    long written = Arrays.stream(writtenRows).sum();
    writtenRows[(int) ((epoch + 1) % PAYING_EPOCHS)] = 0;

    long stepSamples = Math.ceilDiv(baseRows + written + written / 2, stride);
    int first = countBefore(horizon);
    long limit =
        first + stepSamples < samples.length ? samples[(int) (first + stepSamples)] : sampledTo;
    boolean isDue = first < samples.length && samples[first] < target;
    int crowd = countBefore(horizon + 1) - first;
    isCrowded = crowd > (isCrowded ? 0 : CROWD_STEPS_MAX * stepSamples) || crowd == SAMPLES_MAX;
    return new ExpiryPlan.Step(
        isCrowded ? horizon + 1 : Math.max(limit, horizon + 1), isDue, isCrowded);
  }

  private int countBefore(long time) {
    int low = 0;
    for (int high = samples.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (samples[middle] < time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void sample(TableRows rows, TimeRange range) {
    LongArrayList times = new LongArrayList();
    rows.scan(
        new Arc(Arc.TURN - Arc.TURN / stride, Arc.TURN),
        range,
        some -> {
          times.add(
              ((LongColumn)
                      new Cutoff(timeColumn, range.latest() + 1).expired(some).column(timeColumn))
                  .values());
          if (times.size() > 4 * SAMPLES_MAX) {
            keepEarliest(times);
          }
        });
    keepEarliest(times);
    samples = times.toArray();
    // A full sample may lack rows of its last time, unless those are a crowd anyway.
    sampledTo =
        samples.length < SAMPLES_MAX
            ? range.latest() + 1
            : Math.max(samples[0] + 1, samples[SAMPLES_MAX - 1]);
    unsampledRows = 0;
  }

  private static void keepEarliest(LongArrayList times) {
    Arrays.sort(times.buffer, 0, times.size());
    times.resize(Math.min(times.size(), SAMPLES_MAX));
  }
}
