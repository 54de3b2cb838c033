package dev.dunlin.core;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Weighs rows with their texts, which {@link Batch#estimatedBytes} leaves out. */
public final class RowBytes {
  private static final int SAMPLE_ROWS = 16;

  /** A guess that allows for the objects which many cells share. */
  private static final int OBJECT_BYTES = 32;

  private RowBytes() {}

  /** About how much memory the rows hold, judged from a few of them. */
  public static long onHeap(Batch rows) {
    int step = Math.max(1, rows.size() / SAMPLE_ROWS);
    long bytes = rows.estimatedBytes();
    for (Column column : rows.columns()) {
      if (column instanceof ObjectColumn objects) {
        for (int row = 0; row < rows.size(); row += step) {
          bytes +=
              (long) Math.min(step, rows.size() - row)
                  * (OBJECT_BYTES + length(objects.values()[row]));
        }
      }
    }
    return bytes;
  }

  public static long of(Batch rows) {
    long bytes = rows.estimatedBytes();
    for (Column column : rows.columns()) {
      if (column instanceof ObjectColumn objects) {
        for (Object cell : objects.values()) {
          bytes += length(cell);
        }
      }
    }
    return bytes;
  }

  /** No row is wider than this. */
  public static long widest(Batch rows) {
    long bytes = Long.BYTES * (rows.width() + 1L);
    for (Column column : rows.columns()) {
      if (column instanceof ObjectColumn objects) {
        int longest = 0;
        for (Object cell : objects.values()) {
          longest = Math.max(longest, length(cell));
        }
        bytes += longest;
      }
    }
    return bytes;
  }

  /** As {@link #of}, but a value that several cells share counts once. */
  public static long unshared(Batch rows) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    long bytes = rows.estimatedBytes();
    for (Column column : rows.columns()) {
      if (column instanceof ObjectColumn objects) {
        for (Object cell : objects.values()) {
          bytes += cell != null && seen.add(cell) ? length(cell) : 0;
        }
      }
    }
    return bytes;
  }

  /** Where the rows from {@code from} on first reach {@code bytesMax}, or their end. */
  public static int endOfRun(Batch rows, int from, long bytesMax) {
    long fixedBytes = Long.BYTES * (rows.width() + 1L);
    ObjectColumn[] objects =
        rows.columns().stream().filter(ObjectColumn.class::isInstance).toArray(ObjectColumn[]::new);
    int end = from;
    for (long bytes = 0; end < rows.size() && bytes < bytesMax; end++) {
      bytes += fixedBytes;
      for (ObjectColumn column : objects) {
        bytes += length(column.values()[end]);
      }
    }
    return end;
  }

  private static int length(@Nullable Object cell) {
    if (cell instanceof String text) {
      return text.length();
    }
    if (cell instanceof BigDecimal number) {
      return number.unscaledValue().bitLength() / Byte.SIZE;
    }
    return cell instanceof Bytes binary ? binary.array().length : 0;
  }
}
