package dev.dunlin.core;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Fills a column of a known size with runs of cells. If the first run has {@linkplain
 * TextDictionary codes}, so does the column, unless a cell comes that has none.
 */
public final class ColumnFiller {
  private static final long[] NO_LONGS = {};
  private static final Object[] NO_OBJECTS = {};
  private static final char[] NO_CODES = {};

  private final boolean heldAsLong;
  private final int size;
  private final long[] longs;
  private @Nullable Object[] objects = NO_OBJECTS;
  private char[] codes = NO_CODES;
  private @Nullable TextDictionary dictionary;
  private boolean hasForm;
  private byte @Nullable [] marks;
  private int filled;

  public ColumnFiller(boolean heldAsLong, int size) {
    this.heldAsLong = heldAsLong;
    this.size = size;
    longs = heldAsLong ? new long[size] : NO_LONGS;
    hasForm = heldAsLong;
  }

  public void repeat(@Nullable Object cell, int count) {
    if (cell == null) {
      Arrays.fill(marks(), filled, filled + count, Marks.NULL);
    } else if (heldAsLong) {
      Arrays.fill(longs, filled, filled + count, (Long) cell);
    } else {
      chooseFormOf(null);
      int code = codeOf(cell);
      if (code == TextDictionary.ABSENT) {
        Arrays.fill(objects, filled, filled + count, cell);
      } else {
        Arrays.fill(codes, filled, filled + count, (char) code);
      }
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
      gatherObjects((ObjectColumn) source, rows, from, to);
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
    append(source, 0, source.size());
  }

  /** Adds the cells from {@code from} up to {@code to - 1}. */
  public void append(Column source, int from, int to) {
    if (source instanceof LongColumn column) {
      System.arraycopy(column.values(), from, longs, filled, to - from);
    } else {
      appendObjects((ObjectColumn) source, from, to);
    }
    endRun(source.marks(), from, to);
  }

  void append(PackedLongs source, byte @Nullable [] sourceMarks, int from, int to) {
    source.copyTo(from, to, longs, filled);
    endRun(sourceMarks, from, to);
  }

  private void endRun(byte @Nullable [] sourceMarks, int from, int to) {
    if (sourceMarks != null) {
      System.arraycopy(sourceMarks, from, marks(), filled, to - from);
    }
    filled += to - from;
  }

  public Column column() {
    if (heldAsLong) {
      return new LongColumn(longs, marks);
    }
    chooseFormOf(null);
    return dictionary == null
        ? new ObjectColumn(objects, marks)
        : new ObjectColumn(codes, dictionary, marks);
  }

  /** Chooses between codes and objects, unless that has been done. */
  void chooseFormOf(@Nullable Column like) {
    if (hasForm) {
      return;
    }
    hasForm = true;
    dictionary = like instanceof ObjectColumn column ? column.dictionary() : null;
    if (dictionary == null) {
      objects = new Object[size];
    } else {
      codes = new char[size];
    }
  }

  private void gatherObjects(ObjectColumn source, int[] rows, int from, int to) {
    chooseFormOf(source);
    int at = filled - from;
    if (dictionary != null && dictionary.equals(source.dictionary())) {
      char[] own = source.codes();
      for (int i = from; i < to; i++) {
        codes[at + i] = own[rows[i]];
      }
    } else {
      for (int i = from; i < to; i++) {
        set(at + i, source.cell(rows[i]));
      }
    }
  }

  private void appendObjects(ObjectColumn source, int from, int to) {
    chooseFormOf(source);
    if (dictionary != null && dictionary.equals(source.dictionary())) {
      System.arraycopy(source.codes(), from, codes, filled, to - from);
    } else if (dictionary == null && source.dictionary() == null) {
      System.arraycopy(source.values(), from, objects, filled, to - from);
    } else {
      for (int row = from; row < to; row++) {
        set(filled + row - from, source.cell(row));
      }
    }
  }

  private void set(int row, @Nullable Object cell) {
    int code = codeOf(cell);
    if (code == TextDictionary.ABSENT) {
      objects[row] = cell;
    } else {
      codes[row] = (char) code;
    }
  }

  /** If the cell has no code, the column holds objects from then on. */
  private int codeOf(@Nullable Object cell) {
    if (dictionary == null) {
      return TextDictionary.ABSENT;
    }
    int code = dictionary.codeOf(cell);
    if (code == TextDictionary.ABSENT) {
      objects = new ObjectColumn(codes, dictionary, null).values();
      codes = NO_CODES;
      dictionary = null;
    }
    return code;
  }

  private byte[] marks() {
    if (marks == null) {
      marks = new byte[size];
    }
    return marks;
  }
}
