package dev.dunlin.dataflow.prefilter;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.operators.state.KeyTable;
import dev.dunlin.operators.state.Stores;
import dev.dunlin.segment.Snapshot;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cache of some of a prefilter's cells. A <em>cell</em> is the rows of one key in one of its
 * windows, so each member's group lies within a cell. Most changes leave a cell's {@link Tallies}
 * below the bounds of the members that they concern, and then no row is looked at. A cell that
 * outgrows those gets {@link GroupCounters}. A large cell releases all its rows.
 */
final class PrefilterCells {
  /**
   * A deleted row stays in its chain, with its deletion. A chain of so many small cells is read
   * anew.
   */
  private static final int CHAIN_CELLS_MAX = 4;

  private static final int WARM_CELLS = 64;

  /** Fewer deletions are not worth a new cache. */
  private static final int STALE_DELETIONS_MIN = 64;

  // The numbers of a cell. Its tallies come last, and its counters take their place.
  private static final int ROW_COUNT = 0;
  private static final int CHAIN = 1;
  private static final int TALLIES = 2;

  /** In a cell's chain, while a change is added: one of its groups may be at its bound. */
  private static final long MAY_REACH = Long.MIN_VALUE;

  /** In a cell's chain: it has counters. */
  private static final long IS_COUNTED = 1L << 62;

  /** In a cell's chain, while a change is added: its rows need not be counted. */
  private static final long WAS_LARGE = 1L << 61;

  /** In a cell's chain, while rows are added: it has outgrown its tallies. */
  private static final long IS_OUTGROWN = 1L << 60;

  /** In a cell's chain, while a change is added: its rows will be read. */
  private static final long NEEDS_ROWS = 1L << 59;

  private static final long LENGTH_MASK = NEEDS_ROWS - 1;

  private final Bounds bounds;

  private final KeyTable table;
  private final int numberCount;
  private final Tallies tallies;
  private final RowPool pool;
  private final GroupCounters counters;
  private final Releases releases;

  /** Among the rows that are being added, those with which their cells outgrew their tallies. */
  private final IntArrayList outgrownRows = new IntArrayList();

  /** The cache has every stored cell whose key hashes onto this arc, which starts at 0. */
  private Arc complete;

  /** The epoch of its first rows. It has every cell of its windows that a later one has changed. */
  private long firstEpoch = Long.MAX_VALUE;

  private long deletionCount;
  private long largeMatchCount;

  private final int[] heads = new int[WARM_CELLS];

  /** What warming has read. Keeping it stops the compiler from dropping those reads. */
  @SuppressWarnings("UnusedVariable")
  private int warmed;

  /** {@code isComplete} says that the store has no rows for the cells that will be asked for. */
  PrefilterCells(Bounds bounds, boolean isComplete) {
    this.bounds = bounds;
    complete = isComplete ? Arc.WHOLE : Arc.EMPTY;
    numberCount = TALLIES + Math.max(Tallies.numberCount(bounds), GroupCounters.NUMBERS);
    table = new KeyTable(bounds.types.subList(0, bounds.keyCount), numberCount, 0);
    tallies = new Tallies(bounds, TALLIES);
    pool = new RowPool(bounds, tallies);
    counters = new GroupCounters(bounds, pool, table, TALLIES);
    releases = new Releases(bounds, pool, counters);
  }

  long bytes() {
    return table.bytes() + pool.bytes() + counters.bytes();
  }

  boolean isEmpty() {
    return table.size() == 0;
  }

  /** Of the part that is copied whole when it grows. */
  long indexBytes() {
    return table.bytes();
  }

  /** Whether deleted rows and their deletions are two thirds of its rows, as under a retention. */
  boolean isMostlyDeleted() {
    return deletionCount >= STALE_DELETIONS_MIN && 3 * deletionCount >= pool.size();
  }

  /**
   * The rows of large cells since the last call, each counted once for each member that took it.
   */
  long takeLargeMatchCount() {
    long count = largeMatchCount;
    largeMatchCount = 0;
    return count;
  }

  long rowsWalked() {
    return releases.rowsWalked();
  }

  boolean isComplete() {
    return complete.isWhole();
  }

  /** Adds those of some rows whose cells {@link #fill} has passed. They have been stored. */
  void follow(Batch masked, Stores stores) {
    Batch passed =
        Hashing.within(masked, masked.columns().subList(0, bounds.keyCount), complete::holds);
    if (!passed.isEmpty()) {
      add(passed, find(passed, stores), stores, null);
    }
  }

  /** The cell of each row. To be called before the rows are stored. */
  int[] find(Batch masked, Stores stores) {
    int firstNew = table.size();
    firstEpoch = Math.min(firstEpoch, stores.epoch());
    int[] cells = table.findOrAdd(masked);
    if (!complete.isWhole()) {
      int[] added = IntStream.range(firstNew, table.size()).toArray();
      long[] hashes = Hashing.hash(table.keys(added), added.length);
      load(
          IntStream.of(added).filter(cell -> !complete.holds(hashes[cell - firstNew])).toArray(),
          stores.unchangedAfter(firstEpoch));
    }
    return cells;
  }

  /**
   * Takes about so many more of the rows of the one window that it is for. A scan costs far less
   * for a row than a lookup, and once it has been round, new cells need no lookup.
   */
  void fill(long rowCount, Supplier<Snapshot> window) {
    if (complete.isWhole()) {
      return;
    }
    Snapshot stored = window.get();
    long length = Math.ceilDiv(Arc.TURN * rowCount, Math.max(rowCount, stored.rowCount()));
    Arc next = new Arc(complete.to(), Math.min(Arc.TURN, complete.to() + length));
    int firstNew = table.size();
    stored.scan(
        next,
        rows -> {
          int[] cells = table.findOrAdd(rows);
          pushAll(rows.where(row -> cells[row] >= firstNew));
        });
    complete = new Arc(0, next.to());
  }

  /**
   * Adds rows that have been stored to their cells, and gives what that releases or takes back, if
   * anything takes it.
   */
  void add(Batch masked, int[] cells, Stores stores, @Nullable Consumer<Batch> out) {
    int firstNew = pool.addAll(masked);
    for (long weight : masked.weights()) {
      deletionCount += weight >>> (Long.SIZE - 1);
    }
    LongColumn windows = (LongColumn) masked.column(bounds.windowColumn());
    // For the first row of each cell, how the cell was before.
    IntArrayList firstRows = new IntArrayList(cells.length);
    boolean[] wasLarge = new boolean[cells.length];
    for (int row = 0; row < cells.length; row++) {
      if (row % WARM_CELLS == 0) {
        warmCounters(cells, row);
      }
      int cell = cells[row];
      if (head(cell) < firstNew) {
        firstRows.add(row);
        wasLarge[row] = isLarge(cell, windows, row);
        if (wasLarge[row]) {
          setFlag(cell, WAS_LARGE);
        }
      }
      push(cell, firstNew, row, windows, out != null);
    }
    startCounting(cells, windows, out != null);
    IntArrayList staleRows = new IntArrayList(0);
    for (int at = 0; at < firstRows.size(); at++) {
      if (at % WARM_CELLS == 0) {
        warm(cells, firstRows, at);
      }
      int row = firstRows.get(at);
      int cell = cells[row];
      long window = windows.values()[row];
      boolean isLarge = isLarge(cell, windows, row);
      if (isLarge || wasLarge[row]) {
        if (out != null) {
          releaseChange(cell, window, firstNew, wasLarge[row]);
        }
        dropChain(cell);
      } else if (mayReach(cell)) {
        clearFlags(cell, MAY_REACH | NEEDS_ROWS);
        counters.select(cell, window);
        releases.review(cell, window, head(cell), firstNew);
      }
      if (!isLarge
          && (wasLarge[row] || chainLength(cell) > (long) CHAIN_CELLS_MAX * bounds.smallRowsMax)) {
        staleRows.add(row);
      }
    }
    int[] stale = staleRows.toArray();
    load(IntStream.of(stale).map(row -> cells[row]).toArray(), stores);
    if (out == null) {
      return;
    }
    for (int row : stale) {
      if (wasLarge[row]) {
        releases.reviewAll(
            cells[row], windows.values()[row], head(cells[row]), Releases.Change.BECOMES_SMALL);
      }
    }
    releases.flush(table, out);
  }

  /** Warms the chains that will be reviewed, of the next few cells. */
  private void warm(int[] cells, IntArrayList firstRows, int from) {
    int count = 0;
    for (int at = from; at < Math.min(firstRows.size(), from + WARM_CELLS); at++) {
      int cell = cells[firstRows.get(at)];
      if (has(cell, NEEDS_ROWS)) {
        heads[count++] = head(cell);
      }
    }
    pool.warm(heads, count);
  }

  /** For a cell that is large, or was before the rows from {@code firstNew} on. */
  private void releaseChange(int cell, long window, int firstNew, boolean wasLarge) {
    int row = head(cell);
    for (; row >= firstNew; row = pool.next(row)) {
      largeMatchCount += releases.releaseToAll(cell, row);
    }
    if (!wasLarge) {
      releases.reviewAll(cell, window, row, Releases.Change.BECOMES_LARGE);
    }
  }

  /** Makes some cells what the store has. */
  private void load(int[] cells, Stores stores) {
    if (cells.length == 0) {
      return;
    }
    for (int cell : cells) {
      dropChain(cell);
      for (int number = 0; number < numberCount; number++) {
        table.setNumber(cell, number, 0);
      }
    }
    stores.get(0, table.keys(cells), cells.length, this::pushAll);
  }

  private void pushAll(Batch stored) {
    Batch masked = bounds.mask(stored);
    int first = pool.addAll(masked);
    int[] cells = table.findOrAdd(masked);
    LongColumn windows = (LongColumn) masked.column(bounds.windowColumn());
    for (int row = 0; row < cells.length; row++) {
      // Stored rows are never deletions, so a large cell stays so.
      if (isLarge(cells[row], windows, row)) {
        setFlag(cells[row], WAS_LARGE);
      }
      push(cells[row], first, row, windows, false);
    }
    startCounting(cells, windows, false);
  }

  /** Adds a batch's row, which the pool has after {@code first}. */
  private void push(int cell, int first, int row, LongColumn windows, boolean isReviewed) {
    int pooled = first + row;
    int head = head(cell);
    pool.link(pooled, head);
    long flags = table.addNumber(cell, CHAIN, (1L << Integer.SIZE) + (pooled - head));
    table.addNumber(cell, ROW_COUNT, pool.weight(pooled));
    if ((flags & (WAS_LARGE | IS_OUTGROWN)) != 0) {
      return;
    }
    if ((flags & IS_COUNTED) != 0) {
      counters.select(cell, windows.values()[row]);
      count(cell, pooled, isReviewed);
    } else if (tallies.add(table, cell, head == RowPool.NONE, pool, pooled)) {
      setFlag(cell, IS_OUTGROWN);
      outgrownRows.add(row);
    }
  }

  /** Counts a row of the selected cell. */
  private void count(int cell, int row, boolean isReviewed) {
    int worst = counters.add(row);
    if (worst != GroupCounters.BELOW_BOUNDS && isReviewed) {
      setFlag(cell, worst == GroupCounters.NEEDS_ROWS ? MAY_REACH | NEEDS_ROWS : MAY_REACH);
    }
  }

  /** Gives counters to the outgrown cells, many at a time, so that their cache misses overlap. */
  private void startCounting(int[] cells, LongColumn windows, boolean isReviewed) {
    for (int from = 0; from < outgrownRows.size(); from += WARM_CELLS) {
      int to = Math.min(outgrownRows.size(), from + WARM_CELLS);
      for (int at = from; at < to; at++) {
        heads[at - from] = head(cells[outgrownRows.get(at)]);
      }
      pool.warm(heads, to - from);
      for (int at = from; at < to; at++) {
        int row = outgrownRows.get(at);
        clearFlags(cells[row], IS_OUTGROWN);
        if (!isLarge(cells[row], windows, row)) {
          startCounting(cells[row], windows.values()[row], isReviewed);
        }
      }
    }
    outgrownRows.clear();
  }

  private void startCounting(int cell, long window, boolean isReviewed) {
    // A newer row has just brought an unusual value, if distinct values count.
    counters.create(cell, window, pool.last(head(cell)));
    setFlag(cell, IS_COUNTED);
    for (int row = head(cell); row != RowPool.NONE; row = pool.next(row)) {
      count(cell, row, isReviewed);
    }
  }

  private void dropChain(int cell) {
    if (has(cell, IS_COUNTED)) {
      counters.release(cell);
    }
    table.setNumber(cell, CHAIN, 0);
  }

  private void warmCounters(int[] cells, int from) {
    // The cells come first, since a mispredicted test would hold up the reads after it.
    int count = 0;
    for (int row = from; row < Math.min(cells.length, from + WARM_CELLS); row++) {
      heads[count] = cells[row];
      count += Long.bitCount(table.number(cells[row], CHAIN) & IS_COUNTED);
    }
    for (int at = 0; at < count; at++) {
      warmed += counters.touch(heads[at]);
    }
  }

  private boolean has(int cell, long flag) {
    return (table.number(cell, CHAIN) & flag) != 0;
  }

  private void setFlag(int cell, long flag) {
    table.setNumber(cell, CHAIN, table.number(cell, CHAIN) | flag);
  }

  private void clearFlags(int cell, long flags) {
    table.setNumber(cell, CHAIN, table.number(cell, CHAIN) & ~flags);
  }

  /** The newest row of a cell's chain. The low half of the number has it plus one. */
  private int head(int cell) {
    return (int) table.number(cell, CHAIN) - 1;
  }

  private long chainLength(int cell) {
    return (table.number(cell, CHAIN) & LENGTH_MASK) >>> Integer.SIZE;
  }

  /** A time that is NULL or an error has no place among the members' windows. */
  private boolean isLarge(int cell, LongColumn windows, int row) {
    return table.number(cell, ROW_COUNT) > bounds.smallRowsMax || windows.mark(row) != Marks.VALUE;
  }

  private boolean mayReach(int cell) {
    return has(cell, MAY_REACH);
  }
}
