package dev.dunlin.expr.kernel;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import java.util.Arrays;
import java.util.List;

/** Looks each row's key up in a hash table of a list's keys. */
final class KeyAmong implements Kernel {
  private final Kernel[] key;
  private final Batch keys;

  /** A place in {@link #keys} plus one, or 0 if the slot is free. */
  private final int[] slots;

  KeyAmong(Kernel[] key, Batch keys) {
    this.key = key;
    this.keys = keys;
    slots = new int[Integer.highestOneBit(Math.max(keys.size(), 1)) * 4];
    long[] hashes = Hashing.hash(keys.columns(), keys.size());
    for (int row = 0; row < hashes.length; row++) {
      slots[slotOf(keys, row, hashes[row])] = row + 1;
    }
  }

  @Override
  public Column evaluate(Rows rows) {
    Batch asked = Batch.inserts(List.of(Kernels.evaluateAll(key, rows)), rows.count());
    long[] hashes = Hashing.hash(asked.columns(), asked.size());
    long[] truths = new long[hashes.length];
    Arrays.setAll(truths, row -> Integer.signum(slots[slotOf(asked, row, hashes[row])]));
    return new LongColumn(truths);
  }

  /** The slot that has a row's key, or the free one where it belongs. */
  private int slotOf(Batch rows, int row, long hash) {
    int mask = slots.length - 1;
    // The keys of a list may share their top bits, by their shard, or their lowest, by their arc.
    int slot = (int) (hash >>> 24) & mask;
    while (slots[slot] != 0 && !keys.sameRow(slots[slot] - 1, rows, row)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
