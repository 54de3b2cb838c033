package dev.dunlin.store;

import static dev.dunlin.store.RowStore.NONE;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A unique hash index on some cells of a {@link RowStore}. It uses the low half of a key's {@link
 * Hashing hash}, because the keys of one shard share the top bits.
 */
public final class RowIndex {
  private static final int WARM_ROWS = 128;

  /** Rows are read by column, so this many from all over a store must fit the processor's cache. */
  private static final int SCAN_ROWS = 1024;

  private final RowStore rows;
  private final int[] cells;
  private final HashSlots slots = new HashSlots();

  /** What warming has read. Keeping it stops the compiler from dropping those reads. */
  @SuppressWarnings("UnusedVariable")
  private long warmed;

  public RowIndex(RowStore rows, List<Integer> cells) {
    this.rows = rows;
    this.cells = cells.stream().mapToInt(Integer::intValue).toArray();
  }

  /** An index on the first {@code cellCount} cells. */
  public RowIndex(RowStore rows, int cellCount) {
    this(rows, IntStream.range(0, cellCount).boxed().toList());
  }

  public long bytes() {
    return slots.bytes();
  }

  /** The id of each key's row, or {@link RowStore#NONE}. */
  public int[] find(List<Column> key, int size) {
    int[] ids = new int[size];
    if (slots.size() == 0) {
      Arrays.fill(ids, NONE);
      return ids;
    }
    long[] hashes = Hashing.hash(key, size);
    Column[] columns = RowStore.array(key);
    for (int row = 0; row < size; row++) {
      warmAhead(hashes, row);
      ids[row] = find(columns, row, hashes[row]);
    }
    return ids;
  }

  /** The id of each key's row, which is stored if it is new. The key is the rows' first cells. */
  public int[] findOrAdd(List<Column> key, int size) {
    long[] hashes = Hashing.hash(key, size);
    Column[] columns = RowStore.array(key);
    int[] ids = new int[size];
    for (int row = 0; row < size; row++) {
      warmAhead(hashes, row);
      int id = find(columns, row, hashes[row]);
      if (id == NONE) {
        id = rows.add(columns, row);
        add(hashes[row], id);
      }
      ids[row] = id;
    }
    return ids;
  }

  /**
   * Gives the ids of the rows whose keys hash onto an arc. The index holds all the store's rows.
   */
  public void scan(Arc arc, Consumer<int[]> out) {
    if (arc.isWhole()) {
      rows.scan(out);
    } else {
      scanIndexed(arc, out);
    }
  }

  /** The same for the rows that the index holds. */
  void scanIndexed(Arc arc, Consumer<int[]> out) {
    int[] found = find(arc);
    for (int from = 0; from < found.length; from += SCAN_ROWS) {
      int[] ids = Arrays.copyOfRange(found, from, Math.min(found.length, from + SCAN_ROWS));
      rows.warm(ids, ids.length);
      out.accept(ids);
    }
  }

  /** The same all at once, for a short arc. */
  int[] idsOn(Arc arc) {
    int[] ids = find(arc);
    rows.warm(ids, ids.length);
    return ids;
  }

  private int[] find(Arc arc) {
    IntArrayList found = new IntArrayList();
    slots.forEachOn(arc, found::add);
    return found.toArray();
  }

  public int size() {
    return slots.size();
  }

  /** Takes a row out of the index and out of the store. */
  public void delete(int id) {
    remove(hash(id), id);
    rows.remove(id);
  }

  /**
   * To be called for each row in turn, before it is looked up. Every so often it reads the slots
   * and then the records of the rows ahead, in loops whose cache misses do not wait for each other.
   */
  public void warmAhead(long[] hashes, int row) {
    if (row % WARM_ROWS == 0 && slots.size() > WARM_ROWS) {
      warm(hashes, row, Math.min(hashes.length, row + WARM_ROWS));
    }
  }

  private void warm(long[] hashes, int from, int to) {
    long read = 0;
    for (int row = from; row < to; row++) {
      read += slots.touch((int) hashes[row]);
    }
    int[] ids = new int[to - from];
    int count = 0;
    for (int row = from; row < to; row++) {
      ids[count] = slots.first((int) hashes[row]);
      count += ids[count] == NONE ? 0 : 1;
    }
    rows.warm(ids, count);
    warmed += read;
  }

  public int find(Column[] key, int row, long hash) {
    int id = slots.first((int) hash);
    while (id != NONE && !hasKey(id, key, row)) {
      id = slots.next((int) hash, id);
    }
    return id;
  }

  public void add(long hash, int id) {
    slots.add((int) hash, id);
  }

  public void replace(long hash, int id, int otherId) {
    slots.replace((int) hash, id, otherId);
  }

  public void remove(long hash, int id) {
    slots.remove((int) hash, id);
  }

  /** The hash of a stored row's key. */
  public long hash(int id) {
    long hash = 0;
    for (int cell : cells) {
      hash = Hashing.combine(hash, rows.hashWord(id, cell));
    }
    return hash;
  }

  private boolean hasKey(int id, Column[] key, int row) {
    for (int k = 0; k < cells.length; k++) {
      if (!rows.sameCell(id, cells[k], key[k], row)) {
        return false;
      }
    }
    return true;
  }
}
