package dev.dunlin.core;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cells of one column of a batch. A column is immutable, so batches and threads share it. Its
 * arrays are exactly as long as the column, and a marked cell holds 0 or null.
 */
public sealed interface Column permits LongColumn, ObjectColumn {
  int size();

  /** Each cell's {@link Marks mark}. It may be null if every cell holds a value. */
  byte @Nullable [] marks();

  default byte mark(int row) {
    byte[] marks = marks();
    return marks == null ? Marks.VALUE : marks[row];
  }

  /** The cell, boxed, or null if it is marked. For paths that are not hot. */
  @Nullable Object cell(int row);

  /** The cells at {@code rows[from]} up to {@code rows[to - 1]}. */
  Column gather(int[] rows, int from, int to);

  /** The cells from {@code from} up to {@code to - 1}. */
  default Column slice(int from, int to) {
    byte[] marks = Marks.slice(marks(), from, to);
    return switch (this) {
      case LongColumn longs -> new LongColumn(Arrays.copyOfRange(longs.values(), from, to), marks);
      case ObjectColumn objects ->
          new ObjectColumn(Arrays.copyOfRange(objects.values(), from, to), marks);
    };
  }

  /** Whether two cells are the same, bit for bit. NULL is the same as NULL. */
  boolean sameCell(int row, Column other, int otherRow);

  /** The columns end to end. There is at least one, and all are of one class. */
  static Column concat(List<Column> parts) {
    int size = 0;
    boolean marked = false;
    for (Column part : parts) {
      size += part.size();
      marked |= part.marks() != null;
    }
    byte[] marks = marked ? new byte[size] : null;
    Column whole =
        parts.getFirst() instanceof LongColumn
            ? new LongColumn(new long[size], marks)
            : new ObjectColumn(new Object[size], marks);
    int at = 0;
    for (Column part : parts) {
      switch (whole) {
        case LongColumn longs ->
            System.arraycopy(((LongColumn) part).values(), 0, longs.values(), at, part.size());
        case ObjectColumn objects ->
            System.arraycopy(((ObjectColumn) part).values(), 0, objects.values(), at, part.size());
      }
      byte[] partMarks = part.marks();
      if (marks != null && partMarks != null) {
        System.arraycopy(partMarks, 0, marks, at, partMarks.length);
      }
      at += part.size();
    }
    return whole;
  }
}
