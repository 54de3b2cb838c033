package dev.dunlin.core;

import java.math.BigDecimal;
import java.util.List;
import java.util.UUID;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The hash of a key, which is its point on the ring. It decides where stored rows live, so it is
 * part of the stored format and the same in every JVM.
 */
public final class Hashing {
  private static final long SEED = 0x9E3779B97F4A7C15L;

  private Hashing() {}

  /** The hash of each row's cells in these columns. */
  public static long[] hash(List<Column> key, int size) {
    long[] hashes = new long[size];
    for (int c = 0, width = key.size(); c < width; c++) {
      extend(hashes, 0, key.get(c), size);
    }
    return hashes;
  }

  /** Extends so many hashes, from {@code at} on, with the cells of one more column. */
  static void extend(long[] hashes, int at, Column column, int size) {
    if (column instanceof LongColumn longs) {
      long[] values = longs.values();
      for (int row = 0; row < size; row++) {
        hashes[at + row] = combine(hashes[at + row], values[row]);
      }
    } else {
      ObjectColumn objects = (ObjectColumn) column;
      for (int row = 0; row < size; row++) {
        hashes[at + row] = combine(hashes[at + row], objects.word(row));
      }
    }
  }

  /** The rows whose key, which is given by column, has a hash that passes a test. */
  public static Batch within(Batch rows, List<Column> key, LongPredicate holds) {
    long[] hashes = hash(key, rows.size());
    int[] kept = new int[hashes.length];
    int count = 0;
    for (int row = 0; row < hashes.length; row++) {
      kept[count] = row;
      count += holds.test(hashes[row]) ? 1 : 0;
    }
    return count == kept.length ? rows : rows.gather(kept, 0, count);
  }

  /** Extends a hash, which starts at 0, with one more cell. It uses the SplitMix64 finalizer. */
  public static long combine(long hash, long word) {
    long x = hash + word + SEED;
    x = (x ^ (x >>> 30)) * 0xBF58476D1CE4E5B9L;
    x = (x ^ (x >>> 27)) * 0x94D049BB133111EBL;
    return x ^ (x >>> 31);
  }

  /** What an object cell adds to a hash. */
  public static long word(@Nullable Object cell) {
    return switch (cell) {
      case null -> 0;
      case String text -> text.hashCode();
      case BigDecimal number -> combine(Decimals.lowBits(number), number.scale());
      case UUID id -> combine(id.getMostSignificantBits(), id.getLeastSignificantBits());
      case Interval span -> combine(combine(span.micros(), span.days()), span.months());
      case Bytes bytes -> bytes.hashCode();
      default -> throw new IllegalArgumentException("not a cell: " + cell.getClass());
    };
  }
}
