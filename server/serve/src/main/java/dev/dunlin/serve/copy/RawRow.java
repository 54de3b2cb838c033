package dev.dunlin.serve.copy;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.value.PlainText;
import dev.dunlin.rows.room.ClientMemory;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one row, with quotes and escapes undone. It keeps the rows that it held before, and
 * can go back to them.
 */
final class RawRow {
  /** The copies of a field while it becomes a cell: its bytes, and its text. */
  static final int WITH_TEXT = 2;

  private static final int BYTES_MAX = 16 << 20;
  private static final int FIELDS_MAX = 1 << 16;

  /** Its place here, and in the column that is made of it. */
  private static final long FIELD_BYTES = 16;

  private byte[] bytes;
  private int size;
  private int[] starts;
  private boolean[] nulls;

  /** The present row's fields, as places among those of all rows. */
  private int first;

  private int end;

  /** For each kept row, where its fields end, and its line. */
  private int[] ends;

  private long[] lines;
  private int keptCount;

  private ClientMemory.@Nullable Share memory;
  private int copies;
  private long paidBytes;

  RawRow() {
    this(256, 16, 1);
  }

  private RawRow(int byteCount, int fieldCount, int rowCount) {
    bytes = new byte[byteCount];
    starts = new int[fieldCount];
    nulls = new boolean[fieldCount];
    ends = new int[rowCount];
    lines = new long[rowCount];
  }

  /** An empty one, with room for as much as this holds, short of a wide row. */
  RawRow another() {
    int usual = Math.min(size, TextCells.CHUNK_BYTES);
    return new RawRow(usual + usual / 8 + 1, end + 2, keptCount + 1);
  }

  /** From now on it pays for so many copies of its bytes, before it makes room for them. */
  void chargeTo(ClientMemory.Share share, int copyCount) {
    memory = share;
    copies = copyCount;
    pay((long) copies * bytes.length + FIELD_BYTES * starts.length);
  }

  long paidBytes() {
    return paidBytes;
  }

  private void pay(long more) {
    if (memory != null) {
      memory.grow(more);
      paidBytes += more;
    }
  }

  /** Starts a row, in place of any that was not kept. */
  void clear() {
    first = keptCount == 0 ? 0 : ends[keptCount - 1];
    end = first;
    size = starts[first];
  }

  void keep(long line) {
    if (keptCount == ends.length) {
      ends = Arrays.copyOf(ends, 2 * keptCount);
      lines = Arrays.copyOf(lines, 2 * keptCount);
    }
    ends[keptCount] = end;
    lines[keptCount++] = line;
  }

  int keptCount() {
    return keptCount;
  }

  /** About how much memory all its rows take. */
  long keptBytes() {
    return size + (long) Integer.BYTES * end;
  }

  /** Makes a kept row the present one, and gives its line. No more may be added. */
  long goBackTo(int row) {
    first = row == 0 ? 0 : ends[row - 1];
    end = ends[row];
    return lines[row];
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
    if (length > BYTES_MAX - (size - starts[first])) {
      throw new SqlException(
              SqlState.LIMIT_EXCEEDED, "a row is over the limit of " + BYTES_MAX + " bytes")
          .withDetail("If no row is that long, look for a quote that is never closed.");
    }
    if (length > bytes.length - size) {
      int room = Math.clamp(2L * bytes.length, size + length, starts[first] + BYTES_MAX);
      pay((long) copies * (room - bytes.length));
      bytes = Arrays.copyOf(bytes, room);
    }
  }

  boolean openFieldIs(byte[] text) {
    return size - starts[end] == text.length
        && Arrays.equals(bytes, starts[end], size, text, 0, text.length);
  }

  boolean openFieldIsBlank() {
    int at = starts[end];
    while (at < size && isBlank(bytes[at])) {
      at++;
    }
    return at == size;
  }

  static boolean isBlank(int next) {
    return next == ' ' || next == '\t';
  }

  /** Copies as much of the open field as fits. */
  void copyOpenField(ByteBuffer target) {
    target.put(bytes, starts[end], Math.min(target.remaining(), size - starts[end]));
  }

  void endField(boolean isNull) {
    if (count() == FIELDS_MAX) {
      throw CopyInput.badFormat("extra data after last expected column");
    }
    nulls[end++] = isNull;
    if (end == starts.length) {
      pay(FIELD_BYTES * end);
      starts = Arrays.copyOf(starts, 2 * end);
      nulls = Arrays.copyOf(nulls, 2 * end);
    }
    starts[end] = size;
  }

  /** The number of fields that have ended. */
  int count() {
    return end - first;
  }

  boolean isNull(int field) {
    return nulls[first + field];
  }

  int length(int field) {
    return starts[first + field + 1] - starts[first + field];
  }

  boolean beginsWithSpace(int field) {
    return length(field) > 0 && bytes[starts[first + field]] == ' ';
  }

  byte[] bytes(int field) {
    return Arrays.copyOfRange(bytes, starts[first + field], starts[first + field + 1]);
  }

  /** See {@link PlainText#parse}. */
  long plainCell(int field, Type type, ZoneId zone) {
    return PlainText.parse(type, bytes, starts[first + field], starts[first + field + 1], zone);
  }

  String text(int field, Encoding encoding) {
    return encoding.decode(bytes, starts[first + field], starts[first + field + 1]);
  }

  /** How often a character occurs inside the fields. */
  long occurrences(char character) {
    return IntStream.range(starts[first], starts[end]).filter(at -> bytes[at] == character).count();
  }
}
