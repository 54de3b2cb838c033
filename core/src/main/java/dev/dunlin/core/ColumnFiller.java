package dev.dunlin.core;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Fills a column of a known size with runs of cells. */
public final class ColumnFiller {
  private static final long[] NO_LONGS = {};
  private static final Object[] NO_OBJECTS = {};

  private final boolean heldAsLong;
  private final int size;
  private final long[] longs;
  private final @Nullable Object[] objects;
  private byte @Nullable [] marks;
  private int filled;

  public ColumnFiller(boolean heldAsLong, int size) {
    this.heldAsLong = heldAsLong;
    this.size = size;
    longs = heldAsLong ? new long[size] : NO_LONGS;
    objects = heldAsLong ? NO_OBJECTS : new Object[size];
  }

  public void repeat(@Nullable Object cell, int count) {
    if (cell == null) {
      Arrays.fill(marks(), filled, filled + count, Marks.NULL);
    } else if (heldAsLong) {
      Arrays.fill(longs, filled, filled + count, (Long) cell);
    } else {
      Arrays.fill(objects, filled, filled + count, cell);
    }
    filled += count;
  }

  /** Adds the cells at {@code rows[from]} up to {@code rows[to - 1]}. */
  public void gather(Column source, int[] rows, int from, int to) {
    int at = filled - from;
    if (source instanceof LongColumn column) {
      long[] values = column.values();
      for (int i = from; i < to; i++) {
        longs[at + i] = values[rows[i]];
      }
    } else {
      @Nullable Object[] values = ((ObjectColumn) source).values();
      for (int i = from; i < to; i++) {
        objects[at + i] = values[rows[i]];
      }
    }
    byte[] sourceMarks = source.marks();
    for (int i = from; sourceMarks != null && i < to; i++) {
      if (sourceMarks[rows[i]] != Marks.VALUE) {
        marks()[at + i] = sourceMarks[rows[i]];
      }
    }
    filled += to - from;
  }

  public void append(Column source) {
    if (source instanceof LongColumn column) {
      System.arraycopy(column.values(), 0, longs, filled, source.size());
    } else {
      System.arraycopy(((ObjectColumn) source).values(), 0, objects, filled, source.size());
    }
    byte[] sourceMarks = source.marks();
    if (sourceMarks != null) {
      System.arraycopy(sourceMarks, 0, marks(), filled, source.size());
    }
    filled += source.size();
  }

  public Column column() {
    return heldAsLong ? new LongColumn(longs, marks) : new ObjectColumn(objects, marks);
  }

  private byte[] marks() {
    if (marks == null) {
      marks = new byte[size];
    }
    return marks;
  }
}
