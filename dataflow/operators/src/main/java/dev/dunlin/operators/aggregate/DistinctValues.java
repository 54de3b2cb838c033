package dev.dunlin.operators.aggregate;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.operators.state.KeyCache;
import dev.dunlin.operators.state.KeyTable;
import dev.dunlin.operators.state.Stores;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Tells when a value is new in its group, and when its last copy goes. It caches the stored weights
 * of the values that were seen lately, and asks the store for the others one by one. So no group's
 * values are ever read as a whole.
 */
final class DistinctValues {
  private static final int WEIGHT = KeyCache.FIRST_NUMBER;

  final KeyCache cache;

  private final int part;

  /** Its key is a group's key and a value. */
  private final KeyTable table;

  DistinctValues(Bag bag, List<Type> keyTypes, int timeColumn) {
    part = bag.part();
    table = new KeyTable(Lists.concat(keyTypes, List.of(bag.type)), WEIGHT + 1, 0);
    cache = new KeyCache(table, timeColumn);
  }

  /**
   * Takes changes that are not stored yet. Returns +1 for each that brings a value, -1 for each
   * that takes one away, and otherwise 0.
   *
   * @param mayBeStored says of a change whether its group had any rows
   */
  long[] add(Batch changes, IntPredicate mayBeStored, Stores stores) {
    cache.begin(stores);
    int[] ids = table.findOrAdd(changes);
    IntArrayList asked = new IntArrayList();
    for (int row = 0; row < ids.length; row++) {
      if (cache.use(ids[row]) && cache.isMiss(ids[row]) && mayBeStored.test(row)) {
        asked.add(row);
      }
    }
    if (!asked.isEmpty()) {
      long[] stored =
          cache
              .forMisses(stores)
              .saved(part)
              .weights(changes.gather(asked.buffer, 0, asked.size()));
      for (int at = 0; at < stored.length; at++) {
        table.setNumber(ids[asked.get(at)], WEIGHT, stored[at]);
      }
    }
    long[] presence = new long[ids.length];
    for (int row = 0; row < ids.length; row++) {
      long change = changes.weights()[row];
      long after = table.addNumber(ids[row], WEIGHT, change);
      presence[row] = (after != 0 ? 1L : 0L) - (after != change ? 1L : 0L);
    }
    cache.dropEmptied(ids, id -> table.number(id, WEIGHT) != 0);
    cache.bound();
    return presence;
  }
}
