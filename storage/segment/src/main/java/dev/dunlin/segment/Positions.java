package dev.dunlin.segment;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.ObjectColumn;
import java.util.List;

/**
 * The order of stored rows. A row's position starts with its key's point on the circle of {@link
 * Arc arcs}. The bits below are a hash of its other columns, so that rows which fold together are
 * neighbours.
 */
public final class Positions {
  public static final int ROW_BITS = 30;
  public static final long KEY_SPAN = 1L << ROW_BITS;
  public static final long END = Arc.TURN << ROW_BITS;

  static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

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

    long[] positions = new long[keyHashes.length];
    for (Column column : others) {
      switch (column) {
        case LongColumn longs -> {
          long[] values = longs.values();
          for (int row = 0; row < positions.length; row++) {
            positions[row] = extend(positions[row], values[row]);
          }
        }
        case ObjectColumn objects -> {
          for (int row = 0; row < positions.length; row++) {
            positions[row] = extend(positions[row], objects.word(row));
          }
        }
      }
    }
    for (int row = 0; row < positions.length; row++) {
      positions[row] = of(keyHashes[row], positions[row]);
    }
    return positions;
  }

  /**
   * Adds a cell to the digest of a row's other columns, which starts at 0. That costs far less than
   * a full hash.
   */
  static long extend(long others, long word) {
    return others * MULTIPLIER + word;
  }

  static long of(long keyHash, long others) {
    return first(keyHash) | (Hashing.combine(keyHash, others) >>> (Long.SIZE - ROW_BITS));
  }
}
