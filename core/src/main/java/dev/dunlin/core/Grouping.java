package dev.dunlin.core;

import java.util.List;

/** Finds the rows of one batch that have the same key. */
public final class Grouping {
  private static final Column[] NO_COLUMNS = {};
  private static final long SCATTER = 0x9E3779B97F4A7C15L;

  private Grouping() {}

  /** For each row, the first row that has the same cells in {@code key}, which may be itself. */
  public static int[] firstRows(List<Column> key, int size) {
    Column[] columns = key.toArray(NO_COLUMNS);
    int[] first = new int[size];
    if (columns.length > 0
        && columns[0] instanceof LongColumn longs
        && ascends(longs.values(), size)) {
      for (int row = 0; row < size; row++) {
        first[row] = row;
      }
      return first;
    }
    int[] hashes = hashes(columns, size);
    int mask = Integer.highestOneBit(Math.max(size, 1)) * 4 - 1;
    int shift = Integer.numberOfLeadingZeros(mask);
    int[] slots = new int[mask + 1];
    for (int row = 0; row < size; row++) {
      int slot = hashes[row] >>> shift;
      int found = slots[slot] - 1;
      while (found >= 0 && !(hashes[found] == hashes[row] && same(columns, found, row))) {
        slot = (slot + 1) & mask;
        found = slots[slot] - 1;
      }
      if (found < 0) {
        slots[slot] = row + 1;
        found = row;
      }
      first[row] = found;
    }
    return first;
  }

  /** As serial numbers do. Then no two rows are alike. */
  private static boolean ascends(long[] values, int size) {
    for (int row = 1; row < size; row++) {
      if (values[row] <= values[row - 1]) {
        return false;
      }
    }
    return true;
  }

  /** These are not stored, so they can be shorter than those of {@link Hashing}. */
  private static int[] hashes(Column[] columns, int size) {
    int[] hashes = new int[size];
    for (Column column : columns) {
      if (column instanceof LongColumn longs) {
        long[] values = longs.values();
        for (int row = 0; row < size; row++) {
          hashes[row] = mix(hashes[row], values[row]);
        }
      } else {
        ObjectColumn objects = (ObjectColumn) column;
        for (int row = 0; row < size; row++) {
          hashes[row] = mix(hashes[row], objects.word(row));
        }
      }
    }
    return hashes;
  }

  private static int mix(int hash, long word) {
    long mixed = (word + hash) * SCATTER;
    return (int) (((mixed ^ (mixed >>> Integer.SIZE)) * SCATTER) >>> Integer.SIZE);
  }

  private static boolean same(Column[] columns, int row, int other) {
    for (Column column : columns) {
      if (!column.sameCell(row, column, other)) {
        return false;
      }
    }
    return true;
  }
}
