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
    if (source instanceof LongColumn column) {
      System.arraycopy(column.values(), 0, longs, filled, source.size());
    } else {
      appendObjects((ObjectColumn) source);
    }
    byte[] sourceMarks = source.marks();
    if (sourceMarks != null) {
      System.arraycopy(sourceMarks, 0, marks(), filled, source.size());
    }
    filled += source.size();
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

  private void appendObjects(ObjectColumn source) {
    chooseFormOf(source);
    if (dictionary != null && dictionary.equals(source.dictionary())) {
      System.arraycopy(source.codes(), 0, codes, filled, source.size());
    } else if (dictionary == null && source.dictionary() == null) {
      System.arraycopy(source.values(), 0, objects, filled, source.size());
    } else {
      for (int row = 0; row < source.size(); row++) {
        set(filled + row, source.cell(row));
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
