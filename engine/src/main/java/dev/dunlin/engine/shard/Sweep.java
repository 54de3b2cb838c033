package dev.dunlin.engine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.engine.rules.TableDates;
import dev.dunlin.segment.TimeRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds a store's old rows with no index by time. A cursor goes round the circle of hashes, an arc
 * at a time, and takes the old rows that it passes. Hashes are even, so the rows leave at an even
 * pace, whatever their times are.
 *
 * <p>What {@link #take} takes follows from its arguments, which are logged. The rest only advises
 * on the next arc, so it may start afresh at any time.
 */
final class Sweep {
  /**
   * How many rows it may pass for each that is written. With as many rows leaving as coming, a turn
   * so takes this part of their lifetime.
   */
  private static final int PASSED_PER_WRITTEN = 16;

  private static final long PASSED_ROWS_MIN = 8192;
  private static final long TAKEN_ROWS_MIN = 1024;

  /** A store's rows as they are now. It may leave out those with no time in the range. */
  interface Scanner {
    void scan(Arc arc, TimeRange times, Consumer<Batch> out);
  }

  private final int timeColumn;

  /** In the open epoch, and in those since the last slice before it. */
  private final long[] writtenRows = new long[TableDates.EXPIRY_PERIOD_EPOCHS + 1];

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
    writtenRows[0] += changes.size();
    long least = leastTime(changes, Long.MIN_VALUE);
    earliest = Math.min(earliest, least);
    earliestInTurn = Math.min(earliestInTurn, least);
  }

  void closeEpoch() {
    System.arraycopy(writtenRows, 0, writtenRows, 1, writtenRows.length - 1);
    writtenRows[0] = 0;
  }

  /** The next slice. It takes a little more than has come, so that it catches up. */
  Arc next(long rowCount) {
    long written = Arrays.stream(writtenRows).sum();
    double rowsPerPoint = (double) Math.max(1, rowCount) / Arc.TURN;
    double byTaken =
        (double) (TAKEN_ROWS_MIN + written * 5 / 4) / (density < 0 ? rowsPerPoint : density);
    long passed =
        PASSED_PER_WRITTEN * written * TableDates.EXPIRY_PERIOD_EPOCHS / writtenRows.length;
    double byPassed = (double) Math.max(PASSED_ROWS_MIN, passed) / rowsPerPoint;
    return new Arc(cursor, cursor + Math.clamp((long) Math.min(byTaken, byPassed), 1, Arc.TURN));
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

    density = (double) taken.stream().mapToLong(Batch::size).sum() / (double) length;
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
