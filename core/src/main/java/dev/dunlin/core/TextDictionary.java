package dev.dunlin.core;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * Gives codes to the short texts that repeat, such as countries and states. All of a process's
 * columns share one dictionary, so they are copied, compared and hashed with no look at a string.
 * Codes never leave the process, and no result depends on which texts have one.
 *
 * <p>A dictionary only grows, and any thread may use it. One that is full is replaced after a
 * while, and lives on for as long as some column has its codes. See journal/text-as-codes.md.
 */
public final class TextDictionary {
  /** The code of a cell that has no value. */
  public static final int NO_VALUE = 0;

  /** What a look-up gives for a cell that has no code. */
  public static final int ABSENT = -1;

  /** All codes are below this power of two. */
  public static final int CAPACITY = 4096;

  /** A cell's binary form is kept in this many longs, with zeros after its end. */
  private static final int CELL_WORDS = 4;

  static final int CELL_BYTES_MAX = CELL_WORDS * Long.BYTES;

  /** Each column keeps its dictionary alive, so new ones must be rare. */
  private static final int REFUSALS_MAX = 1 << 16;

  /** Bounds what texts that were chosen to collide can cost. */
  private static final int PROBES_MAX = 8;

  private static final int SLOT_BITS = 14;
  private static final long SCATTER = 0x9E3779B97F4A7C15L;

  private static volatile TextDictionary current = new TextDictionary();

  // By code. An entry is written before its code is published in one of the two indexes.
  private final @Nullable String[] texts = new String[CAPACITY];
  private final int[] hashes = new int[CAPACITY];
  private final byte[] lengths = new byte[CAPACITY];
  private final byte[] cellLengths = new byte[CAPACITY];
  private final long[] cells = new long[CAPACITY * CELL_WORDS];

  private final AtomicIntegerArray byCell = new AtomicIntegerArray(1 << SLOT_BITS);
  private final Map<String, Integer> byText = new ConcurrentHashMap<>();
  private volatile int size = NO_VALUE + 1;
  private int refusals;

  TextDictionary() {
    // NULL is one byte of zero.
    cellLengths[NO_VALUE] = 1;
  }

  /** The one for new columns. */
  public static TextDictionary current() {
    return current;
  }

  /** All codes so far are below this. */
  public int size() {
    return size;
  }

  public @Nullable String text(int code) {
    return texts[code];
  }

  /** See {@link Hashing#word}. */
  public long word(int code) {
    return hashes[code];
  }

  /** In chars. */
  int length(int code) {
    return lengths[code];
  }

  /** A cell's code, or {@link #ABSENT}. */
  public int codeOf(@Nullable Object cell) {
    if (cell instanceof String text) {
      return text.length() < CELL_BYTES_MAX ? byText.getOrDefault(text, ABSENT) : ABSENT;
    }
    return cell == null ? NO_VALUE : ABSENT;
  }

  /** The code of the text cell of so many bytes that a reader is at, or {@link #ABSENT}. */
  int find(WireReader in, int cellBytes) {
    long first = in.peekWord(0, cellBytes);
    long second = in.peekWord(1, cellBytes);
    long third = in.peekWord(2, cellBytes);
    long fourth = in.peekWord(3, cellBytes);
    int slot = slotOf(first, second, third, fourth);
    for (int probe = 0; probe < PROBES_MAX; probe++) {
      int code = byCell.getAcquire(slot ^ probe);
      int at = code * CELL_WORDS;
      if (code == NO_VALUE) {
        return ABSENT;
      } else if (cells[at] == first
          && cells[at + 1] == second
          && cells[at + 2] == third
          && cells[at + 3] == fourth) {
        return code;
      }
    }
    return ABSENT;
  }

  /** Writes a cell as {@link BatchCodec#writeCell} does. */
  void write(int code, WireWriter out) {
    out.writeWords(cells, code * CELL_WORDS, cellLengths[code]);
  }

  /** The text's code, which may be new, or {@link #ABSENT} if there is no room for it. */
  synchronized int add(String text) {
    int known = codeOf(text);
    if (known != ABSENT) {
      return known;
    }
    if (size == CAPACITY) {
      if (++refusals == REFUSALS_MAX) {
        replaceCurrent();
      }
      return ABSENT;
    }
    byte[] cell = WireWriter.encode(out -> BatchCodec.writeCell(text, out));
    if (cell.length > CELL_BYTES_MAX) {
      return ABSENT;
    }
    int code = size;
    int at = code * CELL_WORDS;
    for (int word = 0; word < CELL_WORDS; word++) {
      cells[at + word] = new WireReader(cell).peekWord(word, cell.length);
    }
    texts[code] = text;
    hashes[code] = text.hashCode();
    lengths[code] = (byte) text.length();
    cellLengths[code] = (byte) cell.length;
    size = code + 1;
    byText.put(text, code);
    int slot = slotOf(cells[at], cells[at + 1], cells[at + 2], cells[at + 3]);
    for (int probe = 0; probe < PROBES_MAX; probe++) {
      if (byCell.compareAndSet(slot ^ probe, NO_VALUE, code)) {
        break;
      }
    }
    return code;
  }

  static void replaceCurrent() {
    current = new TextDictionary();
  }

  private static int slotOf(long first, long second, long third, long fourth) {
    long mixed = ((fourth * SCATTER + third) * SCATTER + second) * SCATTER + first;
    return (int) (((mixed ^ (mixed >>> Integer.SIZE)) * SCATTER) >>> (Long.SIZE - SLOT_BITS));
  }
}
