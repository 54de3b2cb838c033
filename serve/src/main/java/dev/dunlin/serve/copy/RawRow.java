package dev.dunlin.serve.copy;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The fields of one row, with quotes and escapes undone. It is filled again for each row. */
final class RawRow {
  private static final int BYTES_MAX = 16 << 20;
  private static final int FIELDS_MAX = 1 << 16;

  private byte[] bytes = new byte[256];
  private int size;
  private int[] starts = new int[16];
  private final BitSet nulls = new BitSet();
  private int count;

  void clear() {
    size = 0;
    count = 0;
    nulls.clear();
  }

  /** Adds a byte to the open field. */
  void add(int value) {
    if (size == bytes.length) {
      if (size == BYTES_MAX) {
        throw new SqlException(
                SqlState.LIMIT_EXCEEDED, "a row is over the limit of " + BYTES_MAX + " bytes")
            .withDetail("If no row is that long, look for a quote that is never closed.");
      }
      bytes = Arrays.copyOf(bytes, 2 * size);
    }
    bytes[size++] = (byte) value;
  }

  boolean openFieldIs(byte[] text) {
    return Arrays.equals(bytes, starts[count], size, text, 0, text.length);
  }

  void endField(boolean isNull) {
    if (count == FIELDS_MAX) {
      throw CopyInput.badFormat("extra data after last expected column");
    }
    nulls.set(count++, isNull);
    if (count == starts.length) {
      starts = Arrays.copyOf(starts, 2 * count);
    }
    starts[count] = size;
  }

  /** The number of fields that have ended. */
  int count() {
    return count;
  }

  boolean isNull(int field) {
    return nulls.get(field);
  }

  int length(int field) {
    return starts[field + 1] - starts[field];
  }

  byte[] bytes(int field) {
    return Arrays.copyOfRange(bytes, starts[field], starts[field + 1]);
  }

  String text(int field, Encoding encoding) {
    return encoding.decode(bytes, starts[field], starts[field + 1]);
  }

  /** How often a character occurs inside the fields. */
  long occurrences(char character) {
    return IntStream.range(0, size).filter(at -> bytes[at] == character).count();
  }
}
