package dev.dunlin.core;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link WireWriter} wrote. Bad bytes give a {@link MalformedException}. */
public final class WireReader {
  private static final int SHORT_TEXT_BYTES_MAX = 16;

  /**
   * Short ASCII strings seen lately, so that common values are not allocated again. Races are
   * harmless.
   */
  private static final @Nullable String[] RECENT = new String[4096];

  private final byte[] bytes;
  private final int end;
  private int at;

  public WireReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public WireReader(byte[] bytes, int from, int length) {
    this.bytes = bytes;
    at = from;
    end = from + length;
  }

  /** A reader of the same bytes, from the same place. */
  public WireReader fork() {
    return new WireReader(bytes, at, end - at);
  }

  public int remaining() {
    return end - at;
  }

  public byte readByte() {
    return bytes[take(1)];
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readInt() {
    long value = readLong();
    if (value != (int) value) {
      throw new MalformedException("a number is out of range");
    }
    return (int) value;
  }

  public long readLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (value >>> 1) ^ -(value & 1);
      }
    }
    throw new MalformedException("a number is too long");
  }

  /** Reads the count of some items that follow, each of at least one byte. */
  public int readCount() {
    int count = readInt();
    need(count);
    return count;
  }

  public byte[] readBytes() {
    return readRaw(readInt());
  }

  public byte[] readRaw(int length) {
    int from = take(length);
    return Arrays.copyOfRange(bytes, from, from + length);
  }

  public String readString() {
    int length = readInt();
    int from = take(length);
    if (length > SHORT_TEXT_BYTES_MAX) {
      return new String(bytes, from, length, StandardCharsets.UTF_8);
    }
    int hash = 0;
    for (int i = 0; i < length; i++) {
      hash = hash * 31 + bytes[from + i];
    }
    int slot = (hash ^ (hash >>> 12)) & (RECENT.length - 1);
    String text = RECENT[slot];
    if (text == null || !isAsciiAt(text, from, length)) {
      text = new String(bytes, from, length, StandardCharsets.UTF_8);
      RECENT[slot] = text;
    }
    return text;
  }

  public <E extends Enum<E>> E readEnum(Class<E> type) {
    String name = readString();
    try {
      return Enum.valueOf(type, name);
    } catch (IllegalArgumentException e) {
      throw new MalformedException("unknown " + type.getSimpleName() + " " + name);
    }
  }

  public <T> List<T> readList(Function<WireReader, T> readItem) {
    int count = readCount();
    List<T> items = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      items.add(readItem.apply(this));
    }
    return Collections.unmodifiableList(items);
  }

  public <K, V> SequencedMap<K, V> readMap(
      Function<WireReader, K> readKey, Function<WireReader, V> readValue) {
    SequencedMap<K, V> map = new LinkedHashMap<>();
    for (int left = readCount(); left > 0; left--) {
      map.put(readKey.apply(this), readValue.apply(this));
    }
    return map;
  }

  public List<Integer> readInts() {
    return readList(WireReader::readInt);
  }

  /** Reads packed values. Equal values take no bytes, so the caller must bound the count. */
  public long[] readPacked(int count) {
    return readPacked(count, null);
  }

  /** The same, but only those at some places if any are given. The others cost nothing. */
  public long[] readPacked(int count, int @Nullable [] places) {
    long[] values = new long[places == null ? count : places.length];
    if (count == 0) {
      return values;
    }
    long least = readLong();
    int width = readByte();
    if (width < 0 || (width > WireWriter.PACKED_BITS_MAX && width != Long.SIZE)) {
      throw new MalformedException("packed numbers have a width of " + width);
    }
    if (width == 0) {
      Arrays.fill(values, least);
      return values;
    }
    long step = readLong();
    long bit = (long) Byte.SIZE * take(Math.ceilDiv((long) count * width, Byte.SIZE));
    long mask = -1L >>> (Long.SIZE - width);
    if (places != null) {
      for (int i = 0; i < places.length; i++) {
        values[i] = least + (bitsAt(bit + (long) places[i] * width) & mask) * step;
      }
      return values;
    }
    // All but the last few can be read as whole words, with no look at where the array ends.
    int safe = Math.clamp(((long) Byte.SIZE * (bytes.length - Long.BYTES) - bit) / width, 0, count);
    for (int i = 0; i < safe; i++, bit += width) {
      long word = (long) WireWriter.LONGS.get(bytes, (int) (bit >>> 3));
      values[i] = least + ((word >>> (bit & 7)) & mask) * step;
    }
    for (int i = safe; i < count; i++, bit += width) {
      values[i] = least + (bitsAt(bit) & mask) * step;
    }
    return values;
  }

  private long bitsAt(long bit) {
    return wordAt((int) (bit >>> 3)) >>> (bit & 7);
  }

  /** Eight bytes, or as many as there are. */
  private long wordAt(int from) {
    if (from <= bytes.length - Long.BYTES) {
      return (long) WireWriter.LONGS.get(bytes, from);
    }
    return (long) WireWriter.LONGS.get(Arrays.copyOfRange(bytes, from, from + Long.BYTES), 0);
  }

  private boolean isAsciiAt(String text, int from, int length) {
    if (text.length() != length) {
      return false;
    }
    for (int i = 0; i < length; i++) {
      if (text.charAt(i) != bytes[from + i]) {
        return false;
      }
    }
    return true;
  }

  private int take(long length) {
    need(length);
    int from = at;
    at += (int) length;
    return from;
  }

  private void need(long length) {
    if (length < 0 || length > end - at) {
      throw new MalformedException("the data ends early");
    }
  }
}
