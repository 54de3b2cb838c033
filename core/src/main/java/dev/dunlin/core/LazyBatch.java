package dev.dunlin.core;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * A batch whose numbers may still be packed. Ranges of several such batches are unpacked straight
 * into one {@link Batch}, with no copy in between.
 */
public final class LazyBatch {
  /** One column. Either its cells are there, or else its packed numbers and their marks. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares the array.
  record Cells(@Nullable Column column, @Nullable PackedLongs packed, byte @Nullable [] marks) {
    static Cells of(Column column) {
      return new Cells(column, null, null);
    }

    boolean isAllZero() {
      return packed != null && marks == null && packed.isAllZero();
    }

    Column unpack(int size) {
      if (packed == null) {
        return requireNonNull(column);
      }
      long[] values = new long[size];
      packed.copyTo(0, size, values, 0);
      return new LongColumn(values, marks);
    }
  }

  private final int size;

  /** The columns, and last the weights. */
  private final Cells[] columns;

  LazyBatch(int size, Cells[] columns) {
    this.size = size;
    this.columns = columns;
  }

  public int size() {
    return size;
  }

  /** As {@link Batch#estimatedBytes}, once it is unpacked. */
  public long estimatedBytes() {
    return Batch.estimatedBytes(size, columns.length - 1);
  }

  public Batch toBatch() {
    Column[] unpacked = new Column[columns.length - 1];
    for (int c = 0; c < unpacked.length; c++) {
      unpacked[c] = columns[c].unpack(size);
    }
    return new Batch(unpacked, ((LongColumn) columns[unpacked.length].unpack(size)).values());
  }

  /**
   * The rows of each part from {@code from[part]} up to {@code to[part] - 1}, end to end. There is
   * at least one part, and all have the same column types.
   */
  public static Batch concat(LazyBatch[] parts, int[] from, int[] to) {
    int size = 0;
    int longest = 0;
    for (int part = 0; part < parts.length; part++) {
      size += to[part] - from[part];
      longest = to[part] - from[part] > to[longest] - from[longest] ? part : longest;
    }
    Column[] joined = new Column[parts[0].columns.length - 1];
    // Partial aggregates have many columns of zeros, which can all be one object.
    Column zeros = null;
    for (int c = 0; c < joined.length; c++) {
      if (areAllZero(parts, c)) {
        zeros = zeros == null ? new LongColumn(new long[size]) : zeros;
        joined[c] = zeros;
      } else {
        joined[c] = concat(parts, from, to, c, parts[longest], size);
      }
    }
    Column weights = concat(parts, from, to, joined.length, parts[longest], size);
    return new Batch(joined, ((LongColumn) weights).values());
  }

  private static Column concat(
      LazyBatch[] parts, int[] from, int[] to, int column, LazyBatch longest, int size) {
    Column like = longest.columns[column].column();
    ColumnFiller filler = new ColumnFiller(!(like instanceof ObjectColumn), size);
    filler.chooseFormOf(like);
    for (int part = 0; part < parts.length; part++) {
      if (from[part] == to[part]) {
        continue;
      }
      Cells cells = parts[part].columns[column];
      if (cells.packed() == null) {
        filler.append(requireNonNull(cells.column()), from[part], to[part]);
      } else {
        filler.append(cells.packed(), cells.marks(), from[part], to[part]);
      }
    }
    return filler.column();
  }

  private static boolean areAllZero(LazyBatch[] parts, int column) {
    for (LazyBatch part : parts) {
      if (!part.columns[column].isAllZero()) {
        return false;
      }
    }
    return true;
  }
}
