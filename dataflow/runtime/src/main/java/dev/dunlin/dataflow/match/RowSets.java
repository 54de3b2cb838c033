package dev.dunlin.dataflow.match;

import java.util.Arrays;

/** Sets of a batch's rows, as one bit for each row. */
final class RowSets {
  private RowSets() {}

  static int words(int size) {
    return (size + Long.SIZE - 1) / Long.SIZE;
  }

  static long[] all(int size) {
    long[] set = new long[words(size)];
    Arrays.fill(set, -1);
    set[set.length - 1] >>>= -size;
    return set;
  }

  static long[] of(int[] rows, int size) {
    long[] set = new long[words(size)];
    for (int row : rows) {
      set[row >>> 6] |= 1L << row;
    }
    return set;
  }

  /** Keeps the rows that are in both, and says whether any are left. */
  static boolean retain(long[] set, long[] other) {
    long left = 0;
    for (int word = 0; word < set.length; word++) {
      set[word] &= other[word];
      left |= set[word];
    }
    return left != 0;
  }

  static int count(long[] set) {
    int count = 0;
    for (long word : set) {
      count += Long.bitCount(word);
    }
    return count;
  }

  static int[] rows(long[] set) {
    int[] rows = new int[count(set)];
    int at = 0;
    for (int word = 0; word < set.length; word++) {
      for (long bits = set[word]; bits != 0; bits &= bits - 1) {
        rows[at++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return rows;
  }
}
