package dev.dunlin.segment;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.ObjectColumn;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The order of stored rows. A row's position starts with its key's point on the circle of {@link
 * Arc arcs}. The bits below are a hash of its other columns, so that rows which fold together are
 * neighbours.
 */
public final class Positions {
  public static final int ROW_BITS = 30;
  public static final long KEY_SPAN = 1L << ROW_BITS;
  public static final long END = Arc.TURN << ROW_BITS;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int INSERTION_SORT_MAX = 24;

  private Positions() {}

  /** Where the rows of a key begin. */
  public static long first(long keyHash) {
    return (keyHash & (Arc.TURN - 1)) << ROW_BITS;
  }

  public static long after(long keyHash) {
    return first(keyHash) + KEY_SPAN;
  }

  /** Of rows with these keys and other columns. It is part of the stored format. */
  static long[] of(long[] keyHashes, List<Column> others) {
    // One multiplication for each cell and one mix for each row cost far less than a full hash.
    long[] positions = new long[keyHashes.length];
    for (Column column : others) {
      switch (column) {
        case LongColumn longs -> {
          long[] values = longs.values();
          for (int row = 0; row < positions.length; row++) {
            positions[row] = positions[row] * MULTIPLIER + values[row];
          }
        }
        case ObjectColumn objects -> {
          @Nullable Object[] values = objects.values();
          for (int row = 0; row < positions.length; row++) {
            positions[row] = positions[row] * MULTIPLIER + Hashing.word(values[row]);
          }
        }
      }
    }
    for (int row = 0; row < positions.length; row++) {
      long mixed = Hashing.combine(keyHashes[row], positions[row]);
      positions[row] = first(keyHashes[row]) | (mixed >>> (Long.SIZE - ROW_BITS));
    }
    return positions;
  }

  /** The places of the positions, from the lowest. Hashes are even, so buckets sort them fast. */
  public static int[] order(long[] positions) {
    int[] order = new int[positions.length];
    for (int place = 0; place < order.length; place++) {
      order[place] = place;
    }
    sort(positions, order, 0, order.length);
    return order;
  }

  private static void sort(long[] positions, int[] order, int from, int to) {
    if (to - from <= INSERTION_SORT_MAX) {
      insertionSort(positions, order, from, to);
      return;
    }
    long least = END;
    long most = 0;
    for (int i = from; i < to; i++) {
      least = Math.min(least, positions[order[i]]);
      most = Math.max(most, positions[order[i]]);
    }
    if (least == most) {
      return;
    }
    int shift =
        Math.max(0, Long.numberOfLeadingZeros(to - from) - Long.numberOfLeadingZeros(most - least));
    int[] places = Arrays.copyOfRange(order, from, to);
    int[] ends = new int[(int) ((most - least) >>> shift) + 2];
    for (int place : places) {
      ends[(int) ((positions[place] - least) >>> shift) + 1]++;
    }
    ends[0] = from;
    for (int bucket = 1; bucket < ends.length; bucket++) {
      ends[bucket] += ends[bucket - 1];
    }
    for (int place : places) {
      order[ends[(int) ((positions[place] - least) >>> shift)]++] = place;
    }
    for (int bucket = 0; bucket < ends.length - 1; bucket++) {
      sort(positions, order, bucket == 0 ? from : ends[bucket - 1], ends[bucket]);
    }
  }

  private static void insertionSort(long[] positions, int[] order, int from, int to) {
    for (int i = from + 1; i < to; i++) {
      int place = order[i];
      int at = i;
      for (; at > from && positions[order[at - 1]] > positions[place]; at--) {
        order[at] = order[at - 1];
      }
      order[at] = place;
    }
  }
}
