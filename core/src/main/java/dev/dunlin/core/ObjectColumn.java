package dev.dunlin.core;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A column whose cells are immutable objects. See {@link Type}. It holds either the objects, or
 * their codes in a {@link TextDictionary}. Both forms behave alike, so only hot loops need to ask.
 */
public final class ObjectColumn extends Column {
  private static final Object[] NO_VALUES = {};
  private static final char[] NO_CODES = {};

  private final @Nullable Object[] values;
  private final char[] codes;
  private final @Nullable TextDictionary dictionary;
  private final byte @Nullable [] marks;

  /** The texts of the codes, once somebody has asked for them. */
  private volatile @Nullable ObjectColumn decoded;

  public ObjectColumn(@Nullable Object[] values, byte @Nullable [] marks) {
    this.values = values;
    this.marks = marks;
    codes = NO_CODES;
    dictionary = null;
  }

  /** A marked cell has the code {@link TextDictionary#NO_VALUE}. */
  public ObjectColumn(char[] codes, TextDictionary dictionary, byte @Nullable [] marks) {
    this.codes = codes;
    this.dictionary = dictionary;
    this.marks = marks;
    values = NO_VALUES;
  }

  /** A column of codes makes this array at the first call, and keeps it. {@link #cell} does not. */
  public @Nullable Object[] values() {
    if (dictionary == null) {
      return values;
    }
    ObjectColumn plain = decoded;
    if (plain == null) {
      @Nullable Object[] texts = new Object[codes.length];
      for (int row = 0; row < texts.length; row++) {
        texts[row] = dictionary.text(codes[row]);
      }
      plain = new ObjectColumn(texts, marks);
      decoded = plain;
    }
    return plain.values;
  }

  /** That of its {@link #codes}, or null if it holds objects. */
  public @Nullable TextDictionary dictionary() {
    return dictionary;
  }

  /** Only for a column that has a {@link #dictionary}. Equal cells have equal codes. */
  public char[] codes() {
    requireNonNull(dictionary);
    return codes;
  }

  @Override
  public int size() {
    return dictionary == null ? values.length : codes.length;
  }

  @Override
  public byte @Nullable [] marks() {
    return marks;
  }

  @Override
  public @Nullable Object cell(int row) {
    return dictionary == null ? values[row] : dictionary.text(codes[row]);
  }

  /** What a cell adds to a hash. */
  public long word(int row) {
    if (dictionary != null) {
      return dictionary.word(codes[row]);
    }
    // Most are texts, which need no switch over the classes of cells.
    return values[row] instanceof String text ? text.hashCode() : Hashing.word(values[row]);
  }

  @Override
  public ObjectColumn gather(int[] rows, int from, int to) {
    if (dictionary != null) {
      char[] picked = new char[to - from];
      for (int i = from; i < to; i++) {
        picked[i - from] = codes[rows[i]];
      }
      return new ObjectColumn(picked, dictionary, Marks.gather(marks, rows, from, to));
    }
    @Nullable Object[] picked = new Object[to - from];
    for (int i = from; i < to; i++) {
      picked[i - from] = values[rows[i]];
    }
    return new ObjectColumn(picked, Marks.gather(marks, rows, from, to));
  }

  ObjectColumn slice(int from, int to, byte @Nullable [] ownMarks) {
    return dictionary == null
        ? new ObjectColumn(Arrays.copyOfRange(values, from, to), ownMarks)
        : new ObjectColumn(Arrays.copyOfRange(codes, from, to), dictionary, ownMarks);
  }

  @Override
  public boolean sameCell(int row, Column other, int otherRow) {
    ObjectColumn objects = (ObjectColumn) other;
    boolean isEqual =
        (dictionary != null && dictionary.equals(objects.dictionary))
            ? codes[row] == objects.codes[otherRow]
            : Objects.equals(cell(row), objects.cell(otherRow));
    return isEqual && mark(row) == objects.mark(otherRow);
  }
}
