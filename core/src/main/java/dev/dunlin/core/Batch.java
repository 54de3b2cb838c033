package dev.dunlin.core;

import static dev.dunlin.core.Invariants.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Weighted rows, held by column. A weight of +1 inserts a row and -1 deletes it; a replace is both.
 * A batch is immutable. A row may appear more than once: its weights add up.
 */
public final class Batch {

  /** An array, because a call on a list of any of five classes is never inlined. */
  private final Column[] columns;

  private final long[] weights;

  public Batch(List<Column> columns, long[] weights) {
    this(columns.toArray(new Column[0]), weights);
  }

  Batch(Column[] columns, long[] weights) {
    for (Column column : columns) {
      check(
          column.size() == weights.length,
          "a column of %d cells in a batch of %d rows",
          column.size(),
          weights.length);
    }
    this.columns = columns;
    this.weights = weights;
  }

  /** Rows that each have weight +1. */
  public static Batch inserts(List<Column> columns, int size) {
    long[] weights = new long[size];
    Arrays.fill(weights, 1);
    return new Batch(columns, weights);
  }

  public static Batch empty(List<Type> types) {
    return new BatchBuilder(types, 0).build();
  }

  /** Columns of these types in which every cell is NULL. */
  public static List<Column> nulls(List<Type> types, int size) {
    byte[] marks = new byte[size];
    Arrays.fill(marks, Marks.NULL);
    Column longs = new LongColumn(new long[size], marks);
    Column objects = new ObjectColumn(new Object[size], marks);
    List<Column> columns = new ArrayList<>(types.size());
    for (Type type : types) {
      columns.add(type.heldAsLong() ? longs : objects);
    }
    return columns;
  }

  /** The batches end to end. There is at least one, and all have the same column types. */
  public static Batch concat(List<Batch> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    Batch[] all = parts.toArray(new Batch[0]);
    Column[] slices = new Column[all.length];
    Column[] columns = new Column[all[0].width()];
    for (int c = 0; c < columns.length; c++) {
      for (int part = 0; part < all.length; part++) {
        slices[part] = all[part].columns[c];
      }
      columns[c] = Column.concat(slices);
    }
    for (int part = 0; part < all.length; part++) {
      slices[part] = new LongColumn(all[part].weights);
    }
    return new Batch(columns, ((LongColumn) Column.concat(slices)).values());
  }

  public int size() {
    return weights.length;
  }

  public boolean isEmpty() {
    return weights.length == 0;
  }

  public int width() {
    return columns.length;
  }

  public List<Column> columns() {
    return Arrays.asList(columns);
  }

  public Column column(int index) {
    return columns[index];
  }

  public long[] weights() {
    return weights;
  }

  /** The columns at these places. */
  public List<Column> columns(List<Integer> places) {
    int width = places.size();
    List<Column> picked = new ArrayList<>(width);
    for (int c = 0; c < width; c++) {
      picked.add(columns[places.get(c)]);
    }
    return picked;
  }

  /** The same rows and weights, with the columns from {@code from} up to {@code to - 1}. */
  public Batch withColumns(int from, int to) {
    return new Batch(Arrays.copyOfRange(columns, from, to), weights);
  }

  /** The same rows with other weights. */
  public Batch withWeights(long[] others) {
    return new Batch(columns, others);
  }

  /** The same rows and weights with other columns. */
  public Batch withColumns(List<Column> others) {
    return new Batch(others, weights);
  }

  /** Rows of some types, with these cells at some ascending places, and NULL at the others. */
  public Batch padded(List<Integer> places, List<Type> types) {
    if (places.size() == types.size()) {
      return this;
    }
    List<Column> all = nulls(types, size());
    for (int column = 0; column < places.size(); column++) {
      all.set(places.get(column), columns[column]);
    }
    return withColumns(all);
  }

  /**
   * The rows at {@code rows[from]} up to {@code rows[to - 1]}. Each column gets new arrays, which
   * the caller may change until it shares the batch.
   */
  public Batch gather(int[] rows, int from, int to) {
    Column[] picked = new Column[columns.length];
    for (int c = 0; c < picked.length; c++) {
      picked[c] = columns[c].gather(rows, from, to);
    }
    return new Batch(picked, LongColumn.gather(weights, rows, from, to));
  }

  /** The rows from {@code from} up to {@code to - 1}. */
  public Batch slice(int from, int to) {
    if (to - from == size()) {
      return this;
    }
    Column[] parts = new Column[columns.length];
    for (int c = 0; c < parts.length; c++) {
      parts[c] = columns[c].slice(from, to);
    }
    return new Batch(parts, Arrays.copyOfRange(weights, from, to));
  }

  /** The rows whose numbers pass a test. */
  public Batch where(IntPredicate test) {
    int[] kept = new int[size()];
    int count = 0;
    for (int row = 0; row < kept.length; row++) {
      kept[count] = row;
      count += test.test(row) ? 1 : 0;
    }
    return count == kept.length ? this : gather(kept, 0, count);
  }

  public boolean hasDeletes() {
    long signs = 0;
    for (long weight : weights) {
      signs |= weight;
    }
    return signs < 0;
  }

  public boolean hasErrors() {
    for (Column column : columns) {
      byte[] marks = column.marks();
      for (int row = 0; marks != null && row < marks.length; row++) {
        if (Marks.isError(marks[row])) {
          return true;
        }
      }
    }
    return false;
  }

  public Batch negate() {
    long[] negated = new long[weights.length];
    for (int row = 0; row < negated.length; row++) {
      negated[row] = -weights[row];
    }
    return new Batch(columns, negated);
  }

  /** Whether a row has the same cells as one of another batch. */
  public boolean sameRow(int row, Batch other, int otherRow) {
    for (int c = 0; c < columns.length; c++) {
      if (!columns[c].sameCell(row, other.column(c), otherRow)) {
        return false;
      }
    }
    return true;
  }

  /** The largest mark in a row, which is an error if any of its cells is one. */
  public byte worstMark(int row) {
    byte worst = Marks.VALUE;
    for (Column column : columns) {
      worst = (byte) Math.max(worst, column.mark(row));
    }
    return worst;
  }

  /** One row's boxed cells. For paths that are not hot. */
  public List<@Nullable Object> row(int row) {
    List<@Nullable Object> cells = new ArrayList<>(columns.length);
    for (Column column : columns) {
      cells.add(column.cell(row));
    }
    return cells;
  }

  /** About how much memory the batch holds, for bounding queues. */
  public long estimatedBytes() {
    return estimatedBytes(size(), width());
  }

  static long estimatedBytes(int size, int width) {
    return 32L * (width + 2) + 8L * size * (width + 1);
  }

  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(", ", "{", "}");
    for (int row = 0; row < size(); row++) {
      text.add(row(row) + " x " + weights[row]);
    }
    return text.toString();
  }
}
