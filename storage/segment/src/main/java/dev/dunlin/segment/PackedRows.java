package dev.dunlin.segment;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.ObjectColumn;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of small batches, one after another in a few arrays. A batch is two objects for each
 * column, and thousands of stores take one in every epoch and hold it for seconds. The collector
 * would spend more on those objects than the operators do on their rows.
 */
final class PackedRows {
  /** A batch with more rows is worth keeping as it is. */
  static final int BATCH_ROWS_MAX = 128;

  private static final int ROWS_MAX = 2048;

  /** Room is made for at least so many batches like the first. */
  private static final int BATCHES_MIN = 8;

  private static final Object[] NO_OBJECTS = {};

  /** Column c holds objects if bit c is set. */
  private final long objectColumns;

  private final int width;
  private final int longWidth;
  private final int objectWidth;

  /** Each row's weight, and then its long cells. */
  private final long[] longs;

  private final @Nullable Object[] objects;
  private byte @Nullable [] marks;
  private final int capacity;
  private long markedColumns;
  private int size;

  /**
   * For rows with the columns of these, which {@link #suits}. It never grows, but has the more room
   * the more rows came before it.
   */
  PackedRows(Batch like, int earlierRows) {
    long columns = 0;
    width = like.width();
    for (int column = 0; column < width; column++) {
      columns |= like.column(column) instanceof ObjectColumn ? 1L << column : 0;
    }
    objectColumns = columns;
    objectWidth = Long.bitCount(columns);
    longWidth = 1 + width - objectWidth;
    int expectedRows = Math.min(3 * earlierRows, BATCH_ROWS_MAX + earlierRows / 2);
    capacity = Math.clamp(expectedRows, BATCHES_MIN * like.size(), ROWS_MAX);
    longs = new long[capacity * longWidth];
    objects = objectWidth == 0 ? NO_OBJECTS : new Object[capacity * objectWidth];
  }

  static boolean suits(Batch rows) {
    return rows.size() <= BATCH_ROWS_MAX && rows.width() <= Long.SIZE;
  }

  boolean hasRoomFor(Batch rows) {
    return size + rows.size() <= capacity;
  }

  void add(Batch rows) {
    int count = rows.size();
    int longPlace = 0;
    int objectPlace = 0;
    put(rows.weights(), longPlace++);
    for (int column = 0; column < width; column++) {
      Column cells = rows.column(column);
      if (cells instanceof LongColumn numbers) {
        put(numbers.values(), longPlace++);
      } else {
        ObjectColumn values = (ObjectColumn) cells;
        for (int row = 0; row < count; row++) {
          objects[(size + row) * objectWidth + objectPlace] = values.cell(row);
        }
        objectPlace++;
      }
      byte[] own = cells.marks();
      for (int row = 0; own != null && row < count; row++) {
        if (own[row] != Marks.VALUE) {
          marks = marks == null ? new byte[capacity * width] : marks;
          marks[(size + row) * width + column] = own[row];
          markedColumns |= 1L << column;
        }
      }
    }
    size += count;
  }

  int size() {
    return size;
  }

  int width() {
    return width;
  }

  boolean hasObjects(int column) {
    return (objectColumns >>> column & 1) != 0;
  }

  boolean hasMarks(int column) {
    return (markedColumns >>> column & 1) != 0;
  }

  void copyWeights(long[] into, int at) {
    copyLongs(0, into, at);
  }

  /** Of a column of longs. */
  void copyValues(int column, long[] into, int at) {
    copyLongs(1 + column - objectsBefore(column), into, at);
  }

  /** Of a column of objects. */
  void copyCodes(int column, CellDictionary codes, long[] into, int at) {
    for (int row = 0, place = objectsBefore(column); row < size; row++) {
      into[at + row] = codes.codeOf(objects[row * objectWidth + place]);
    }
  }

  void copyMarks(int column, long[] into, int at) {
    for (int row = 0; row < size; row++) {
      into[at + row] = marks == null ? Marks.VALUE : marks[row * width + column];
    }
  }

  private int objectsBefore(int column) {
    return Long.bitCount(objectColumns & ((1L << column) - 1));
  }

  private void copyLongs(int place, long[] into, int at) {
    for (int row = 0; row < size; row++) {
      into[at + row] = longs[row * longWidth + place];
    }
  }

  Batch slice(int from, int to) {
    return gather(range(from, to), to - from);
  }

  /** Some columns of the rows from one up to another. */
  List<Column> columns(List<Integer> wanted, int from, int to) {
    int[] rows = range(from, to);
    List<Column> columns = new ArrayList<>(wanted.size());
    for (int column : wanted) {
      columns.add(gather(rows, rows.length, column));
    }
    return columns;
  }

  /** The first {@code count} of some rows. */
  Batch gather(int[] rows, int count) {
    List<Column> columns = new ArrayList<>(width);
    for (int column = 0; column < width; column++) {
      columns.add(gather(rows, count, column));
    }
    return new Batch(columns, longsOf(rows, count, 0));
  }

  private Column gather(int[] rows, int count, int column) {
    byte[] own = hasMarks(column) ? marksOf(rows, count, column) : null;
    int objectPlace = objectsBefore(column);
    if (!hasObjects(column)) {
      return new LongColumn(longsOf(rows, count, 1 + column - objectPlace), own);
    }
    @Nullable Object[] values = new Object[count];
    for (int at = 0; at < count; at++) {
      values[at] = objects[rows[at] * objectWidth + objectPlace];
    }
    return new ObjectColumn(values, own);
  }

  private static int[] range(int from, int to) {
    int[] rows = new int[to - from];
    for (int at = 0; at < rows.length; at++) {
      rows[at] = from + at;
    }
    return rows;
  }

  private long[] longsOf(int[] rows, int count, int place) {
    long[] values = new long[count];
    for (int at = 0; at < count; at++) {
      values[at] = longs[rows[at] * longWidth + place];
    }
    return values;
  }

  private byte @Nullable [] marksOf(int[] rows, int count, int column) {
    byte[] own = null;
    for (int at = 0; marks != null && at < count; at++) {
      if (marks[rows[at] * width + column] != Marks.VALUE) {
        own = own == null ? new byte[count] : own;
        own[at] = marks[rows[at] * width + column];
      }
    }
    return own;
  }

  private void put(long[] values, int place) {
    for (int row = 0; row < values.length; row++) {
      longs[(size + row) * longWidth + place] = values[row];
    }
  }
}
