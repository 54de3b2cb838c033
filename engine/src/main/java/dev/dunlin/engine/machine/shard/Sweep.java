package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.RowBytes;
import dev.dunlin.segment.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds a store's old rows with no index by time. A cursor goes round the circle of hashes, an arc
 * at a time, and takes the old rows that it passes. Hashes are even, so the rows leave at an even
 * pace, whatever their times are.
 *
 * <p>What {@link #take} takes follows from its arguments, which are logged. The rest only advises
 * the {@link SweepPace}, so it may start afresh at any time.
 */
final class Sweep {
  /** A store's rows as they are now. It may leave out those with no time in the range. */
  interface Scanner {
    void scan(Arc arc, TimeRange times, Consumer<Batch> out);
  }

  private final int timeColumn;

  private long writtenRows;
  private long writtenBytes;

  /** The mean of the last rows that it took. */
  private long takenRowBytes;

  private long cursor;

  /** How much of the circle it has passed in this turn. */
  private long turned;

  /** No row is earlier. It is learned in a whole turn. */
  private long earliest = Long.MIN_VALUE;

  private long earliestInTurn = Long.MAX_VALUE;

  /** The rows that the last slice took, for each point of its arc. Below 0 if that is not known. */
  private double density = -1;

  /** A row whose time is NULL is never old. */
  Sweep(int timeColumn) {
    this.timeColumn = timeColumn;
  }

  int timeColumn() {
    return timeColumn;
  }

  /** A time that no row is before, or the largest long. */
  long earliest() {
    return earliest;
  }

  /** Takes note of changes that the store has been given. */
  void written(Batch changes) {
    writtenRows += changes.size();
    writtenBytes += RowBytes.onHeap(changes);
    stays(changes);
  }

  /** Takes note of rows that are in the store, though it may have given them to be removed. */
  void stays(Batch rows) {
    long least = leastTime(rows, Long.MIN_VALUE);
    earliest = Math.min(earliest, least);
    earliestInTurn = Math.min(earliestInTurn, least);
  }

  /** {@code storedRowBytes} is the mean of the rows in files. */
  ExpiryPlan.Progress progress(long rowCount, long storedRowBytes) {
    long rowBytes =
        Math.max(Math.max(storedRowBytes, takenRowBytes), writtenBytes / Math.max(1, writtenRows));
    return new ExpiryPlan.Progress(cursor, rowCount, writtenRows, density, rowBytes, writtenBytes);
  }

  /** Gives the rows on an arc whose time is before a horizon. The caller is to remove them. */
  List<Batch> take(Arc arc, long horizon, Scanner scanner) {
    long length = arc.to() - arc.from();
    if (arc.from() != cursor || arc.isWhole()) {
      startTurn();
    }

    // While rows are leaving, the next turn is due at once. Only otherwise must it see the younger
    // rows, to learn how long it may rest.
    boolean isBusy = density > 0;
    earliestInTurn = Math.min(earliestInTurn, isBusy ? horizon : Long.MAX_VALUE);
    List<Batch> taken = new ArrayList<>();
    scanner.scan(
        arc,
        // Earlier rows have all been taken, but may lie beside their retractions until a merge.
        new TimeRange(earliest, isBusy ? horizon - 1 : Long.MAX_VALUE),
        rows -> {
          earliestInTurn = Math.min(earliestInTurn, leastTime(rows, horizon));
          LongColumn times = (LongColumn) rows.column(timeColumn);
          Batch old =
              rows.where(row -> times.values()[row] < horizon && times.mark(row) == Marks.VALUE);
          if (!old.isEmpty()) {
            taken.add(old);
          }
        });

    long takenRows = taken.stream().mapToLong(Batch::size).sum();
    takenRowBytes = taken.stream().mapToLong(RowBytes::onHeap).sum() / Math.max(1, takenRows);
    density = (double) takenRows / (double) length;
    cursor = arc.to() % Arc.TURN;
    turned += length;
    if (turned >= Arc.TURN) {
      earliest = earliestInTurn;
      density = -1;
      startTurn();
    }
    return taken;
  }

  private void startTurn() {
    turned = 0;
    earliestInTurn = Long.MAX_VALUE;
  }

  /** Of the rows of positive weight, leaving out the times before {@code from}. */
  private long leastTime(Batch rows, long from) {
    LongColumn times = (LongColumn) rows.column(timeColumn);
    long least = Long.MAX_VALUE;
    for (int row = 0; row < rows.size(); row++) {
      long time = times.values()[row];
      if (time < least
          && time >= from
          && rows.weights()[row] > 0
          && times.mark(row) == Marks.VALUE) {
        least = time;
      }
    }
    return least;
  }
}
