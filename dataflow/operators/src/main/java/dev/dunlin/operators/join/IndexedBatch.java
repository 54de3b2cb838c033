package dev.dunlin.operators.join;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import java.util.List;

/** A batch whose rows can be found by key. A row's id is its place in the batch. */
final class IndexedBatch implements Partners {
  private final Batch rows;
  private final List<Column> key;
  private final long[] hashes;

  /** Open addressing. A slot holds the id of a key's first row plus one, or 0. */
  private final int[] slots;

  private final int[] nexts;

  IndexedBatch(Batch rows, List<Integer> key) {
    this.rows = rows;
    this.key = rows.columns(key);
    hashes = Hashing.hash(this.key, rows.size());
    slots = new int[Integer.highestOneBit(Math.max(1, rows.size())) * 4];
    nexts = new int[rows.size()];
    for (int id = rows.size() - 1; id >= 0; id--) {
      int slot = slotOf(this.key, id, hashes[id]);
      nexts[id] = slots[slot] - 1;
      slots[slot] = id + 1;
    }
  }

  @Override
  public boolean isPause() {
    return rows.isEmpty();
  }

  @Override
  public int[] heads(List<Column> keys, int size) {
    long[] sought = Hashing.hash(keys, size);
    int[] heads = new int[size];
    for (int row = 0; row < size; row++) {
      heads[row] = slots[slotOf(keys, row, sought[row])] - 1;
    }
    return heads;
  }

  @Override
  public int next(int id) {
    return nexts[id];
  }

  @Override
  public long weight(int id) {
    return rows.weights()[id];
  }

  @Override
  public Column column(int[] ids, int cell) {
    return rows.column(cell).gather(ids, 0, ids.length);
  }

  @Override
  public Batch read(int[] ids) {
    return rows.gather(ids, 0, ids.length);
  }

  /** The slot that has a key, or else the empty one where it would go. */
  private int slotOf(List<Column> keys, int row, long hash) {
    int slot = (int) hash & (slots.length - 1);
    while (slots[slot] != 0 && !hasKey(slots[slot] - 1, keys, row, hash)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private boolean hasKey(int id, List<Column> keys, int row, long hash) {
    boolean same = hashes[id] == hash;
    for (int k = 0; same && k < keys.size(); k++) {
      same = key.get(k).sameCell(id, keys.get(k), row);
    }
    return same;
  }
}
