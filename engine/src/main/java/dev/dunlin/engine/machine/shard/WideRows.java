package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.segment.TimeRange;
import java.util.Optional;

/**
 * Finds all the wide rows that are about to expire. A sample could miss a few that fill the heap.
 * The search goes round the hashes, and reads a bounded part of the table in each epoch.
 */
final class WideRows {
  static final long NARROW_BYTES = 32 << 10;

  private static final long PART_BYTES = 64 << 20;
  private static final int PARTS_MAX = 64;

  private final int timeColumn;
  private EarliestRows found = new EarliestRows(Long.MIN_VALUE);
  private TimeRange range = TimeRange.NONE;
  private long searchedTo = Arc.TURN;

  WideRows(int timeColumn) {
    this.timeColumn = timeColumn;
  }

  void written(Batch changes) {
    if (!range.equals(TimeRange.NONE)) {
      add(changes);
    }
  }

  /**
   * Some of those that it has found have gone. A search that is under way goes on, or it might
   * never end.
   */
  void forget() {
    if (searchedTo == Arc.TURN) {
      found = new EarliestRows(Long.MIN_VALUE);
    }
  }

  /** Those from the start of {@code wanted} on, unless the search has to go on. */
  Optional<EarliestRows> search(TimeRange wanted, TableRows rows, long tableBytes) {
    if (searchedTo == Arc.TURN && found.end() <= wanted.earliest()) {
      range = wanted;
      found = new EarliestRows(range.latest() + 1);
      searchedTo = 0;
    }
    if (searchedTo < Arc.TURN) {
      long length = Math.ceilDiv(Arc.TURN, Math.clamp(tableBytes / PART_BYTES, 1, PARTS_MAX));
      Arc part = new Arc(searchedTo, Math.min(Arc.TURN, searchedTo + length));
      rows.scan(part, range, this::add);
      searchedTo = part.to();
    }
    return searchedTo < Arc.TURN ? Optional.empty() : Optional.of(found);
  }

  private void add(Batch rows) {
    found.add(rows, timeColumn, NARROW_BYTES, Long.MAX_VALUE);
  }
}
