package dev.dunlin.segment;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.TextDictionary;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gives each distinct object cell a code, so that sorting, folding and encoding handle only
 * numbers. The code of null is 0.
 */
final class CellDictionary {
  private static final int FIRST_CAPACITY = 16;

  private @Nullable Object[] cells = new Object[FIRST_CAPACITY];
  private long[] words = new long[FIRST_CAPACITY];

  /** Codes by hash, with 0 for none. At most a quarter are taken. */
  private int[] slots = new int[4 * FIRST_CAPACITY];

  private int size = 1;
  private int lengthMax;

  /** Its own code for each code of a {@link TextDictionary}, or 0 if that is not known yet. */
  private int[] codeOfText = {};

  private @Nullable TextDictionary texts;

  int size() {
    return size;
  }

  @Nullable Object cell(int code) {
    return cells[code];
  }

  /** What the cell adds to a hash. */
  long word(int code) {
    return words[code];
  }

  /** Of a text or of bytes, and otherwise 0. */
  int length(int code) {
    return cells[code] instanceof String text
        ? text.length()
        : cells[code] instanceof Bytes bytes ? bytes.array().length : 0;
  }

  int lengthMax() {
    return lengthMax;
  }

  @SuppressWarnings("ReferenceEquality") // Repeats are mostly one object.
  int codeOf(@Nullable Object cell) {
    if (cell == null) {
      return 0;
    }
    long word = cell instanceof String text ? text.hashCode() : Hashing.word(cell);
    int slot = slotOf(word);
    for (int code = slots[slot]; code != 0; code = slots[slot]) {
      if (cells[code] == cell || (words[code] == word && cell.equals(cells[code]))) {
        return code;
      }
      slot = (slot + 1) & (slots.length - 1);
    }
    return add(cell, word, slot);
  }

  /** Writes the codes of a column's cells into an array, from {@code at} on. */
  void codesOf(ObjectColumn column, long[] into, int at) {
    TextDictionary shared = column.dictionary();
    // A table for all the shared codes must not cost more than the column's own look-ups.
    if (shared == null || (!shared.equals(texts) && shared.size() > 4 * column.size())) {
      for (int row = 0; row < column.size(); row++) {
        into[at + row] = codeOf(column.cell(row));
      }
      return;
    }
    if (!shared.equals(texts) || codeOfText.length < shared.size()) {
      texts = shared;
      codeOfText = new int[shared.size()];
    }
    char[] codes = column.codes();
    for (int row = 0; row < codes.length; row++) {
      if (codeOfText[codes[row]] == 0) {
        codeOfText[codes[row]] = codeOf(shared.text(codes[row]));
      }
      into[at + row] = codeOfText[codes[row]];
    }
  }

  /** The cells of so many of its codes, from {@code at} on. */
  ObjectColumn column(long[] codes, int at, int count, byte @Nullable [] marks) {
    // With few repeats, to look the cells up would cost more than their shared codes save.
    if (count >= size) {
      TextDictionary shared = TextDictionary.current();
      char[] sharedCodes = sharedCodes(codes, at, count, shared);
      if (sharedCodes != null) {
        return new ObjectColumn(sharedCodes, shared, marks);
      }
    }
    @Nullable Object[] values = new Object[count];
    for (int row = 0; row < count; row++) {
      values[row] = cells[(int) codes[at + row]];
    }
    return new ObjectColumn(values, marks);
  }

  /** Null if some cell has no shared code. */
  private char @Nullable [] sharedCodes(long[] codes, int at, int count, TextDictionary shared) {
    char[] known = new char[size];
    char[] sharedCodes = new char[count];
    for (int row = 0; row < count; row++) {
      int own = (int) codes[at + row];
      if (known[own] == TextDictionary.NO_VALUE) {
        int code = shared.codeOf(cells[own]);
        if (code == TextDictionary.ABSENT) {
          return null;
        }
        known[own] = (char) code;
      }
      sharedCodes[row] = known[own];
    }
    return sharedCodes;
  }

  private int add(Object cell, long word, int slot) {
    cells[size] = cell;
    words[size] = word;
    slots[slot] = size;
    lengthMax = Math.max(lengthMax, length(size));
    if (++size == cells.length) {
      grow();
    }
    return size - 1;
  }

  private void grow() {
    cells = Arrays.copyOf(cells, 4 * size);
    words = Arrays.copyOf(words, 4 * size);
    slots = new int[4 * cells.length];
    for (int code = 1; code < size; code++) {
      int slot = slotOf(words[code]);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = code;
    }
  }

  private int slotOf(long word) {
    return (int) ((word * Positions.MULTIPLIER) >>> Integer.SIZE) & (slots.length - 1);
  }
}
