package dev.dunlin.core;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cells of one column of a batch. A column is immutable, so batches and threads share it. Its
 * arrays are exactly as long as the column, and a marked cell holds 0 or null.
 */
public abstract sealed class Column permits LongColumn, ObjectColumn {
  public abstract int size();

  /** Each cell's {@link Marks mark}. It may be null if every cell holds a value. */
  public abstract byte @Nullable [] marks();

  public final byte mark(int row) {
    byte[] marks = marks();
    return marks == null ? Marks.VALUE : marks[row];
  }

  /** The cell, boxed, or null if it is marked. For paths that are not hot. */
  public abstract @Nullable Object cell(int row);

  /** The cells at {@code rows[from]} up to {@code rows[to - 1]}. */
  public abstract Column gather(int[] rows, int from, int to);

  /** The cells from {@code from} up to {@code to - 1}. */
  public final Column slice(int from, int to) {
    byte[] marks = Marks.slice(marks(), from, to);
    return switch (this) {
      case LongColumn longs -> new LongColumn(Arrays.copyOfRange(longs.values(), from, to), marks);
      case ObjectColumn objects ->
          new ObjectColumn(Arrays.copyOfRange(objects.values(), from, to), marks);
    };
  }

  /** Whether two cells are the same, bit for bit. NULL is the same as NULL. */
  public abstract boolean sameCell(int row, Column other, int otherRow);

  /** The columns end to end. There is at least one, and all are of one class. */
  public static Column concat(List<Column> parts) {
    return concat(parts.toArray(new Column[0]));
  }

  static Column concat(Column[] parts) {
    int size = 0;
    boolean marked = false;
    for (Column part : parts) {
      size += part.size();
      marked |= part.marks() != null;
    }
    byte[] marks = marked ? new byte[size] : null;
    Column whole =
        parts[0] instanceof LongColumn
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
