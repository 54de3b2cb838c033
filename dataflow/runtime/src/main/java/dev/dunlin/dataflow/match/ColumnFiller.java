package dev.dunlin.dataflow.match;

import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.ObjectColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Fills a column of a known size with runs of cells. */
final class ColumnFiller {
  private static final long[] NO_LONGS = {};
  private static final Object[] NO_OBJECTS = {};

  private final boolean heldAsLong;
  private final int size;
  private final long[] longs;
  private final @Nullable Object[] objects;
  private byte @Nullable [] marks;
  private int filled;

  ColumnFiller(boolean heldAsLong, int size) {
    this.heldAsLong = heldAsLong;
    this.size = size;
    longs = heldAsLong ? new long[size] : NO_LONGS;
    objects = heldAsLong ? NO_OBJECTS : new Object[size];
  }

  void repeat(@Nullable Object cell, int count) {
    if (cell == null) {
      Arrays.fill(marks(), filled, filled + count, Marks.NULL);
    } else if (heldAsLong) {
      Arrays.fill(longs, filled, filled + count, (Long) cell);
    } else {
      Arrays.fill(objects, filled, filled + count, cell);
    }
    filled += count;
  }

  void gather(Column source, int[] rows) {
    int at = filled;
    if (source instanceof LongColumn column) {
      long[] values = column.values();
      for (int i = 0; i < rows.length; i++) {
        longs[at + i] = values[rows[i]];
      }
    } else {
      @Nullable Object[] values = ((ObjectColumn) source).values();
      for (int i = 0; i < rows.length; i++) {
        objects[at + i] = values[rows[i]];
      }
    }
    byte[] sourceMarks = source.marks();
    if (sourceMarks != null) {
      byte[] own = marks();
      for (int i = 0; i < rows.length; i++) {
        own[at + i] = sourceMarks[rows[i]];
      }
    }
    filled += rows.length;
  }

  Column column() {
    return heldAsLong ? new LongColumn(longs, marks) : new ObjectColumn(objects, marks);
  }

  private byte[] marks() {
    if (marks == null) {
      marks = new byte[size];
    }
    return marks;
  }
}
