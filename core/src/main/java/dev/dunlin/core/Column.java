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
      case ObjectColumn objects -> objects.slice(from, to, marks);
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
    Column longest = parts[0];
    for (Column part : parts) {
      size += part.size();
      longest = part.size() > longest.size() ? part : longest;
    }
    ColumnFiller whole = new ColumnFiller(longest instanceof LongColumn, size);
    whole.chooseFormOf(longest);
    for (Column part : parts) {
      whole.append(part);
    }
    return whole.column();
  }
}
