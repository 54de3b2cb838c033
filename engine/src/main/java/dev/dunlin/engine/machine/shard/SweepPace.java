package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;

/**
 * Chooses the arcs that are logged for one {@link Sweep}. Each written row pays once for a part of
 * one slice, so a worker that lags is never given more to expire than it was given to store.
 */
public final class SweepPace {
  /**
   * How many rows it may pass for each that is written. With as many rows leaving as coming, a turn
   * so takes this part of their lifetime.
   */
  private static final int PASSED_PER_WRITTEN = 16;

  private static final long PASSED_ROWS_MIN = 8192;
  private static final long TAKEN_ROWS_MIN = 1024;

  /** What a slice may take beyond twice the bytes that were written. An epoch holds all of it. */
  private static final long TAKEN_BYTES_MIN = 2 << 20;

  /** Expiry gives way to fresh input until one row in this many has been put off. */
  private static final int ROWS_PER_DEFERRED = 8;

  /** So many of the rows that were written while it was held count towards each later slice. */
  private static final long HELD_ROWS_PER_SLICE = 16_384;

  /** The worker's own cursor lags by the slices that it has not applied yet. */
  private long cursor;

  private long seenRows;
  private long seenBytes;
  private long deferredRows;
  private long heldRows;

  /** The part of those that was put off since the last slice. */
  private long skippedRows;

  public SweepPace(ExpiryPlan.Progress start) {
    cursor = start.cursor();
    seenRows = start.writtenRows();
    seenBytes = start.writtenBytes();
  }

  /** No row is old enough, so what has been written needs no slice. */
  public void rest(ExpiryPlan.Progress now) {
    seenBytes = now.writtenBytes();
    seenRows = now.writtenRows();
    deferredRows = 0;
    skippedRows = 0;
    heldRows = 0;
  }

  /** No row may expire for now. One slice could not take all that is paid for meanwhile. */
  public void hold(ExpiryPlan.Progress now) {
    heldRows += Math.max(0, now.writtenRows() - seenRows);
    seenRows = now.writtenRows();
    seenBytes = now.writtenBytes();
  }

  /**
   * The next arc, which is empty if the slice is put off.
   *
   * @param isBehind whether results are late, as after a fault or in a storm
   */
  public Arc next(ExpiryPlan.Progress now, boolean isBehind) {
    return next(now, isBehind, Long.MAX_VALUE);
  }

  /** The same, but with no more than about so many bytes on it, since all of them may be due. */
  public Arc next(ExpiryPlan.Progress now, boolean isBehind, long bytesMax) {
    long released = isBehind ? 0 : Math.min(heldRows, HELD_ROWS_PER_SLICE);
    heldRows -= released;
    long written = released + Math.max(0, now.writtenRows() - seenRows);
    seenRows = now.writtenRows();
    long writtenBytes = Math.max(0, now.writtenBytes() - seenBytes);
    seenBytes = now.writtenBytes();
    if (isBehind && deferredRows + written <= now.rowCount() / ROWS_PER_DEFERRED) {
      deferredRows += written;
      skippedRows += written;
      return Arc.EMPTY;
    }

    // It takes more than has come, so that it catches up with a backlog.
    long extraRows = TAKEN_ROWS_MIN + (isBehind ? 0 : written / (deferredRows > 0 ? 2 : 4));
    long fittingRows = 1 + (TAKEN_BYTES_MIN + 2 * writtenBytes) / Math.max(1, now.rowBytes());
    long takenRows = Math.min(written + extraRows, fittingRows);
    deferredRows = Math.max(0, deferredRows - extraRows);
    long passedRows =
        Math.min(
            Math.max(PASSED_ROWS_MIN, PASSED_PER_WRITTEN * written),
            PASSED_PER_WRITTEN * fittingRows);
    passedRows = Math.clamp(bytesMax / Math.max(1, now.rowBytes()), 1, passedRows);
    double rowsPerPoint = (double) Math.max(1, now.rowCount()) / Arc.TURN;

    // The rows that were put off lie evenly round the circle, on top of what the last slice found.
    double density =
        now.density() < 0 ? rowsPerPoint : now.density() + (double) skippedRows / Arc.TURN;
    skippedRows = 0;

    double length = Math.min((double) takenRows / density, (double) passedRows / rowsPerPoint);
    Arc arc = new Arc(cursor, cursor + Math.clamp((long) length, 1, Arc.TURN));
    cursor = arc.to() % Arc.TURN;
    return arc;
  }

  /** About what a slice would take if every row on its arc were due. */
  public static long bytesOn(Arc arc, ExpiryPlan.Progress now) {
    return (long)
        ((double) (arc.to() - arc.from())
            / Arc.TURN
            * (double) now.rowCount()
            * (double) now.rowBytes());
  }
}
