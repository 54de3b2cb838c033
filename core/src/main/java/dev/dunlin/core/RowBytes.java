package dev.dunlin.core;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Weighs rows with their texts, which {@link Batch#estimatedBytes} leaves out. */
public final class RowBytes {
  private static final int SAMPLE_ROWS = 16;

  private static final int SAMPLE_CHARS = 8;

  /** A guess that allows for the objects which many cells share. */
  private static final int OBJECT_BYTES = 32;

  private static final int RECENT_OBJECTS = 8;

  private RowBytes() {}

  /** About how much memory the rows hold, judged from a few of them. */
  public static long onHeap(Batch rows) {
    int step = Math.max(1, rows.size() / SAMPLE_ROWS);
    long bytes = rows.estimatedBytes();
    for (Column column : rows.columns()) {
      if (column instanceof ObjectColumn objects) {
        for (int row = 0; row < rows.size(); row += step) {
          bytes +=
              (long) Math.min(step, rows.size() - row) * (OBJECT_BYTES + heapLength(objects, row));
        }
      }
    }
    return bytes;
  }

  /**
   * About what those objects of a column take that are no longer than this. One that nearby rows
   * share, as a constant is, counts once.
   */
  public static long ownObjects(Column column, int lengthMax) {
    if (!(column instanceof ObjectColumn objects) || objects.dictionary() != null) {
      return 0;
    }
    @Nullable Object[] recent = new Object[RECENT_OBJECTS];
    long bytes = 0;
    int next = 0;
    for (int row = 0; row < column.size(); row++) {
      Object cell = objects.cell(row);
      if (cell != null && !isAmong(cell, recent) && length(cell) <= lengthMax) {
        recent[next++ % RECENT_OBJECTS] = cell;
        bytes += OBJECT_BYTES + heapLength(objects, row);
      }
    }
    return bytes;
  }

  @SuppressWarnings("ReferenceEquality") // Only the very same object takes no more room.
  private static boolean isAmong(Object cell, @Nullable Object[] others) {
    for (Object other : others) {
      if (other == cell) {
        return true;
      }
    }
    return false;
  }

  public static long of(Batch rows) {
    long bytes = rows.estimatedBytes();
    for (Column column : rows.columns()) {
      if (column instanceof ObjectColumn objects) {
        bytes += totalLength(objects);
      }
    }
    return bytes;
  }

  /**
   * As {@link #of}, which counts characters, but with about the bytes that each text takes: on the
   * heap or encoded, whichever is more.
   */
  public static long heldOrEncoded(Batch rows) {
    long bytes = rows.estimatedBytes();
    for (Column column : rows.columns()) {
      if (column instanceof ObjectColumn objects && objects.dictionary() != null) {
        bytes += totalLength(objects);
      } else if (column instanceof ObjectColumn objects) {
        for (Object cell : objects.values()) {
          bytes += (long) length(cell) * bytesPerChar(cell);
        }
      }
    }
    return bytes;
  }

  /**
   * What the rows may take once a receiver has its own object for each cell. It looks at every
   * cell, since a sample would miss one huge text, or count it many times.
   */
  public static long received(Batch rows) {
    return heldOrEncoded(rows) + (long) OBJECT_BYTES * objectColumns(rows) * rows.size();
  }

  /** Each row adds at least this much to {@link #received}. */
  public static long receivedRowMin(Batch rows) {
    return Long.BYTES * (rows.width() + 1L) + (long) OBJECT_BYTES * objectColumns(rows);
  }

  private static int objectColumns(Batch rows) {
    int count = 0;
    for (int c = 0; c < rows.width(); c++) {
      count += rows.column(c) instanceof ObjectColumn ? 1 : 0;
    }
    return count;
  }

  /** As {@link #heldOrEncoded(Batch)}, for one row that is not in a batch yet. */
  public static long heldOrEncoded(@Nullable Object[] cells) {
    long bytes = Long.BYTES * (cells.length + 1L);
    for (Object cell : cells) {
      bytes += (long) length(cell) * bytesPerChar(cell);
    }
    return bytes;
  }

  public static long ofRow(Batch rows, int row) {
    long bytes = Long.BYTES * (rows.width() + 1L);
    for (Column column : rows.columns()) {
      bytes += column instanceof ObjectColumn objects ? length(objects, row) : 0;
    }
    return bytes;
  }

  /** No row is wider than this. */
  public static long widest(Batch rows) {
    long bytes = Long.BYTES * (rows.width() + 1L);
    for (Column column : rows.columns()) {
      if (column instanceof ObjectColumn objects) {
        int longest = 0;
        for (int row = 0; row < rows.size(); row++) {
          longest = Math.max(longest, length(objects, row));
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
    if (from == 0 && rows.estimatedBytes() < bytesMax && of(rows) < bytesMax) {
      return rows.size();
    }
    ObjectColumn[] objects =
        rows.columns().stream().filter(ObjectColumn.class::isInstance).toArray(ObjectColumn[]::new);
    int end = from;
    for (long bytes = 0; end < rows.size() && bytes < bytesMax; end++) {
      bytes += fixedBytes;
      for (ObjectColumn column : objects) {
        bytes += length(column, end);
      }
    }
    return end;
  }

  private static long totalLength(ObjectColumn column) {
    long total = 0;
    TextDictionary dictionary = column.dictionary();
    if (dictionary != null) {
      for (char code : column.codes()) {
        total += dictionary.length(code);
      }
    } else {
      for (Object cell : column.values()) {
        total += length(cell);
      }
    }
    return total;
  }

  private static int length(ObjectColumn column, int row) {
    TextDictionary dictionary = column.dictionary();
    return dictionary == null ? length(column.cell(row)) : dictionary.length(column.codes()[row]);
  }

  private static long heapLength(ObjectColumn column, int row) {
    long length = length(column, row);
    return length < OBJECT_BYTES
        ? length
        : length * Math.min(Character.BYTES, bytesPerChar(column.cell(row)));
  }

  /**
   * Going by the widest of a few characters. Past Latin-1 they take two bytes on the heap, and from
   * U+0800 on three in UTF-8. In a very short text that matters less than the object does.
   */
  private static int bytesPerChar(@Nullable Object cell) {
    int bits = 0;
    if (cell instanceof String text && text.length() >= OBJECT_BYTES) {
      int step = text.length() / SAMPLE_CHARS;
      for (int at = step / 2; at < text.length(); at += step) {
        bits |= text.charAt(at);
      }
    }
    return bits >= 0x800 ? 3 : bits >= 0x100 ? 2 : 1;
  }

  private static int length(@Nullable Object cell) {
    if (cell instanceof String text) {
      return text.length();
    }
    if (cell instanceof BigDecimal number) {
      // A digit takes 5/12 of a byte. Counting bits would make a BigInteger.
      return number.precision() * 5 / 12;
    }
    return cell instanceof Bytes binary ? binary.array().length : 0;
  }
}
