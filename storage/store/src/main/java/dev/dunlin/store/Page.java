package dev.dunlin.store;

import static dev.dunlin.core.Invariants.check;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Up to {@link #SLOTS} packed records of numeric fields. Each field takes as few bytes as its
 * largest value on this page has needed, and none while it has only been zero. A value that does
 * not fit repacks this page alone, so no write stalls for long.
 */
final class Page {
  static final int SLOT_BITS = 12;
  static final int SLOTS = 1 << SLOT_BITS;

  private static final VarHandle LONGS = view(long[].class);
  private static final VarHandle INTS = view(int[].class);
  private static final VarHandle SHORTS = view(short[].class);

  /** Where each field starts, and last the record's length. Pages share it, so it never changes. */
  private int[] starts;

  private int stride;
  private byte[] bytes;
  private long[] taken;
  private int capacity;
  private int size;

  /** No word of {@link #taken} before this one has a free slot. */
  private int firstOpenWord;

  Page(int[] starts, int capacity) {
    this.starts = starts;
    this.capacity = capacity;
    stride = starts[starts.length - 1];
    bytes = new byte[lengthFor(capacity, stride)];
    taken = new long[Math.ceilDiv(capacity, Long.SIZE)];
  }

  int[] layout() {
    return starts;
  }

  int size() {
    return size;
  }

  /** Free slots are left out, since later records take them. */
  long bytes() {
    return 80L + lengthFor(size, stride) + (long) Long.BYTES * taken.length;
  }

  /** Takes the lowest free slot, whose fields are all zero. */
  int take() {
    if (size == capacity) {
      capacity *= 2;
      bytes = Arrays.copyOf(bytes, lengthFor(capacity, stride));
      taken = Arrays.copyOf(taken, Math.ceilDiv(capacity, Long.SIZE));
    }
    while (taken[firstOpenWord] == -1) {
      firstOpenWord++;
    }
    int bit = Long.numberOfTrailingZeros(~taken[firstOpenWord]);
    taken[firstOpenWord] |= 1L << bit;
    size++;
    return firstOpenWord * Long.SIZE + bit;
  }

  void free(int slot) {
    int word = slot / Long.SIZE;
    check((taken[word] & (1L << slot)) != 0, "a record was freed twice");
    taken[word] &= ~(1L << slot);
    firstOpenWord = Math.min(firstOpenWord, word);
    size--;
    Arrays.fill(bytes, slot * stride, (slot + 1) * stride, (byte) 0);
  }

  /** The slots in use, ascending, each added to {@code base}. */
  int[] slots(int base) {
    int[] slots = new int[size];
    int count = 0;
    for (int word = 0; word < taken.length; word++) {
      for (long rest = taken[word]; rest != 0; rest &= rest - 1) {
        slots[count++] = base + word * Long.SIZE + Long.numberOfTrailingZeros(rest);
      }
    }
    return slots;
  }

  /** Reads both ends of a record, which brings it into the processor's cache. */
  int touch(int slot) {
    return bytes[slot * stride] + bytes[(slot + 1) * stride];
  }

  long get(int slot, int field) {
    int start = starts[field];
    int width = starts[field + 1] - start;
    if (width == 0) {
      return 0;
    }
    int unused = Long.SIZE - Byte.SIZE * width;
    return (long) LONGS.get(bytes, slot * stride + start) << unused >> unused;
  }

  void set(int slot, int field, long value) {
    int start = starts[field];
    int width = starts[field + 1] - start;
    int needed = widthOf(value);
    if (needed > width) {
      widen(field, needed);
      width = needed;
    }
    write(bytes, slot * stride + start, width, value);
  }

  void insertField(int field) {
    int[] more = Arrays.copyOf(starts, starts.length + 1);
    System.arraycopy(starts, field, more, field + 1, starts.length - field);
    starts = more;
  }

  private void widen(int field, int width) {
    int start = starts[field];
    int end = starts[field + 1];
    int growth = width - (end - start);
    int widerStride = stride + growth;
    byte[] wider = new byte[lengthFor(capacity, widerStride)];
    for (int slot : slots(0)) {
      int from = slot * stride;
      int to = slot * widerStride;
      System.arraycopy(bytes, from, wider, to, start);
      write(wider, to + start, width, get(slot, field));
      System.arraycopy(bytes, from + end, wider, to + end + growth, stride - end);
    }
    starts = starts.clone();
    for (int later = field + 1; later < starts.length; later++) {
      starts[later] += growth;
    }
    bytes = wider;
    stride = widerStride;
  }

  /** Two overlapping stores cover any width, and need not read what lies beside the field. */
  private static void write(byte[] bytes, int at, int width, long value) {
    if (width >= Integer.BYTES) {
      int rest = width - Integer.BYTES;
      INTS.set(bytes, at, (int) value);
      INTS.set(bytes, at + rest, (int) (value >> (Byte.SIZE * rest)));
    } else if (width >= Short.BYTES) {
      int rest = width - Short.BYTES;
      SHORTS.set(bytes, at, (short) value);
      SHORTS.set(bytes, at + rest, (short) (value >> (Byte.SIZE * rest)));
    } else if (width == 1) {
      bytes[at] = (byte) value;
    }
  }

  private static int widthOf(long value) {
    int bits = Long.SIZE + 1 - Long.numberOfLeadingZeros(value ^ (value >> 63));
    return value == 0 ? 0 : (bits + 7) >> 3;
  }

  /** The padding lets any field be read as a whole long. */
  private static int lengthFor(int capacity, int stride) {
    return capacity * stride + Long.BYTES;
  }

  private static VarHandle view(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.LITTLE_ENDIAN);
  }
}
