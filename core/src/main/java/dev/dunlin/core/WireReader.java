package dev.dunlin.core;

import java.nio.ByteBuffer;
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

  /** Passes over some bytes, and gives a reader of those alone. */
  public WireReader readPart(int length) {
    return new WireReader(bytes, take(length), length);
  }

  public WireReader skip(int length) {
    take(length);
    return this;
  }

  public int remaining() {
    return end - at;
  }

  public byte readByte() {
    return bytes[take(1)];
  }

  /** The byte so far ahead, or -1 past the end. */
  int peekByte(int ahead) {
    return ahead < end - at ? bytes[at + ahead] : -1;
  }

  /** One of the little-endian longs that the next so many bytes make, with zeros after them. */
  long peekWord(int word, int length) {
    int count = length - word * Long.BYTES;
    if (count <= 0) {
      return 0;
    }
    long bits = PackedLongs.wordAt(bytes, at + word * Long.BYTES);
    return count >= Long.BYTES ? bits : bits & ~(-1L << (count * Byte.SIZE));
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

  /** As {@link #readBytes}, with no copy. Nobody may change them. */
  public ByteBuffer readBuffer() {
    int length = readInt();
    return ByteBuffer.wrap(bytes, take(length), length);
  }

  public byte[] readRaw(int length) {
    int from = take(length);
    return Arrays.copyOfRange(bytes, from, from + length);
  }

  /** For a text that is unlikely to come again, and so is not worth remembering. */
  String readRareString() {
    int length = readInt();
    return new String(bytes, take(length), length, StandardCharsets.UTF_8);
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
    long[] values = new long[count];
    viewPacked(count).copyTo(0, count, values, 0);
    return values;
  }

  /** Passes over packed values, and gives a way to read them where they lie. */
  public PackedLongs viewPacked(int count) {
    long least = count == 0 ? 0 : readLong();
    int width = count == 0 ? 0 : readByte();
    if (width < 0 || (width > WireWriter.PACKED_BITS_MAX && width != Long.SIZE)) {
      throw new MalformedException("packed numbers have a width of " + width);
    }
    long step = width == 0 ? 0 : readLong();
    return new PackedLongs(
        bytes, take(Math.ceilDiv((long) count * width, Byte.SIZE)), least, step, width);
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
