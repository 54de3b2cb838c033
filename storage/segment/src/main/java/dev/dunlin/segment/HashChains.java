package dev.dunlin.segment;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Arc;
import java.util.Arrays;

/**
 * Finds numbered rows by a hash. Buckets follow the order of the hashes' points, so it also lists
 * the rows on an arc.
 */
final class HashChains {
  static final int NONE = -1;

  private static final long EMPTY = 0xFFFF_FFFFL;

  private static final int EXPECTED_PART_MIN = 64;

  private final int expectedRows;
  private long[] hashes = new long[0];
  private int[] next = new int[0];

  /**
   * For each bucket, its last row, and in the high half one bit for each of its hashes. So a hash
   * that is absent seldom costs a walk.
   */
  private long[] heads = {EMPTY};

  private int shift = Integer.SIZE;
  private int size;

  /** Room is made for so many rows, once it has a part of them. */
  HashChains(int expectedRows) {
    this.expectedRows = expectedRows;
  }

  int size() {
    return size;
  }

  long hashOf(int row) {
    return hashes[row];
  }

  /** The rows get the next numbers. */
  void add(long[] more) {
    int linked = size;
    if (size + more.length > hashes.length) {
      int needed = size + more.length;
      boolean isOnCourse = needed <= expectedRows && needed * EXPECTED_PART_MIN > expectedRows;
      int capacity = isOnCourse ? expectedRows + expectedRows / 8 : 2 * needed;
      int bucketCount = Integer.highestOneBit(capacity + capacity / 2);
      hashes = Arrays.copyOf(hashes, capacity);
      next = new int[capacity];
      heads = new long[bucketCount];
      Arrays.fill(heads, EMPTY);
      shift = Integer.SIZE - Integer.numberOfTrailingZeros(bucketCount);
      linked = 0;
    }
    System.arraycopy(more, 0, hashes, size, more.length);
    size += more.length;
    for (int row = linked; row < size; row++) {
      int bucket = bucketOf(hashes[row]);
      next[row] = (int) heads[bucket];
      heads[bucket] = (heads[bucket] & ~EMPTY) | bitOf(hashes[row]) | row;
    }
  }

  /** The last row with a hash, or {@link #NONE}. */
  int first(long hash) {
    long head = heads[bucketOf(hash)];
    return (head & bitOf(hash)) == 0 ? NONE : skipTo(hash, (int) head);
  }

  /** The one before it with the same hash, or {@link #NONE}. */
  int next(int row) {
    return skipTo(hashes[row], next[row]);
  }

  /** Adds the rows whose points are between two, both included. */
  void between(long firstPoint, long lastPoint, IntArrayList into) {
    for (int bucket = bucketOf(firstPoint); bucket <= bucketOf(lastPoint); bucket++) {
      for (int row = (int) heads[bucket]; row != NONE; row = next[row]) {
        long point = hashes[row] & (Arc.TURN - 1);
        if (firstPoint <= point && point <= lastPoint) {
          into.add(row);
        }
      }
    }
  }

  private int skipTo(long hash, int from) {
    int row = from;
    while (row != NONE && hashes[row] != hash) {
      row = next[row];
    }
    return row;
  }

  private static long bitOf(long hash) {
    return 1L << (Integer.SIZE | (int) hash);
  }

  private int bucketOf(long hash) {
    return (int) ((hash & (Arc.TURN - 1)) >>> shift);
  }
}
