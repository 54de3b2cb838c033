package dev.dunlin.core;

import java.util.Arrays;

/** Numbers as {@link WireWriter#writePacked} wrote them. Any one can be read without the others. */
public final class PackedLongs {
  private static final byte[] NO_BYTES = {};

  private final byte[] bytes;
  private final long firstBit;
  private final long least;
  private final long step;
  private final int width;
  private final long mask;

  PackedLongs(byte[] bytes, int from, long least, long step, int width) {
    this.bytes = bytes;
    this.least = least;
    this.step = step;
    this.width = width;
    firstBit = (long) Byte.SIZE * from;
    mask = -1L >>> (Long.SIZE - width);
  }

  static PackedLongs constant(long value) {
    return new PackedLongs(NO_BYTES, 0, value, 0, 0);
  }

  boolean isAllZero() {
    return width == 0 && least == 0;
  }

  public long get(int place) {
    if (width == 0) {
      return least;
    }
    long bit = firstBit + (long) place * width;
    return least + ((wordAt(bytes, (int) (bit >>> 3)) >>> (bit & 7)) & mask) * step;
  }

  /** Copies those from one place up to another into an array, from {@code at} on. */
  public void copyTo(int from, int to, long[] into, int at) {
    int count = to - from;
    if (width == 0) {
      Arrays.fill(into, at, at + count, least);
      return;
    }
    long bit = firstBit + (long) from * width;
    // All but the last few can be read as whole words, with no look at where the array ends.
    int safe = Math.clamp(((long) Byte.SIZE * (bytes.length - Long.BYTES) - bit) / width, 0, count);
    int i = 0;
    for (; 4 * width <= WireWriter.PACKED_BITS_MAX && i + 4 <= safe; i += 4, bit += 4L * width) {
      long word = (long) WireWriter.LONGS.get(bytes, (int) (bit >>> 3)) >>> (bit & 7);
      into[at + i] = least + (word & mask) * step;
      into[at + i + 1] = least + (word >>> width & mask) * step;
      into[at + i + 2] = least + (word >>> (2 * width) & mask) * step;
      into[at + i + 3] = least + (word >>> (3 * width) & mask) * step;
    }
    for (; i < safe; i++, bit += width) {
      long word = (long) WireWriter.LONGS.get(bytes, (int) (bit >>> 3));
      into[at + i] = least + ((word >>> (bit & 7)) & mask) * step;
    }
    for (; i < count; i++) {
      into[at + i] = get(from + i);
    }
  }

  /** Eight bytes, or as many as there are. */
  static long wordAt(byte[] bytes, int from) {
    if (from <= bytes.length - Long.BYTES) {
      return (long) WireWriter.LONGS.get(bytes, from);
    }
    long word = 0;
    for (int at = bytes.length - 1; at >= from; at--) {
      word = word << Byte.SIZE | Byte.toUnsignedLong(bytes[at]);
    }
    return word;
  }
}
