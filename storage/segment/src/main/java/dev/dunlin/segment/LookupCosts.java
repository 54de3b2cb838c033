package dev.dunlin.segment;

import com.carrotsearch.hppc.LongLongHashMap;
import com.carrotsearch.hppc.cursors.LongLongCursor;
import com.carrotsearch.hppc.procedures.LongLongProcedure;

/** What lookups in each store of a tree have lately cost, counted in blocks that were read. */
public final class LookupCosts {
  /** A few seconds of a core. Past this sum, all costs are halved. */
  private static final long TOTAL_MAX = 1 << 21;

  private LongLongHashMap byStore = new LongLongHashMap();
  private long total;

  LookupCosts() {}

  void add(long store, long cost) {
    if (cost == 0) {
      return;
    }
    byStore.addTo(store, cost);
    total += cost;
    if (total > TOTAL_MAX) {
      LongLongHashMap old = byStore;
      byStore = new LongLongHashMap();
      total = 0;
      for (LongLongCursor each : old) {
        if (each.value > 1) {
          byStore.put(each.key, each.value / 2);
          total += each.value / 2;
        }
      }
    }
  }

  /** Gives each store with its cost, in no order. */
  public void forEach(LongLongProcedure out) {
    byStore.forEach(out);
  }
}
