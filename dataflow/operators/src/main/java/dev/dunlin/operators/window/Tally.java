package dev.dunlin.operators.window;

import static dev.dunlin.store.RowStore.NONE;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.operators.order.RowOrder;
import dev.dunlin.plan.WindowCall;
import dev.dunlin.store.Cells;
import java.util.Objects;

/**
 * What one cell comes to over a run of rows, which are added in order. Runs are only ever joined,
 * never subtracted, and how they were cut makes no difference. Tallies that meet are of one call.
 */
abstract class Tally implements CallResult {
  final Cells rows;
  final int cell;

  /** How many values were added. */
  long count;

  /** The largest error that was added. */
  byte error;

  Tally(Cells rows, int cell) {
    this.rows = rows;
    this.cell = cell;
  }

  /** An empty tally, for a call whose argument is a plain column. */
  static Tally of(WindowCall call, Cells rows) {
    Expr.Input argument = (Expr.Input) call.argument();
    int cell = argument.index();
    Type type = argument.type();
    return switch (call.kind()) {
      case COUNT -> new Count(rows, cell);
      case SUM -> SumTally.of(rows, cell, type, call.type());
      case MIN, MAX -> new Extreme(rows, cell, type, call.kind() == WindowCall.Kind.MAX);
      case FIRST, LAST -> new End(rows, cell, type, call.kind() == WindowCall.Kind.LAST);
      case NTH -> new NthTally(rows, cell, type, requireNonNull(call.nth()));
      case SESSION_FIRST, SESSION_LAST ->
          new Session(rows, cell, call.gap(), call.kind() == WindowCall.Kind.SESSION_FIRST);
    };
  }

  final void clear() {
    count = 0;
    error = Marks.VALUE;
    clearValues();
  }

  void addRow(int row, long copies) {
    byte mark = takesMarks() ? Marks.VALUE : rows.mark(row, cell);
    if (mark == Marks.VALUE) {
      addValue(row, copies);
      count += copies;
    } else if (Marks.isError(mark) && mark > error) {
      error = mark;
    }
  }

  final void addRun(Tally later) {
    error = (byte) Math.max(error, later.error);
    if (later.count != 0) {
      addValues(later);
      count += later.count;
    }
  }

  @Override
  public final boolean agreesWith(CallResult ofSameCall) {
    Tally other = (Tally) ofSameCall;
    return error == other.error
        && ((count == 0 || other.count == 0) ? count == other.count : hasSameValue(other));
  }

  @Override
  public final void give(ColumnBuilder out) {
    if (error != Marks.VALUE) {
      out.addMark(error);
    } else if (count == 0) {
      giveEmpty(out);
    } else {
      giveValue(out);
    }
  }

  final boolean haveSameCell(int row, int other, int cell, boolean heldAsLong) {
    return rows.mark(other, cell) == rows.mark(row, cell)
        && (heldAsLong
            ? rows.longCell(other, cell) == rows.longCell(row, cell)
            : Objects.equals(rows.objectCell(other, cell), rows.objectCell(row, cell)));
  }

  final void giveCell(int row, int cell, boolean heldAsLong, ColumnBuilder out) {
    byte mark = rows.mark(row, cell);
    if (mark != Marks.VALUE) {
      out.addMark(mark);
    } else if (heldAsLong) {
      out.addLong(rows.longCell(row, cell));
    } else {
      out.add(rows.objectCell(row, cell));
    }
  }

  /** Whether NULLs and errors count as values. */
  boolean takesMarks() {
    return false;
  }

  void clearValues() {}

  void giveEmpty(ColumnBuilder out) {
    out.addMark(Marks.NULL);
  }

  /** {@link #count} is still that of the earlier values. */
  abstract void addValue(int row, long copies);

  abstract void addValues(Tally later);

  abstract boolean hasSameValue(Tally other);

  abstract void giveValue(ColumnBuilder out);

  private static final class Count extends Tally {
    Count(Cells rows, int cell) {
      super(rows, cell);
    }

    @Override
    void addValue(int row, long copies) {}

    @Override
    void addValues(Tally later) {}

    @Override
    boolean hasSameValue(Tally other) {
      return count == other.count;
    }

    @Override
    void giveEmpty(ColumnBuilder out) {
      out.addLong(0);
    }

    @Override
    void giveValue(ColumnBuilder out) {
      out.addLong(count);
    }
  }

  /** The cell of one chosen row. */
  private abstract static class Choice extends Tally {
    private final boolean heldAsLong;
    int chosen = NONE;

    Choice(Cells rows, int cell, Type type) {
      super(rows, cell);
      heldAsLong = type.heldAsLong();
    }

    abstract boolean prefers(int later);

    @Override
    final void addValue(int row, long copies) {
      if (count == 0 || prefers(row)) {
        chosen = row;
      }
    }

    @Override
    final void addValues(Tally later) {
      addValue(((Choice) later).chosen, 1);
    }

    @Override
    final boolean hasSameValue(Tally other) {
      return haveSameCell(chosen, ((Choice) other).chosen, cell, heldAsLong);
    }

    @Override
    final void giveValue(ColumnBuilder out) {
      giveCell(chosen, cell, heldAsLong, out);
    }
  }

  private static final class Extreme extends Choice {
    private final RowOrder.Term order;

    Extreme(Cells rows, int cell, Type type, boolean highest) {
      super(rows, cell, type);
      order = new RowOrder.Term(cell, type, highest, false);
    }

    @Override
    boolean prefers(int later) {
      return RowOrder.compareCells(order, true, rows, later, chosen) < 0;
    }
  }

  private static final class End extends Choice {
    private final boolean isLast;

    End(Cells rows, int cell, Type type, boolean isLast) {
      super(rows, cell, type);
      this.isLast = isLast;
    }

    @Override
    boolean takesMarks() {
      return true;
    }

    @Override
    boolean prefers(int later) {
      return isLast;
    }
  }

  /** Of ascending times: where the last session starts, or where the first one ends. */
  private static final class Session extends Tally {
    private final long gap;
    private final boolean wantsStart;
    private long first;
    private long last;
    private long lastStart;
    private long firstEnd;

    Session(Cells rows, int cell, long gap, boolean wantsStart) {
      super(rows, cell);
      this.gap = gap;
      this.wantsStart = wantsStart;
    }

    @Override
    void addValue(int row, long copies) {
      long time = rows.longCell(row, cell);
      join(time, time, time, time);
    }

    @Override
    void addValues(Tally later) {
      Session run = (Session) later;
      join(run.first, run.last, run.lastStart, run.firstEnd);
    }

    private void join(long runFirst, long runLast, long runLastStart, long runFirstEnd) {
      boolean continues = count != 0 && Long.compareUnsigned(runFirst - last, gap) < 0;
      if (!continues || runLastStart != runFirst) {
        lastStart = runLastStart;
      }
      if (count == 0 || (continues && firstEnd == last)) {
        firstEnd = runFirstEnd;
      }
      first = count == 0 ? runFirst : first;
      last = runLast;
    }

    @Override
    boolean hasSameValue(Tally other) {
      return value() == ((Session) other).value();
    }

    @Override
    void giveValue(ColumnBuilder out) {
      out.addLong(value());
    }

    private long value() {
      return wantsStart ? lastStart : firstEnd;
    }
  }
}
