package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.RowBytes;
import dev.dunlin.segment.SegmentSettings;
import dev.dunlin.segment.TimeRange;
import java.util.Arrays;

/**
 * Advises how far one shard can take a table's horizon in one step. All rows that a step passes
 * leave in one version, and some views get a retraction for each. So a step may pass little more
 * than has been written since the last, and a backlog leaves over many versions.
 *
 * <p>It goes by a sample of the rows that are about to expire, and by all the {@link WideRows}
 * among them. No answer rests on it.
 */
final class HorizonPace {
  private static final long STEP_BYTES_MIN = 2 << 20;

  /** Earlier writes pay for no step, so one that has had to wait is no larger for that. */
  private static final int PAYING_EPOCHS = 16;

  /** A step has this many samples at least. */
  private static final int SAMPLES_PER_STEP = 64;

  private static final int STRIDE_MAX = 64;

  /** Past this, wide rows are sampled more thinly, since a sample is read in one turn. */
  private static final long SAMPLED_BYTES_MAX = 64 << 20;

  /** Rows of one time may leave in one step if they are no more than so many steps' worth. */
  private static final int CROWD_STEPS_MAX = 8;

  private final int timeColumn;
  private final long stepRowsMin;
  private final long[] writtenRows = new long[PAYING_EPOCHS];

  private final long[] writtenBytes = new long[PAYING_EPOCHS];

  /** One in {@link #stride} of the rows. */
  private EarliestRows samples = new EarliestRows(Long.MIN_VALUE);

  private final WideRows wideRows;
  private long stride = 1;
  private long unsampledRows;
  private long unsampledBytes;
  private boolean isCrowded;

  HorizonPace(int timeColumn, SegmentSettings settings) {
    stepRowsMin = Math.ceilDiv(settings.stepRows(), 2);
    this.timeColumn = timeColumn;
    wideRows = new WideRows(timeColumn);
  }

  void written(long epoch, Batch changes) {
    writtenRows[(int) (epoch % PAYING_EPOCHS)] += changes.size();
    writtenBytes[(int) (epoch % PAYING_EPOCHS)] += RowBytes.of(changes);
    wideRows.written(changes);
    long sampledTo = samples.end();
    LongColumn times = (LongColumn) changes.column(timeColumn);
    for (int row = 0; row < times.size(); row++) {
      if (times.values()[row] < sampledTo && times.mark(row) == Marks.VALUE) {
        unsampledRows++;
        unsampledBytes += Math.min(RowBytes.ofRow(changes, row), WideRows.NARROW_BYTES);
      }
    }
  }

  void stepped() {
    Arrays.fill(writtenRows, 0);
    Arrays.fill(writtenBytes, 0);
    isCrowded = false;
  }

  /**
   * A sweep has taken some of a crowd. It reaches the sampled rows last, so they outlast the rest.
   */
  void swept(Arc arc) {
    if (arc.to() >= Arc.TURN) {
      samples = new EarliestRows(Long.MIN_VALUE);
      wideRows.forget();
    }
  }

  /**
   * To be called as each epoch closes.
   *
   * @param target where the clock would have the horizon
   * @param aheadMicros how far past that a new sample goes
   * @param factor that of the {@link DrainPace}
   */
  ExpiryPlan.Step next(
      long epoch,
      long horizon,
      long target,
      long aheadMicros,
      TableRows rows,
      ExpiryPlan.Progress sizes,
      long widestRowBytes,
      double factor) {
    long baseRows = Math.clamp(STEP_BYTES_MIN / Math.max(1, sizes.rowBytes()), 1, stepRowsMin);
    long tableBytes = sizes.rowCount() * sizes.rowBytes();
    TimeRange range =
        new TimeRange(
            Math.max(horizon, Long.MIN_VALUE + 1), Math.max(horizon, target) + aheadMicros);
    boolean isExactlyEmpty = stride == 1 && !samples.hasRowBetween(Long.MIN_VALUE, Long.MAX_VALUE);
    if (samples.end() <= horizon
        || (samples.end() < target && !samples.isFull())
        || unsampledRows > (isExactlyEmpty ? 0 : baseRows / 2)
        || unsampledBytes > STEP_BYTES_MIN) {
      long affordable =
          Math.max(Math.ceilDiv(baseRows, SAMPLES_PER_STEP), tableBytes / SAMPLED_BYTES_MAX);
      stride = Math.clamp(sizes.rowCount() / baseRows, 1, Math.min(affordable, STRIDE_MAX));
      sample(rows, range);
    }
    long stepSamples = Math.ceilDiv(baseRows + paid(writtenRows, epoch), stride);
    long stepBytes = STEP_BYTES_MIN + paid(writtenBytes, epoch);
    EarliestRows wide =
        widestRowBytes <= WideRows.NARROW_BYTES
            ? new EarliestRows(Long.MAX_VALUE)
            : wideRows.search(range, rows, tableBytes).orElse(null);
    if (wide == null) {
      return new ExpiryPlan.Step(horizon, true, isCrowded);
    }

    long moreSamples = (long) ((factor - 1) * (double) baseRows) / stride;
    long moreBytes = (long) ((factor - 1) * STEP_BYTES_MIN);
    long limit =
        Math.min(
            samples.timeAfter(horizon, stepSamples + moreSamples, (stepBytes + moreBytes) / stride),
            wide.timeAfter(horizon, Long.MAX_VALUE, stepBytes));
    boolean isDue = samples.hasRowBetween(horizon, target) || wide.hasRowBetween(horizon, target);
    int crowd = samples.countAt(horizon);
    long crowdBytes = samples.bytesAt(horizon) * stride + wide.bytesAt(horizon);
    isCrowded =
        crowdBytes > (isCrowded ? 0 : CROWD_STEPS_MAX * stepBytes)
            || crowd > CROWD_STEPS_MAX * stepSamples
            || crowd == EarliestRows.SIZE_MAX;
    return new ExpiryPlan.Step(
        isCrowded ? horizon + 1 : Math.max(limit, horizon + 1), isDue, isCrowded);
  }

  /** What recent writes pay for. Makes room for those of the next epoch. */
  private static long paid(long[] byEpoch, long epoch) {
    long written = Arrays.stream(byEpoch).sum();
    byEpoch[(int) ((epoch + 1) % PAYING_EPOCHS)] = 0;
    return written + written / 2;
  }

  private void sample(TableRows rows, TimeRange range) {
    samples = new EarliestRows(range.latest() + 1);
    rows.scan(
        new Arc(Arc.TURN - Arc.TURN / stride, Arc.TURN),
        range,
        some -> samples.add(some, timeColumn, 0, WideRows.NARROW_BYTES));
    unsampledRows = 0;
    unsampledBytes = 0;
  }
}
