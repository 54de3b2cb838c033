package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * Bounds what a join that multiplies, or a series, may do on one shard in one epoch: the pairs that
 * it tries, and the cells that it sends. Both bounds grow with the rows that take part, so one row
 * with millions of partners passes. What the join sends is held here until it has finished, and is
 * dropped if the fuse blows.
 */
final class FanOutLimit {
  static final long PAIRS_MAX = 8_000_000;
  static final long CELLS_MAX = 4_000_000;

  /** Replacing a row tries each of its partners twice, and an outer join also pads them. */
  static final int PAIRS_PER_ROW = 4;

  /** A join that gives fewer rows than this in an epoch is not worth a count of its partners. */
  private static final long UNCOUNTED_ROWS_MAX = 16_384;

  /**
   * After a pause or a failover, one epoch has the input of many seconds. So each row that streams
   * past those that the join had may have this many partners, as it may over time.
   */
  private static final int STREAMED_ROW_PAIRS = 1_000;

  private static final long STREAMED_PAIRS_MAX = 4 * PAIRS_MAX;

  private final Multiplier join;
  private final Node node;
  private final long pairsAhead;
  private final long pairsBefore;
  private final long streamedPairs;
  private final boolean isCrowded;
  private final Map<Integer, Outbox> held = new TreeMap<>();
  private long rowCount;
  private long linearCells;
  private boolean isCounted;
  private long givenRows;
  private long cells;

  /** The join has the epoch's input, and has not begun. */
  FanOutLimit(Multiplier join, Node node) {
    this.join = join;
    this.node = node;
    rowCount = join.rowCount();
    pairsAhead = join.pairsAhead();
    streamedPairs = Math.min(STREAMED_PAIRS_MAX, STREAMED_ROW_PAIRS * join.streamedRowCount());
    isCrowded = STREAMED_ROW_PAIRS * join.changeCount() > STREAMED_PAIRS_MAX;
    pairsBefore = join.pairsTried();
  }

  /** Counts rows that the join gives. Once those are many, it says once how many rows made them. */
  long give(long rows) {
    givenRows += rows;
    if (givenRows <= UNCOUNTED_ROWS_MAX || givenRows - rows > UNCOUNTED_ROWS_MAX) {
      return 0;
    }
    count();
    return rowCount;
  }

  void hold(ExchangeInput exchangeInput, Batch rows) {
    cells += (rows.width() + 1L) * rows.size();
    if (!hasTooManyCells()) {
      held.computeIfAbsent(exchangeInput.stage(), _ -> new Outbox()).add(exchangeInput, rows);
    }
  }

  void reviewHeld(BiFunction<Integer, Batch, Batch> review) {
    held.values().forEach(outbox -> outbox.reviewHeld(review));
  }

  boolean isBlown() {
    long pairs = Math.max(pairsAhead, join.pairsTried() - pairsBefore);
    if (pairs > PAIRS_MAX) {
      count();
    }
    return pairs > PAIRS_MAX + streamedPairs + PAIRS_PER_ROW * rowCount || hasTooManyCells();
  }

  /**
   * Why the join halts, once this has blown. An epoch with more rows than the bounds allow for says
   * nothing against the query, so a build in small steps is left to judge that.
   */
  Overrun.Kind verdict() {
    return isCrowded ? Overrun.Kind.FLOOD : Overrun.Kind.BURST;
  }

  private boolean hasTooManyCells() {
    if (cells > CELLS_MAX) {
      count();
    }
    return cells > CELLS_MAX + linearCells;
  }

  private void count() {
    if (!isCounted) {
      isCounted = true;
      rowCount += join.rowsFound();
      long width = node.allFeeds().stream().mapToLong(edge -> edge.columns().size() + 1).sum();
      linearCells = (streamedPairs + PAIRS_PER_ROW * rowCount) * width;
    }
  }

  void release(Epoch epoch) {
    held.forEach((stage, rows) -> rows.sections().forEach(epoch.outbox(stage)::add));
  }
}
