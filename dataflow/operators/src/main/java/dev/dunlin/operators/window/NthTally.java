package dev.dunlin.operators.window;

import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.WindowCall;
import dev.dunlin.store.Cells;
import java.util.Arrays;

/** Keeps the first or the last n rows that count, and gives the cell of the n-th. */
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

  /** Any of the rows may become the n-th, once more rows join. */
  @Override
  boolean hasSameValue(Tally other) {
    NthTally run = (NthTally) other;
    boolean same = size == run.size;
    for (int at = 0; same && at < size; at++) {
      same = haveSameCell(kept[at], run.kept[at], heldAsLong);
    }
    return same;
  }

  @Override
  void giveValue(ColumnBuilder out) {
    if (size < kept.length) {
      giveEmpty(out);
    } else {
      giveCell(kept[fromEnd ? 0 : size - 1], heldAsLong, out);
    }
  }
}
