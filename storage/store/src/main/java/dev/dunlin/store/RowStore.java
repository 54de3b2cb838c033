package dev.dunlin.store;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Packed rows, each known by an id. A row has typed <em>cells</em>, and <em>numbers</em> that its
 * owner uses for weights, sums and links. Numbers start at zero, and take no room until they are
 * used.
 */
public final class RowStore implements Cells {
  /** The id of no row. */
  public static final int NONE = -1;

  private final Records records;
  private final int firstCellField;
  private int firstMarkField;
  private @Nullable ObjectCodes[] codes;
  private boolean[] everMarked;

  /** What warming has read. Keeping it stops the compiler from dropping those reads. */
  @SuppressWarnings("UnusedVariable")
  private int warmed;

  public RowStore(List<Type> types, int numberCount) {
    firstCellField = numberCount;
    firstMarkField = numberCount + types.size();
    records = new Records(firstMarkField + types.size());
    everMarked = new boolean[types.size()];
    codes = new ObjectCodes[types.size()];
    for (int cell = 0; cell < codes.length; cell++) {
      codes[cell] = types.get(cell).heldAsLong() ? null : new ObjectCodes();
    }
  }

  /** Columns in the form that row-at-a-time calls take. */
  public static Column[] array(List<Column> columns) {
    return columns.toArray(new Column[0]);
  }

  public int size() {
    return records.size();
  }

  /** About how much memory the rows hold. */
  public long bytes() {
    long bytes = records.bytes();
    for (ObjectCodes objects : codes) {
      bytes += objects == null ? 0 : objects.bytes();
    }
    return bytes;
  }

  /** Stores a row whose first cells are in {@code columns}. Any others are 0 or null. */
  public int add(Column[] columns, int row) {
    int id = records.allocate();
    Page page = records.page(id);
    int slot = Records.slot(id);
    for (int cell = 0; cell < columns.length; cell++) {
      long word;
      byte[] marks;
      if (columns[cell] instanceof LongColumn longs) {
        word = longs.values()[row];
        marks = longs.marks();
      } else {
        ObjectColumn objects = (ObjectColumn) columns[cell];
        word = codes(cell).acquire(objects.cell(row));
        marks = objects.marks();
      }
      page.set(slot, firstCellField + cell, word);
      if (marks != null && marks[row] != Marks.VALUE) {
        everMarked[cell] = true;
        page.set(slot, firstMarkField + cell, marks[row]);
      }
    }
    return id;
  }

  /** Gives every row one more cell, which is a boxed value or NULL. */
  void addCell(Type type, @Nullable Object value) {
    int cell = codes.length;
    records.insertField(firstMarkField++);
    records.insertField(firstMarkField + cell);
    codes = Arrays.copyOf(codes, cell + 1);
    codes[cell] = type.heldAsLong() ? null : new ObjectCodes();
    everMarked = Arrays.copyOf(everMarked, cell + 1);
    everMarked[cell] = value == null;
    scan(ids -> {
      for (int id : ids) {
        if (value == null) {
          setNumber(id, firstMarkField + cell, Marks.NULL);
        } else {
          long word = type.heldAsLong() ? (Long) value : codes(cell).acquire(value);
          setNumber(id, firstCellField + cell, word);
        }
      }
    });
  }

  public void remove(int id) {
    for (int cell = 0; cell < codes.length; cell++) {
      ObjectCodes objects = codes[cell];
      if (objects != null) {
        objects.release((int) longCell(id, cell));
      }
    }
    records.free(id);
  }

  public long number(int id, int number) {
    return records.page(id).get(Records.slot(id), number);
  }

  public void setNumber(int id, int number, long value) {
    records.page(id).set(Records.slot(id), number, value);
  }

  /** Adds to a number, and returns what it becomes. */
  public long addNumber(int id, int number, long change) {
    Page page = records.page(id);
    long sum = page.get(Records.slot(id), number) + change;
    page.set(Records.slot(id), number, sum);
    return sum;
  }

  /** The id that a number holds. It starts as {@link #NONE}. */
  public int link(int id, int number) {
    return (int) number(id, number) - 1;
  }

  public void setLink(int id, int number, int target) {
    setNumber(id, number, target + 1L);
  }

  @Override
  public byte mark(int id, int cell) {
    return everMarked[cell] ? (byte) number(id, firstMarkField + cell) : Marks.VALUE;
  }

  @Override
  public long longCell(int id, int cell) {
    return number(id, firstCellField + cell);
  }

  @Override
  public @Nullable Object objectCell(int id, int cell) {
    return codes(cell).object((int) longCell(id, cell));
  }

  /** Changes an object cell that no index covers. */
  public void setObjectCell(int id, int cell, @Nullable Object object) {
    codes(cell).release((int) longCell(id, cell));
    setNumber(id, firstCellField + cell, codes(cell).acquire(object));
  }

  /** Whether a stored cell is the same as a column's, bit for bit. */
  boolean sameCell(int id, int cell, Column column, int row) {
    if (column instanceof LongColumn longs) {
      return longCell(id, cell) == longs.values()[row] && mark(id, cell) == longs.mark(row);
    }
    ObjectColumn objects = (ObjectColumn) column;
    return Objects.equals(objectCell(id, cell), objects.cell(row))
        && mark(id, cell) == objects.mark(row);
  }

  public boolean sameRow(int id, Column[] columns, int row) {
    for (int cell = 0; cell < columns.length; cell++) {
      if (!sameCell(id, cell, columns[cell], row)) {
        return false;
      }
    }
    return true;
  }

  /** What a stored cell adds to a {@link Hashing hash}. */
  long hashWord(int id, int cell) {
    return codes[cell] == null ? longCell(id, cell) : Hashing.word(objectCell(id, cell));
  }

  /** The page of a row, on which its numbers are the first fields. */
  Page page(int id) {
    return records.page(id);
  }

  /** Brings the first {@code count} of these rows into the processor's cache, all at once. */
  public void warm(int[] ids, int count) {
    int read = 0;
    for (int i = 0; i < count; i++) {
      read += records.page(ids[i]).touch(Records.slot(ids[i]));
    }
    warmed += read;
  }

  /** One number of each of these rows. */
  public long[] numbers(int[] ids, int number) {
    long[] numbers = new long[ids.length];
    for (int i = 0; i < ids.length; i++) {
      numbers[i] = number(ids[i], number);
    }
    return numbers;
  }

  /** One cell of each of these rows. */
  public Column column(int[] ids, int cell) {
    byte[] marks = everMarked[cell] ? marks(ids, cell) : null;
    ObjectCodes objects = codes[cell];
    long[] words = numbers(ids, firstCellField + cell);
    return objects == null ? new LongColumn(words, marks) : objects.column(words, marks);
  }

  /** The first {@code count} cells of these rows, in a list that the caller may add to. */
  public List<Column> columns(int[] ids, int count) {
    List<Column> columns = new ArrayList<>(count + 1);
    for (int cell = 0; cell < count; cell++) {
      columns.add(column(ids, cell));
    }
    return columns;
  }

  public List<Column> columns(int[] ids) {
    return columns(ids, codes.length);
  }

  /** Gives the ids of all rows, a few thousand at a time. Rows must not come or go meanwhile. */
  public void scan(Consumer<int[]> ids) {
    records.scan(ids);
  }

  boolean scanPage(int number, Consumer<int[]> ids) {
    return records.scanPage(number, ids);
  }

  private byte @Nullable [] marks(int[] ids, int cell) {
    byte[] marks = new byte[ids.length];
    int any = 0;
    for (int i = 0; i < ids.length; i++) {
      marks[i] = mark(ids[i], cell);
      any |= marks[i];
    }
    return any == 0 ? null : marks;
  }

  private ObjectCodes codes(int cell) {
    return requireNonNull(codes[cell]);
  }
}
