package dev.dunlin.segment;

import java.util.List;
import java.util.function.Predicate;

/**
 * Chooses which of a store's runs a merge copies as they are. That takes under a tenth of the time
 * of joining them. Runs are joined if that folds many rows, if reads gain as much, or once there
 * are many. So most rows are decoded only at every other level of merges.
 *
 * @param meetsOldest whether each retraction among the runs is sure to meet its row
 */
record JoinPolicy(SegmentSettings settings, boolean meetsOldest) {
  /** It leaves room for the runs that are joined, and for those that record cutoffs. */
  private static final int COPIED_RUNS_MAX = MergePolicy.RUNS_OF_A_STORE_MAX - 8;

  /** Of a store that is read, only runs of so many blocks are copied. */
  private static final int LONG_RUN_BLOCKS = 4;

  /** Runs of under this part of a block cost more than their rows, at each level. */
  private static final int TINY_RUN_PART = 4;

  private static final int ROWS_FOR_EACH_NEGATIVE_MIN = 16;

  /** The outcome will be read for about this many times as long as the inputs have been. */
  private static final int LIFE_FACTOR = 16;

  private static final int FULL_MEMTABLE_BLOCKS =
      SegmentSettings.DEFAULT.memtableRows() / SegmentSettings.DEFAULT.blockRows();

  private static final int SAMPLE_ROWS = 64;

  /** A join pays if one row in this many folds away. */
  private static final int ROWS_FOR_EACH_FOLDED = 3;

  /**
   * @param isCopyable whether a run's bytes would serve in the outcome
   * @param isRead whether a new owner would have to look into the store
   */
  List<Run> runsToCopy(Sources all, Predicate<Run> isCopyable, boolean isRead) {
    Sources copied = all.only(isRead ? isCopyable.and(this::isLong) : isCopyable);
    List<Run> runs = copied.runs();
    long visitCost = 0;
    boolean areLong = true;
    for (Run run : runs) {
      visitCost += run.visitCost();
      areLong &= isLong(run);
    }
    boolean areTiny = !areLong && copied.rowCount() < runs.size() * copiedRunRowsMin();
    boolean joins =
        runs.isEmpty()
            || runs.size() > COPIED_RUNS_MAX
            || areTiny
            || visitCost * LIFE_FACTOR >= copied.rowCount()
            || foldsMuch(all, areLong);
    return joins ? List.of() : runs;
  }

  /** Each run takes 60 bytes of the heap, so a heap too small for full memtables has fewer. */
  private long copiedRunRowsMin() {
    long blockRows = settings.blockRows();
    long factor = Math.ceilDiv(FULL_MEMTABLE_BLOCKS * blockRows, settings.memtableRows());
    return blockRows / TINY_RUN_PART * factor;
  }

  private boolean isLong(Run run) {
    return run.info.rowCount() >= (long) LONG_RUN_BLOCKS * settings.blockRows()
        || run.info.length() >= LONG_RUN_BLOCKS * settings.blockBytes();
  }

  /** Hashes are even, so the first positions are a fair sample unless the store has few keys. */
  private boolean foldsMuch(Sources all, boolean areLong) {
    long negativeRows = all.runs().stream().mapToLong(run -> run.info.negativeRows()).sum();
    boolean hasNegatives = negativeRows * ROWS_FOR_EACH_NEGATIVE_MIN > all.rowCount();
    boolean isLikely = hasNegatives || all.layout().sumCount() > 0;
    if ((hasNegatives && meetsOldest) || (areLong && !isLikely)) {
      return isLikely;
    }
    long end =
        Math.min(
            all.stepEnd(0, SAMPLE_ROWS), Positions.END / Math.ceilDiv(all.rowCount(), SAMPLE_ROWS));
    Gathering sample = all.gather(0, end);
    if (end < Positions.END && sample.rowCount() < SAMPLE_ROWS / 4) {
      return isLikely;
    }
    try (RowBuffer left = sample.sort(0, end)) {
      return left == null
          || (long) (sample.rowCount() - left.size()) * ROWS_FOR_EACH_FOLDED >= sample.rowCount();
    }
  }
}
