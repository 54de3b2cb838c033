package dev.dunlin.expr.kernel;

import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.ObjectColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A column being filled in any order. A cell that is marked loses whatever value it was given. */
final class Result {
  private static final long[] NO_LONGS = {};
  private static final Object[] NO_OBJECTS = {};

  final long[] longs;
  final @Nullable Object[] objects;
  private final boolean heldAsLong;
  private final int size;
  private byte @Nullable [] marks;

  Result(boolean heldAsLong, int size) {
    this.heldAsLong = heldAsLong;
    this.size = size;
    longs = heldAsLong ? new long[size] : NO_LONGS;
    objects = heldAsLong ? NO_OBJECTS : new Object[size];
  }

  /** A copy of a column, whose NULLs are still to be filled. */
  static Result withoutNulls(Column column) {
    Result result = new Result(column instanceof LongColumn, column.size());
    switch (column) {
      case LongColumn longs -> System.arraycopy(longs.values(), 0, result.longs, 0, result.size);
      case ObjectColumn objects -> Arrays.setAll(result.objects, objects::cell);
    }
    byte[] marks = column.marks();
    for (int row = 0; marks != null && row < marks.length; row++) {
      if (Marks.isError(marks[row])) {
        result.raise(row, marks[row]);
      }
    }
    return result;
  }

  /** Takes on an argument's marks, as a strict function does. */
  Result inherit(Column argument) {
    byte[] inherited = argument.marks();
    if (inherited != null && marks == null) {
      marks = inherited.clone();
    } else if (inherited != null) {
      for (int row = 0; row < size; row++) {
        raise(row, inherited[row]);
      }
    }
    return this;
  }

  boolean isMarked(int row) {
    return marks != null && marks[row] != Marks.VALUE;
  }

  /** Gives a cell this mark, unless it has a larger one. */
  void raise(int row, byte mark) {
    if (mark != Marks.VALUE) {
      if (marks == null) {
        marks = new byte[size];
      }
      marks[row] = (byte) Math.max(marks[row], mark);
    }
  }

  /** Marks a failure, unless it came only of computing with a marked argument. */
  void fail(int row, byte error) {
    if (!isMarked(row)) {
      raise(row, error);
    }
  }

  /** Sets a boxed cell, or NULL. */
  void set(int row, @Nullable Object cell) {
    if (cell == null) {
      raise(row, Marks.NULL);
    } else if (heldAsLong) {
      longs[row] = (Long) cell;
    } else {
      objects[row] = cell;
    }
  }

  void copy(int row, Column source, int sourceRow) {
    switch (source) {
      case LongColumn column -> longs[row] = column.values()[sourceRow];
      case ObjectColumn column -> objects[row] = column.cell(sourceRow);
    }
    raise(row, source.mark(sourceRow));
  }

  Column build() {
    for (int row = 0; marks != null && row < size; row++) {
      if (marks[row] != Marks.VALUE && heldAsLong) {
        longs[row] = 0;
      } else if (marks[row] != Marks.VALUE) {
        objects[row] = null;
      }
    }
    return heldAsLong ? new LongColumn(longs, marks) : new ObjectColumn(objects, marks);
  }
}
