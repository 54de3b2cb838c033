package dev.dunlin.segment;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.Hashing;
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
