package dev.dunlin.core;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of an object column: its distinct cells, or <em>entries</em>, in the order of
 * their first rows, and then each row's entry as packed numbers.
 */
final class ObjectCodec {
  private static final int FIRST_ENTRIES = 64;
  private static final int SLOTS_MAX = 2048;

  /** A column's texts enter the {@link TextDictionary} if it has so many rows for each entry. */
  private static final int REPEATS_MIN = 4;

  /** With more entries than this, a few columns would fill the dictionary. */
  private static final int CODED_ENTRIES_MAX = 512;

  /** A short text's cell has its tag and its length, in one byte each, and then the text. */
  private static final int TEXT_HEADER_BYTES = 2;

  private ObjectCodec() {}

  static void write(ObjectColumn column, WireWriter out) {
    TextDictionary dictionary = column.dictionary();
    if (dictionary == null) {
      writeObjects(column.values(), out);
    } else {
      writeCodes(column.codes(), dictionary, out);
    }
  }

  static ObjectColumn read(WireReader in, int size, byte @Nullable [] marks) {
    int count = in.readCount();
    TextDictionary dictionary = TextDictionary.current();
    char[] entryCodes = tryReadCodes(in, count, size, dictionary);
    if (entryCodes != null) {
      PackedLongs entries = in.viewPacked(size);
      char[] codes = new char[size];
      for (int row = 0; row < size; row++) {
        codes[row] = entryCodes[checked(entries.get(row), count)];
      }
      return new ObjectColumn(codes, dictionary, marks);
    }
    @Nullable Object[] cells = new Object[count];
    boolean areRare = count > FIRST_ENTRIES && 2L * count > size;
    for (int entry = 0; entry < count; entry++) {
      cells[entry] =
          (areRare && in.peekByte(0) == BatchCodec.TEXT)
              ? in.skip(1).readRareString()
              : BatchCodec.readCell(in);
    }
    PackedLongs entries = in.viewPacked(size);
    @Nullable Object[] values = new Object[size];
    for (int row = 0; row < size; row++) {
      values[row] = cells[checked(entries.get(row), count)];
    }
    return new ObjectColumn(values, marks);
  }

  private static int checked(long entry, int count) {
    if (entry < 0 || entry >= count) {
      throw new MalformedException("a cell is outside its dictionary");
    }
    return (int) entry;
  }

  /** Reads the entries as codes. If one has no code, it gives null, and has read nothing. */
  private static char @Nullable [] tryReadCodes(
      WireReader in, int count, int size, TextDictionary dictionary) {
    if (count == 0 || count > CODED_ENTRIES_MAX || in.peekByte(0) > BatchCodec.TEXT) {
      return null;
    }
    WireReader ahead = in.fork();
    char[] codes = new char[count];
    for (int entry = 0; entry < count; entry++) {
      int code = readCode(ahead, dictionary, size >= REPEATS_MIN * count);
      if (code == TextDictionary.ABSENT) {
        return null;
      }
      codes[entry] = (char) code;
    }
    in.skip(in.remaining() - ahead.remaining());
    return codes;
  }

  private static int readCode(WireReader in, TextDictionary dictionary, boolean mayAdd) {
    int tag = in.peekByte(0);
    if (tag == BatchCodec.NULL) {
      in.skip(1);
      return TextDictionary.NO_VALUE;
    }
    // As a zigzag varint, a length below 64 is one byte of twice that.
    int doubledLength = in.peekByte(1);
    int cellBytes = TEXT_HEADER_BYTES + doubledLength / 2;
    if (tag != BatchCodec.TEXT
        || doubledLength < 0
        || doubledLength % 2 != 0
        || cellBytes > Math.min(TextDictionary.CELL_BYTES_MAX, in.remaining())) {
      return TextDictionary.ABSENT;
    }
    int code = dictionary.find(in, cellBytes);
    if (code == TextDictionary.ABSENT && mayAdd) {
      return dictionary.add(in.skip(1).readString());
    }
    in.skip(cellBytes);
    return code;
  }

  private static void writeCodes(char[] codes, TextDictionary dictionary, WireWriter out) {
    int size = codes.length;
    int codeCount = dictionary.size();
    // The rows' entries, and after them the code of each entry.
    long[] numbers = out.scratch(size + Math.min(size, codeCount));
    // One more than each code's entry.
    char[] entryOfCode = out.zeros(codeCount);
    int count = 0;
    for (int row = 0; row < size; row++) {
      char code = codes[row];
      if (entryOfCode[code] == 0) {
        numbers[size + count] = code;
        entryOfCode[code] = (char) ++count;
      }
      numbers[row] = entryOfCode[code] - 1L;
    }
    out.writeInt(count);
    for (int entry = 0; entry < count; entry++) {
      int code = (int) numbers[size + entry];
      entryOfCode[code] = 0;
      dictionary.write(code, out);
    }
    out.writePacked(numbers, 0, size);
  }

  /**
   * A small hash table finds repeats. It starts over when a quarter full, which only costs some
   * cells a second entry.
   */
  private static void writeObjects(@Nullable Object[] values, WireWriter out) {
    int size = values.length;
    int slotCount = Math.min(SLOTS_MAX / 8, Integer.highestOneBit(size | 1)) * 8;
    // The rows' entries, and after them the table. A slot has a hash, and one more than an entry.
    long[] numbers = out.scratch(size + slotCount);
    Arrays.fill(numbers, size, size + slotCount, 0);
    @Nullable Object[] entries = new Object[Math.min(size, FIRST_ENTRIES)];
    int count = 0;
    // The slots of the entries before this one count as empty.
    int firstKept = 0;
    for (int row = 0; row < size; row++) {
      Object cell = values[row];
      int hash = hash(cell) * 0x9E3779B9;
      int slot = (hash >>> 16) & (slotCount - 1);
      long found = numbers[size + slot];
      while ((int) found > firstKept
          && !((found >> Integer.SIZE) == hash && isSame(entries[(int) found - 1], cell))) {
        slot = (slot + 1) & (slotCount - 1);
        found = numbers[size + slot];
      }
      if ((int) found <= firstKept) {
        if (count == entries.length) {
          entries = Arrays.copyOf(entries, size);
        }
        firstKept = count - firstKept == slotCount / 4 ? count : firstKept;
        entries[count++] = cell;
        found = ((long) hash << Integer.SIZE) | count;
        numbers[size + slot] = found;
      }
      numbers[row] = (int) found - 1L;
    }
    out.writeInt(count);
    for (int entry = 0; entry < count; entry++) {
      BatchCodec.writeCell(entries[entry], out);
    }
    out.writePacked(numbers, 0, size);
  }

  /** Direct calls: the one in Objects is shared by all callers, so it is never inlined. */
  private static int hash(@Nullable Object cell) {
    if (cell instanceof String text) {
      return text.hashCode();
    }
    return cell instanceof BigDecimal number ? number.hashCode() : Objects.hashCode(cell);
  }

  @SuppressWarnings("ReferenceEquality") // Repeats are mostly one object.
  private static boolean isSame(@Nullable Object entry, @Nullable Object cell) {
    return entry == cell || (cell != null && cell.equals(entry));
  }
}
