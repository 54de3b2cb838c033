package dev.dunlin.segment;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Batches as they were added, each with its epoch, so that any version among them can be read. They
 * are indexed only once somebody reads.
 */
final class RecentRows {
  /** {@code start} numbers its first row. The last three count the earlier entries too. */
  private record Entry(long epoch, Batch rows, int start, int end, long weight, TimeRange times) {}

  private final Layout layout;
  private final List<Entry> entries = new ArrayList<>();
  private @Nullable HashChains byKey;
  private @Nullable HashChains byRow;

  RecentRows(Layout layout) {
    this.layout = layout;
  }

  /** Epochs come in order. */
  void add(long epoch, Batch rows) {
    long weight = 0;
    for (long each : rows.weights()) {
      weight += each;
    }
    TimeRange times = layout.times(rows);
    int start = 0;
    if (!entries.isEmpty()) {
      Entry last = entries.getLast();
      start = last.end();
      weight += last.weight();
      times = times.equals(last.times()) ? times : times.union(last.times());
    }
    entries.add(new Entry(epoch, rows, start, start + rows.size(), weight, times));
  }

  long firstEpoch() {
    return entries.getFirst().epoch();
  }

  void forEachBatch(Consumer<Batch> out) {
    entries.forEach(entry -> out.accept(entry.rows()));
  }

  /** Of all versions' rows at the positions from one up to another. */
  void readKeyHashes(long from, long to, LongConsumer out) {
    IntArrayList rows = new IntArrayList();
    HashChains index = byKey();
    index.between(from >>> Positions.ROW_BITS, (to - 1) >>> Positions.ROW_BITS, rows);
    for (int i = 0; i < rows.size(); i++) {
      out.accept(index.hashOf(rows.get(i)));
    }
  }

  // What follows takes a version that has at least the first entry.

  int rowCount(long version) {
    return lastAt(version).end();
  }

  long weight(long version) {
    return lastAt(version).weight();
  }

  TimeRange times(long version, int column) {
    return column == layout.timeColumn() ? lastAt(version).times() : TimeRange.ALL;
  }

  /** Notes, in the order of ranks, the rows that have a target's hash. */
  void find(Targets targets, long version, Hits hits) {
    int end = rowCount(version);
    HashChains index = targets.areRows() ? byRow() : byKey();
    long[] starts = targets.starts();
    for (int rank = 0; rank < starts.length; rank++) {
      long hash = targets.areRows() ? Hashing.combine(starts[rank], 0) : targets.keyHash(rank);
      for (int row = index.first(hash); row != HashChains.NONE; row = index.next(row)) {
        if (row < end) {
          Entry entry = entryOf(row);
          if (targets.matches(rank, entry.rows(), row - entry.start())) {
            hits.add(rank, row, row + 1);
          }
        }
      }
    }
  }

  /**
   * Gives the rows of every key that has a position in a range. It may leave out those of other
   * times.
   */
  void read(
      long from, long to, long version, int timeColumn, TimeRange times, Consumer<Batch> out) {
    int end = rowCount(version);
    if (from == 0 && to == Positions.END) {
      entries.stream().filter(entry -> entry.end() <= end).map(Entry::rows).forEach(out);
      return;
    }
    IntArrayList rows = new IntArrayList();
    byKey().between(from >>> Positions.ROW_BITS, (to - 1) >>> Positions.ROW_BITS, rows);
    rows.removeAll((int row) -> row >= end);
    gather(rows.toArray(), timeColumn, times, out);
  }

  /** Gives some rows by their numbers, and may change the array. */
  void gather(int[] rows, Consumer<Batch> out) {
    gather(rows, Layout.NO_TIME, TimeRange.ALL, out);
  }

  /** The time column is the reader's, since a store's may have changed since these were added. */
  private void gather(int[] rows, int timeColumn, TimeRange times, Consumer<Batch> out) {
    Arrays.sort(rows);
    for (int next = 0; next < rows.length; ) {
      Entry entry = entryOf(rows[next]);
      LongColumn stored =
          times.equals(TimeRange.ALL) ? null : (LongColumn) entry.rows().column(timeColumn);
      int count = 0;
      for (; next < rows.length && rows[next] < entry.end(); next++) {
        int row = rows[next] - entry.start();
        if (stored == null || times.holds(Layout.timeAt(stored, row))) {
          rows[count++] = row;
        }
      }
      if (count > 0) {
        out.accept(entry.rows().gather(rows, 0, count));
      }
    }
  }

  private HashChains byKey() {
    if (byKey == null) {
      byKey = new HashChains();
    }
    return extend(byKey, layout::keyHashes);
  }

  private HashChains byRow() {
    if (byRow == null) {
      byRow = new HashChains();
    }
    return extend(
        byRow,
        rows -> {
          long[] hashes = layout.positions(rows, layout.keyHashes(rows));
          Arrays.setAll(hashes, row -> Hashing.combine(hashes[row], 0));
          return hashes;
        });
  }

  private HashChains extend(HashChains index, Function<Batch, long[]> hash) {
    while (index.size() < entries.getLast().end()) {
      index.add(hash.apply(entryOf(index.size()).rows()));
    }
    return index;
  }

  private Entry entryOf(int row) {
    return last(entry -> entry.start() <= row);
  }

  private Entry lastAt(long version) {
    return entries.getLast().epoch() <= version
        ? entries.getLast()
        : last(entry -> entry.epoch() <= version);
  }

  /** The last entry that passes a test, which the first passes, and none after one that fails. */
  private Entry last(Predicate<Entry> test) {
    int low = 0;
    for (int high = entries.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (test.test(entries.get(middle))) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return entries.get(low);
  }
}
