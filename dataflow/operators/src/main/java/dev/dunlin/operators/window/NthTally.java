package dev.dunlin.operators.window;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.WindowCall;
import dev.dunlin.store.Cells;
import java.util.Arrays;

/**
 * Keeps the first or the last n rows that count, and gives the cell of the n-th. It can also
 * {@linkplain #resultOf answer} for other cells and nearer places.
 */
final class NthTally extends Tally {
  private final int countsCell;
  private final boolean heldAsLong;
  private final boolean fromEnd;

  /** In order. As many are in use as have been counted, until it is full. */
  private final int[] kept;

  private int size;

  NthTally(Cells rows, int cell, Type type, WindowCall.Nth nth) {
    super(rows, cell);
    countsCell = ((Expr.Input) nth.counts()).index();
    heldAsLong = type.heldAsLong();
    fromEnd = nth.place() < 0;
    kept = new int[Math.abs(nth.place())];
  }

  @Override
  void addRow(int row, long copies) {
    byte mark = rows.mark(row, countsCell);
    if (mark == Marks.VALUE ? rows.longCell(row, countsCell) != 0 : Marks.isError(mark)) {
      super.addRow(row, copies);
    }
  }

  @Override
  boolean takesMarks() {
    return true;
  }

  @Override
  void clearValues() {
    size = 0;
  }

  @Override
  void addValue(int row, long copies) {
    int taken = makeRoom(copies);
    Arrays.fill(kept, size, size + taken, row);
    size += taken;
  }

  @Override
  void addValues(Tally later) {
    NthTally run = (NthTally) later;
    int taken = makeRoom(run.size);
    System.arraycopy(run.kept, 0, kept, size, taken);
    size += taken;
  }

  /** Returns how many of some later rows are to be kept. */
  private int makeRoom(long offered) {
    int taken = (int) Math.min(offered, fromEnd ? kept.length : kept.length - size);
    int dropped = size + taken - kept.length;
    if (dropped > 0) {
      size -= dropped;
      System.arraycopy(kept, dropped, kept, 0, size);
    }
    return taken;
  }

  /** For a call that counts the same rows from the same end, and no further. */
  CallResult resultOf(WindowCall call) {
    Expr.Input argument = (Expr.Input) call.argument();
    return new Place(
        this,
        argument.index(),
        argument.type().heldAsLong(),
        Math.abs(requireNonNull(call.nth()).place()));
  }

  @Override
  boolean hasSameValue(Tally other) {
    return furthest().agreesWith(((NthTally) other).furthest());
  }

  @Override
  void giveValue(ColumnBuilder out) {
    furthest().give(out);
  }

  private Place furthest() {
    return new Place(this, cell, heldAsLong, kept.length);
  }

  private record Place(NthTally tally, int cell, boolean heldAsLong, int distance)
      implements CallResult {
    /** Any of the nearer rows may come to this place, once more rows join. */
    @Override
    public boolean agreesWith(CallResult ofSameCall) {
      Place other = (Place) ofSameCall;
      int count = Math.min(distance, tally.size);
      boolean same = count == Math.min(distance, other.tally.size);
      for (int place = 1; same && place <= count; place++) {
        same = tally.haveSameCell(rowAt(place), other.rowAt(place), cell, heldAsLong);
      }
      return same;
    }

    @Override
    public void give(ColumnBuilder out) {
      if (tally.size < distance) {
        tally.giveEmpty(out);
      } else {
        tally.giveCell(rowAt(distance), cell, heldAsLong, out);
      }
    }

    private int rowAt(int place) {
      return tally.kept[tally.fromEnd ? tally.size - place : place - 1];
    }
  }
}
