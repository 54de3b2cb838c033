package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Bounds what a join that multiplies, or a series, may do on one shard in one epoch: the pairs that
 * it tries, which are counted beforehand, and the cells that it sends. Both bounds grow with the
 * join's rows, so one row with millions of partners passes. What the join sends is held here until
 * it has finished, and is dropped if the fuse blows.
 */
final class Fuse {
  static final long PAIRS_MAX = 8_000_000;
  static final long CELLS_MAX = 4_000_000;

  /** Replacing a row tries each of its partners twice, and an outer join also pads them. */
  static final int PAIRS_PER_ROW = 4;

  private final boolean hasTooManyPairs;
  private final Map<Integer, Outbox> held = new TreeMap<>();
  private long cellsLeft;

  /** The join has the epoch's input, and has not begun. */
  Fuse(Multiplier join, Node node) {

    long linearPairs = PAIRS_PER_ROW * join.rowCount();
    hasTooManyPairs = join.pairsAhead() > PAIRS_MAX + linearPairs;
    long width = node.allFeeds().stream().mapToLong(feed -> feed.columns().size() + 1).sum();
    cellsLeft = CELLS_MAX + linearPairs * width;
  }

  void hold(Inlet inlet, Batch rows) {
    cellsLeft -= (rows.width() + 1L) * rows.size();
    if (cellsLeft >= 0) {
      held.computeIfAbsent(inlet.stage(), _ -> new Outbox()).add(inlet, rows);
    }
  }

  void forEachHeld(BiConsumer<Integer, Batch> out) {
    held.values().forEach(outbox -> outbox.forEachHeld(out));
  }

  boolean isBlown() {
    return hasTooManyPairs || cellsLeft < 0;
  }

  void release(Epoch epoch) {
    held.forEach((stage, rows) -> rows.sections().forEach(epoch.outbox(stage)::add));
  }
}
