package dev.dunlin.operators.state;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A flat hash table. Each key has a row of numbers, which start at zero, and of objects, which
 * start as null. Rows lie end to end in a few arrays, so an update touches a slot and a row, and
 * makes no garbage. Ids count up from 0, and change only in {@link #retain}.
 */
public final class KeyTable {
  /**
   * Numbers from this one on are <em>rare</em>: they are zero in nearly every row, like the count
   * of a group's errors. They lie apart, and take no memory until one of them is set.
   */
  public static final int FIRST_RARE = 1 << 20;

  static final int ABSENT = -1;

  private static final long SCATTER = 0x9E3779B97F4A7C15L;
  private static final int CAPACITY_MIN = 4;
  private static final int OBJECT_BYTES = 48;
  private static final int PAGE_BITS = 10;
  private static final int PAGE_ROWS = 1 << PAGE_BITS;
  private static final int WARM_ROWS = 64;
  private static final int IN_WORD = -1;

  /** An object whose size varies. Its holder reports each change to {@link #noteBytes}. */
  public interface Sized {
    long bytes();
  }

  private final int keyCount;
  private final int stride;
  private final int objectStride;
  private final int keyObjectCount;
  private final int rareStride;

  /** For each key column its place among a row's objects, or {@link #IN_WORD}. */
  private final int[] keyObjects;

  /**
   * Rows: a key, in which a hash stands for each object, and then numbers. Growing copies one page.
   */
  private long[][] pages = {};

  private @Nullable Object[] objects = {};

  private long @Nullable [] rare;

  /** Those of the keys' cells. Null until one is NULL or an error. */
  private byte @Nullable [] marks;

  /**
   * Linear probing. A slot is 0, or has an id plus one in the bits that choose a slot, and the rest
   * of its key's hash above. So a search seldom reads the row of another key.
   */
  private int[] slots = new int[2];

  private int size;

  /** The rows from {@link #size} up to here are copies. */
  private int end;

  private int capacity;

  /** The rows that the objects, marks and rare numbers have room for. */
  private int sideCapacity;

  private long objectBytes;

  /** What warming has read. Keeping it stops the compiler from dropping those reads. */
  @SuppressWarnings("UnusedVariable")
  private long warmed;

  public KeyTable(List<Type> keyTypes, int numberCount, int objectCount) {
    this(keyTypes, numberCount, 0, objectCount);
  }

  public KeyTable(List<Type> keyTypes, int numberCount, int rareCount, int objectCount) {
    rareStride = rareCount;
    keyCount = keyTypes.size();
    keyObjects = new int[keyCount];
    int found = 0;
    for (int cell = 0; cell < keyCount; cell++) {
      keyObjects[cell] = keyTypes.get(cell).heldAsLong() ? IN_WORD : found++;
    }
    keyObjectCount = found;
    stride = keyCount + numberCount;
    objectStride = keyObjectCount + objectCount;
  }

  public int size() {
    return size;
  }

  public long bytes() {
    return (long) Long.BYTES * stride * capacity
        + (long) Integer.BYTES * (slots.length + objects.length)
        + (rare == null ? 0 : (long) Long.BYTES * rare.length)
        + objectBytes;
  }

  public void noteBytes(long more) {
    objectBytes += more;
  }

  /** The id of each row's key, which is in its first columns. A new key gets the next id. */
  public int[] findOrAdd(Batch rows) {
    return search(rows, true);
  }

  /** The same, with {@link #ABSENT} for a key that it lacks. */
  int[] find(Batch rows) {
    return search(rows, false);
  }

  private int[] search(Batch rows, boolean adds) {

    long[][] keyWords = new long[keyCount][];
    boolean isPlain = keyObjectCount == 0;
    for (int cell = 0; cell < keyCount; cell++) {
      Column column = rows.column(cell);
      keyWords[cell] = column instanceof LongColumn longs ? longs.values() : wordsOf(column);
      if (column.marks() != null && marks == null) {
        marks = new byte[sideCapacity * keyCount];
      }
    }
    isPlain &= marks == null;
    int[] ids = new int[rows.size()];
    for (int row = 0; row < ids.length; row++) {
      if (row % WARM_ROWS == 0) {
        warm(keyWords, ids, row, Math.min(ids.length, row + WARM_ROWS));
      }
      int hash = ids[row];
      int slot = candidate(hash, hash);
      while (slots[slot] != 0
          && !(hasWords(idIn(slot), keyWords, row)
              && (isPlain || hasCells(idIn(slot), rows, row)))) {
        slot = candidate(hash, slot + 1);
      }
      if (slots[slot] != 0) {
        ids[row] = idIn(slot);
      } else {
        ids[row] = adds ? add(slot, hash, keyWords, rows, row) : ABSENT;
      }
    }
    return ids;
  }

  public long number(int id, int number) {
    if (number < FIRST_RARE) {
      return page(id)[start(id) + keyCount + number];
    }
    return rare == null ? 0 : rare[id * rareStride + number - FIRST_RARE];
  }

  public void setNumber(int id, int number, long value) {
    if (number < FIRST_RARE) {
      page(id)[start(id) + keyCount + number] = value;
    } else if (rare != null || value != 0) {
      rare = rare == null ? new long[Math.multiplyExact(sideCapacity, rareStride)] : rare;
      rare[id * rareStride + number - FIRST_RARE] = value;
    }
  }

  /** For a number that is not rare. Returns what it becomes. */
  public long addNumber(int id, int number, long change) {
    return page(id)[start(id) + keyCount + number] += change;
  }

  /** For a number that is not rare. */
  public long[] numbers(int[] ids, int number) {
    return wordsAt(ids, keyCount + number);
  }

  /** False if all rare numbers are zero. */
  public boolean hasRareNumbers() {
    return rare != null;
  }

  public @Nullable Object object(int id, int place) {
    return objects[id * objectStride + keyObjectCount + place];
  }

  public void setObject(int id, int place, @Nullable Object object) {
    objectBytes += bytesOf(object) - bytesOf(object(id, place));
    objects[id * objectStride + keyObjectCount + place] = object;
  }

  /** One cell of a key that is held as a long, or {@code ifMarked}. */
  long keyCell(int id, int cell, long ifMarked) {
    return marks != null && marks[id * keyCount + cell] != Marks.VALUE
        ? ifMarked
        : page(id)[start(id) + cell];
  }

  /** These rows' keys, in a list that the caller may add to. */
  public List<Column> keys(int[] ids) {
    List<Column> columns = new ArrayList<>();
    for (int cell = 0; cell < keyCount; cell++) {
      columns.add(
          keyObjects[cell] == IN_WORD
              ? new LongColumn(wordsAt(ids, cell), marksAt(ids, cell))
              : new ObjectColumn(objectsAt(ids, keyObjects[cell]), marksAt(ids, cell)));
    }
    return columns;
  }

  /** Keeps a row as it is now, under another id, until {@link #dropCopies}. */
  public int copy(int id) {
    makeRoom();
    move(id, end);
    return end++;
  }

  public void dropCopies() {
    cutTo(size);
  }

  /** Removes the rows that fail a test. The others get new ids. */
  void retain(IntPredicate test) {
    int kept = 0;
    for (int id = 0; id < size; id++) {
      if (test.test(id) && kept++ < id) {
        move(id, kept - 1);
      }
    }
    if (kept == size) {
      return;
    }
    cutTo(kept);
    if (2L * kept <= capacity) {
      resize(kept);
    }
    objectBytes = 0;
    for (int at = 0; at < kept * objectStride; at++) {
      objectBytes += bytesOf(objects[at]);
    }
    index();
  }

  /**
   * Hashes some keys into {@code hashes}, and reads their slots and then their rows. Those reads do
   * not wait for each other, so their misses in the processor's cache overlap.
   */
  private void warm(long[][] keyWords, int[] hashes, int from, int to) {
    for (long[] column : keyWords) {
      for (int row = from; row < to; row++) {
        hashes[row] = mix(hashes[row], column[row]);
      }
    }
    if (size > 0) {
      warmSlots(hashes, from, to);
      // A mispredicted search would hold up the reads after it, so those have a loop of their own.
      int[] found = new int[to - from];
      for (int row = from; row < to; row++) {
        found[row - from] = Math.max(0, idIn(candidate(hashes[row], hashes[row])));
      }
      long read = 0;
      for (int id : found) {
        read += page(id)[start(id)] + page(id)[start(id) + stride - 1];
      }
      warmed += read;
    }
  }

  private int add(int slot, int hash, long[][] keyWords, Batch rows, int row) {
    check(end == size, "a key was added to a table that holds copies");
    makeRoom();
    int id = size++;
    end = size;
    for (int cell = 0; cell < keyCount; cell++) {
      page(id)[start(id) + cell] = keyWords[cell][row];
      if (marks != null) {
        marks[id * keyCount + cell] = rows.column(cell).mark(row);
      }
      if (keyObjects[cell] != IN_WORD) {
        Object object = rows.column(cell).cell(row);
        objects[id * objectStride + keyObjects[cell]] = object;
        objectBytes += bytesOf(object);
      }
    }
    slots[slot] = (hash & -slots.length) | (id + 1);
    if (2 * size >= slots.length) {
      index();
    }
    return id;
  }

  private boolean hasWords(int id, long[][] keyWords, int row) {
    for (int cell = 0; cell < keyWords.length; cell++) {
      if (page(id)[start(id) + cell] != keyWords[cell][row]) {
        return false;
      }
    }
    return true;
  }

  /** Compares what the words do not tell. */
  private boolean hasCells(int id, Batch rows, int row) {
    for (int cell = 0; cell < keyCount; cell++) {
      Column column = rows.column(cell);
      if ((marks != null && marks[id * keyCount + cell] != column.mark(row))
          || (keyObjects[cell] != IN_WORD
              && !Objects.equals(
                  objects[id * objectStride + keyObjects[cell]], column.cell(row)))) {
        return false;
      }
    }
    return true;
  }

  private void index() {
    slots = new int[4 * Integer.highestOneBit(Math.max(1, size))];
    int[] hashes = new int[Math.min(size, WARM_ROWS)];
    for (int from = 0; from < size; from += WARM_ROWS) {
      int count = Math.min(WARM_ROWS, size - from);
      for (int at = 0; at < count; at++) {
        hashes[at] = hashOf(from + at);
      }
      warmSlots(hashes, 0, count);
      for (int at = 0; at < count; at++) {
        int slot = hashes[at] & (slots.length - 1);
        while (slots[slot] != 0) {
          slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = (hashes[at] & -slots.length) | (from + at + 1);
      }
    }
  }

  private int hashOf(int id) {
    int hash = 0;
    for (int cell = 0; cell < keyCount; cell++) {
      hash = mix(hash, page(id)[start(id) + cell]);
    }
    return hash;
  }

  private void warmSlots(int[] hashes, int from, int to) {
    long read = 0;
    for (int row = from; row < to; row++) {
      read += slots[hashes[row] & (slots.length - 1)];
    }
    warmed += read;
  }

  private static int mix(int hash, long word) {
    long product = (hash * SCATTER + word) * SCATTER;
    return (int) (((product ^ (product >>> Integer.SIZE)) * SCATTER) >>> Integer.SIZE);
  }

  /** The first slot from some place on that is empty, or that may have a key with this hash. */
  private int candidate(int hash, int from) {
    int mask = slots.length - 1;
    int slot = from & mask;
    while (slots[slot] != 0 && ((slots[slot] ^ hash) & ~mask) != 0) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private int idIn(int slot) {
    return (slots[slot] & (slots.length - 1)) - 1;
  }

  private long[] page(int id) {
    return pages[id >>> PAGE_BITS];
  }

  private int start(int id) {
    return (id & (PAGE_ROWS - 1)) * stride;
  }

  private void makeRoom() {
    if (end == capacity) {
      resize(capacity < PAGE_ROWS ? Math.max(CAPACITY_MIN, 2 * capacity) : capacity + PAGE_ROWS);
    }
  }

  /** Only a first page that is alone may be short. */
  private void resize(int rowCount) {
    int pageCount = Math.ceilDiv(rowCount, PAGE_ROWS);
    int pageRows = Math.min(rowCount, PAGE_ROWS);
    int oldCount = pages.length;
    capacity = pageCount * pageRows;
    pages = Arrays.copyOf(pages, pageCount);
    if (oldCount > 0 && pageCount > 0 && pages[0].length != pageRows * stride) {
      pages[0] = Arrays.copyOf(pages[0], pageRows * stride);
    }
    for (int page = oldCount; page < pageCount; page++) {
      pages[page] = new long[pageRows * stride];
    }
    if (capacity > sideCapacity || capacity < sideCapacity / 2) {
      sideCapacity = capacity + capacity / 2;
      objects = Arrays.copyOf(objects, Math.multiplyExact(sideCapacity, objectStride));
      marks = marks == null ? null : Arrays.copyOf(marks, sideCapacity * keyCount);
      rare =
          rare == null ? null : Arrays.copyOf(rare, Math.multiplyExact(sideCapacity, rareStride));
    }
  }

  private void move(int from, int to) {
    System.arraycopy(page(from), start(from), page(to), start(to), stride);
    if (rare != null) {
      System.arraycopy(rare, from * rareStride, rare, to * rareStride, rareStride);
    }
    if (objectStride > 0) {
      System.arraycopy(objects, from * objectStride, objects, to * objectStride, objectStride);
    }
    if (marks != null) {
      System.arraycopy(marks, from * keyCount, marks, to * keyCount, keyCount);
    }
  }

  private void cutTo(int rowCount) {
    for (int id = rowCount; id < end; id++) {
      Arrays.fill(page(id), start(id), start(id) + stride, 0);
    }
    Arrays.fill(objects, rowCount * objectStride, end * objectStride, null);
    if (marks != null) {
      Arrays.fill(marks, rowCount * keyCount, end * keyCount, Marks.VALUE);
    }
    if (rare != null) {
      Arrays.fill(rare, rowCount * rareStride, end * rareStride, 0);
    }
    size = rowCount;
    end = rowCount;
  }

  private long[] wordsAt(int[] ids, int offset) {
    long[] found = new long[ids.length];
    for (int row = 0; row < ids.length; row++) {
      found[row] = page(ids[row])[start(ids[row]) + offset];
    }
    return found;
  }

  private @Nullable Object[] objectsAt(int[] ids, int offset) {
    @Nullable Object[] found = new Object[ids.length];
    for (int row = 0; row < ids.length; row++) {
      found[row] = objects[ids[row] * objectStride + offset];
    }
    return found;
  }

  private byte @Nullable [] marksAt(int[] ids, int cell) {
    byte[] found = null;
    for (int row = 0; marks != null && row < ids.length; row++) {
      byte mark = marks[ids[row] * keyCount + cell];
      if (mark != Marks.VALUE) {
        found = found == null ? new byte[ids.length] : found;
        found[row] = mark;
      }
    }
    return found;
  }

  private static long[] wordsOf(Column objects) {
    long[] hashes = new long[objects.size()];
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] = ((ObjectColumn) objects).word(row);
    }
    return hashes;
  }

  /** About how much memory a boxed cell or a {@link Sized} object takes. */
  public static long bytesOf(@Nullable Object object) {
    if (object instanceof String text) {
      return OBJECT_BYTES + (long) text.length();
    }
    return object == null ? 0 : object instanceof Sized sized ? sized.bytes() : OBJECT_BYTES;
  }
}
