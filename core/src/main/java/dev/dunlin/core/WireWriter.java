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

  private static final int SCRATCH_BYTES_MAX = 2 << 20;

  /** Those that are not lent. There are as many as were ever in use at once. */
  private static final Deque<WireWriter> SCRATCH = new ConcurrentLinkedDeque<>();

  /** A packed number of more bits than this could span nine bytes, so it takes all 64. */
  static final int PACKED_BITS_MAX = 56;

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
    makeRoom(10);
    long rest = (value << 1) ^ (value >> 63);
    while ((rest & ~0x7FL) != 0) {
      bytes[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    bytes[size++] = (byte) rest;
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
    if (count == 0) {
      return this;
    }
    int end = from + count;
    long least = values[from];
    long most = least;
    for (int i = from; i < end; i++) {
      least = Math.min(least, values[i]);
      most = Math.max(most, values[i]);
    }
    writeLong(least);
    if (least == most) {
      return writeByte(0);
    }
    long step = most - least > 0 ? commonStep(values, from, end, least, most - least) : 1;
    int width = Long.SIZE - Long.numberOfLeadingZeros((most - least) / step);
    width = width > PACKED_BITS_MAX ? Long.SIZE : width;
    writeByte(width).writeLong(step);
    makeRoom(Math.toIntExact((long) count * width / Byte.SIZE + 2 * Long.BYTES));
    int shift = Long.numberOfTrailingZeros(step);
    long inverse = step == 1 ? 1 : inverseOf(step >>> shift);
    byte[] into = bytes;
    int at = size;
    long pending = 0;
    int pendingBits = 0;
    for (int i = from; i < end; i++) {
      long steps = ((values[i] - least) >>> shift) * inverse;
      pending |= steps << pendingBits;
      pendingBits += width;
      if (pendingBits >= Long.SIZE) {
        LONGS.set(into, at, pending);
        at += Long.BYTES;
        pendingBits -= Long.SIZE;
        // In two shifts, because one of 64 bits would be none.
        pending = steps >>> 1 >>> (width - pendingBits - 1);
      }
    }
    LONGS.set(into, at, pending);
    size = at + Math.ceilDiv(pendingBits, Byte.SIZE);
    return this;
  }

  /** The greatest common divisor of the excesses, of which {@code range} is the largest. */
  private static long commonStep(long[] values, int from, int end, long least, long range) {
    long step = range;
    for (int i = from; i < end && step > 1; ) {
      long rest = (values[i] - least) % step;
      if (rest == 0) {
        i = skipMultiples(values, i + 1, end, least, step);
      }
      while (rest != 0) {
        long next = step % rest;
        step = rest;
        rest = next;
      }
    }
    return step;
  }

  /**
   * The first value from {@code from} on whose excess is no multiple of the step. It needs no
   * division for each.
   */
  private static int skipMultiples(long[] values, int from, int end, long least, long step) {
    int shift = Long.numberOfTrailingZeros(step);
    long inverse = inverseOf(step >>> shift);
    long quotientMax = Long.MAX_VALUE / step;
    for (int i = from; i < end; i++) {
      long quotient = Long.rotateRight((values[i] - least) * inverse, shift);
      if (quotient < 0 || quotient > quotientMax) {
        return i;
      }
    }
    return end;
  }

  /**
   * What multiplies an odd number to 1, modulo 2^64. It divides that number's multiples exactly.
   */
  private static long inverseOf(long odd) {
    long inverse = odd;
    // Three bits are right at first, and each of Newton's steps doubles them.
    for (int bits = 3; bits < Long.SIZE; bits *= 2) {
      inverse *= 2 - odd * inverse;
    }
    return inverse;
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
