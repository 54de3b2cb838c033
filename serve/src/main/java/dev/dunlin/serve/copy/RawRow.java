package dev.dunlin.serve.copy;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.value.PlainText;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The fields of one row, with quotes and escapes undone. It is filled again for each row. */
final class RawRow {
  private static final int BYTES_MAX = 16 << 20;
  private static final int FIELDS_MAX = 1 << 16;

  private byte[] bytes = new byte[256];
  private int size;
  private int[] starts = new int[16];
  private boolean[] nulls = new boolean[16];
  private int count;

  void clear() {
    size = 0;
    count = 0;
  }

  /** Adds a byte to the open field. */
  void add(int value) {
    makeRoom(1);
    bytes[size++] = (byte) value;
  }

  void add(byte[] source, int from, int length) {
    makeRoom(length);
    System.arraycopy(source, from, bytes, size, length);
    size += length;
  }

  private void makeRoom(int length) {
    while (length > bytes.length - size) {
      if (bytes.length == BYTES_MAX) {
        throw new SqlException(
                SqlState.LIMIT_EXCEEDED, "a row is over the limit of " + BYTES_MAX + " bytes")
            .withDetail("If no row is that long, look for a quote that is never closed.");
      }
      bytes = Arrays.copyOf(bytes, 2 * bytes.length);
    }
  }

  boolean openFieldIs(byte[] text) {
    return size - starts[count] == text.length
        && Arrays.equals(bytes, starts[count], size, text, 0, text.length);
  }

  /** Copies as much of the open field as fits. */
  void copyOpenField(ByteBuffer target) {
    target.put(bytes, starts[count], Math.min(target.remaining(), size - starts[count]));
  }

  void endField(boolean isNull) {
    if (count == FIELDS_MAX) {
      throw CopyInput.badFormat("extra data after last expected column");
    }
    nulls[count++] = isNull;
    if (count == starts.length) {
      starts = Arrays.copyOf(starts, 2 * count);
      nulls = Arrays.copyOf(nulls, 2 * count);
    }
    starts[count] = size;
  }

  /** The number of fields that have ended. */
  int count() {
    return count;
  }

  boolean isNull(int field) {
    return nulls[field];
  }

  int length(int field) {
    return starts[field + 1] - starts[field];
  }

  byte[] bytes(int field) {
    return Arrays.copyOfRange(bytes, starts[field], starts[field + 1]);
  }

  /** See {@link PlainText#parse}. */
  long plainCell(int field, Type type, ZoneId zone) {
    return PlainText.parse(type, bytes, starts[field], starts[field + 1], zone);
  }

  String text(int field, Encoding encoding) {
    return encoding.decode(bytes, starts[field], starts[field + 1]);
  }

  /** How often a character occurs inside the fields. */
  long occurrences(char character) {
    return IntStream.range(0, size).filter(at -> bytes[at] == character).count();
  }
}
