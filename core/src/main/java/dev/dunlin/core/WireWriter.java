package dev.dunlin.core;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Writes Dunlin's binary form, which {@link WireReader} reads. Numbers are zigzag varints. */
public final class WireWriter {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int VARINT_BYTES_MAX = 10;
  private static final int SCRATCH_BYTES_MAX = 2 << 20;

  /** Those that are not lent. There are as many as were ever in use at once. */
  private static final Deque<WireWriter> SCRATCH = new ConcurrentLinkedDeque<>();

  /** A packed number of more bits than this could span nine bytes, so it takes all 64. */
  static final int PACKED_BITS_MAX = 56;

  /** Four packed numbers of up to this many bits fit a long. */
  private static final int NARROW_BITS_MAX = Long.SIZE / 4;

  private static final int SCRATCH_NUMBERS_MAX = 32 << 10;
  private static final long[] NO_NUMBERS = {};
  private static final char[] NO_ZEROS = {};

  private byte[] bytes;
  private int size;
  private long[] numbers = NO_NUMBERS;
  private char[] zeros = NO_ZEROS;

  public WireWriter() {
    this(128);
  }

  public WireWriter(int expectedBytes) {
    bytes = new byte[expectedBytes];
  }

  /**
   * What {@code body} writes, which must not keep the writer. It goes through a buffer that is used
   * again, since one that grows afresh leaves three times the result as garbage.
   */
  public static byte[] encode(Consumer<WireWriter> body) {
    WireWriter out = Objects.requireNonNullElseGet(SCRATCH.pollFirst(), WireWriter::new);
    out.size = 0;
    body.accept(out);
    byte[] encoded = out.toBytes();
    if (out.bytes.length <= SCRATCH_BYTES_MAX) {
      SCRATCH.addFirst(out);
    }
    return encoded;
  }

  public int size() {
    return size;
  }

  void clear() {
    size = 0;
  }

  /** The size of its buffers. */
  long heldBytes() {
    return bytes.length
        + (long) Long.BYTES * numbers.length
        + (long) Character.BYTES * zeros.length;
  }

  /** Writes all that another writer holds. */
  public WireWriter writeRaw(WireWriter other) {
    return writeRaw(other.bytes, 0, other.size);
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  public WireWriter writeByte(int value) {
    makeRoom(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public WireWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public WireWriter writeInt(int value) {
    return writeLong(value);
  }

  public WireWriter writeLong(long value) {
    makeRoom(VARINT_BYTES_MAX);
    byte[] into = bytes;
    int at = size;
    long rest = (value << 1) ^ (value >> 63);
    while ((rest & ~0x7FL) != 0) {
      into[at++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    into[at] = (byte) rest;
    size = at + 1;
    return this;
  }

  /** Writes a length and then the bytes. */
  public WireWriter writeBytes(byte[] value) {
    return writeInt(value.length).writeRaw(value, 0, value.length);
  }

  public WireWriter writeRaw(byte[] value, int from, int length) {
    makeRoom(length);
    System.arraycopy(value, from, bytes, size, length);
    size += length;
    return this;
  }

  /** Writes the first so many bytes of some little-endian longs. */
  void writeWords(long[] words, int from, int length) {
    makeRoom(length + Long.BYTES);
    for (int word = 0; word * Long.BYTES < length; word++) {
      LONGS.set(bytes, size + word * Long.BYTES, words[from + word]);
    }
    size += length;
  }

  public WireWriter writeString(String value) {
    return writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Writes a constant by its name, so that its enum may be reordered. */
  public WireWriter writeEnum(Enum<?> value) {
    return writeString(value.name());
  }

  public <T> WireWriter writeList(Collection<T> items, BiConsumer<T, WireWriter> writeItem) {
    writeInt(items.size());
    for (T item : items) {
      writeItem.accept(item, this);
    }
    return this;
  }

  /** In the map's order. */
  public <K, V> WireWriter writeMap(
      SequencedMap<K, V> map,
      BiConsumer<K, WireWriter> writeKey,
      BiConsumer<V, WireWriter> writeValue) {
    return writeList(
        map.entrySet(),
        (entry, out) -> {
          writeKey.accept(entry.getKey(), out);
          writeValue.accept(entry.getValue(), out);
        });
  }

  public WireWriter writeInts(List<Integer> values) {
    return writeList(values, (value, out) -> out.writeInt(value));
  }

  /**
   * Writes the least value, the largest step that divides each one's excess over it, and each one's
   * steps in the fewest bits. Not the count. Starts of minutes, say, then take a few bits each.
   */
  public WireWriter writePacked(long[] values) {
    return writePacked(values, 0, values.length);
  }

  /** At least so many numbers of any value, to work in until the next call. */
  long[] scratch(int length) {
    if (length > SCRATCH_NUMBERS_MAX) {
      return new long[length];
    }
    if (numbers.length < length) {
      numbers = new long[Math.clamp(2L * numbers.length, length, SCRATCH_NUMBERS_MAX)];
    }
    return numbers;
  }

  /** At least so many zeros, which the caller must leave as zeros. */
  char[] zeros(int length) {
    if (zeros.length < length) {
      zeros = new char[Math.max(length, 2 * zeros.length)];
    }
    return zeros;
  }

  /** Packs only the {@code count} values from one place on. */
  public WireWriter writePacked(long[] values, int from, int count) {
    return count == 0 ? this : writePacked(values, from, count, Packing.of(values, from, count));
  }

  /** The same for at least one value, of which the least and the greatest are known. */
  public WireWriter writePacked(long[] values, int from, int count, long least, long most) {
    return writePacked(values, from, count, Packing.of(values, from, count, least, most));
  }

  /** The same for at least one value, with a packing that fits them all. */
  WireWriter writePacked(long[] values, int from, int count, Packing packing) {
    int end = from + count;
    long least = packing.least();
    long step = packing.step();
    int width = packing.width();
    writeLong(least).writeByte(width);
    if (width == 0) {
      return this;
    }
    writeLong(step);
    makeRoom(Math.toIntExact((long) count * width / Byte.SIZE + 2 * Long.BYTES));
    int shift = Long.numberOfTrailingZeros(step);
    long inverse = packing.inverse();
    byte[] into = bytes;
    int at = size;
    int i = from;
    // Eight numbers end on a whole byte, so narrow ones need nothing from the round before.
    for (; width <= NARROW_BITS_MAX && i + Byte.SIZE <= end; i += Byte.SIZE, at += width) {
      // Multiplication distributes over the shifts and sums, so one division serves four.
      long first = joinFour(values, i, least, shift, width) * inverse;
      long second = joinFour(values, i + 4, least, shift, width) * inverse;
      // In two shifts, because one of 64 bits would be none.
      LONGS.set(into, at, first | second << (2 * width) << (2 * width));
      LONGS.set(into, at + Long.BYTES, second >>> (Long.SIZE - 4 * width));
    }
    long pending = 0;
    int pendingBits = 0;
    for (; i < end; i++) {
      long steps = ((values[i] - least) >>> shift) * inverse;
      pending |= steps << pendingBits;
      pendingBits += width;
      if (pendingBits >= Long.SIZE) {
        LONGS.set(into, at, pending);
        at += Long.BYTES;
        pendingBits -= Long.SIZE;
        pending = steps >>> 1 >>> (width - pendingBits - 1);
      }
    }
    LONGS.set(into, at, pending);
    size = at + Math.ceilDiv(pendingBits, Byte.SIZE);
    return this;
  }

  private static long joinFour(long[] values, int from, long least, int shift, int width) {
    long low = ((values[from] - least) >>> shift) + ((values[from + 1] - least) >>> shift << width);
    long high =
        ((values[from + 2] - least) >>> shift) + ((values[from + 3] - least) >>> shift << width);
    return low + (high << (2 * width));
  }

  private void makeRoom(int more) {
    if (more > bytes.length - size) {
      int needed = Math.addExact(size, more);
      // With room for a trailer, which would otherwise double what a long payload has just filled.
      bytes =
          Arrays.copyOf(bytes, Math.max(needed, Math.max(needed + needed / 8, bytes.length * 2)));
    }
  }
}
