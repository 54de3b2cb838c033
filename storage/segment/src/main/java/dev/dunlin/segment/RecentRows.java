package dev.dunlin.segment;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Rows in the order in which they were added, with their epochs, so that any version among them can
 * be read. They are indexed only once somebody reads.
 */
final class RecentRows {
  // The numbers that are kept for each epoch. All but the first count the earlier epochs too.
  private static final int EPOCH = 0;
  private static final int ROW_COUNT = 1;
  private static final int WEIGHT = 2;
  private static final int EARLIEST = 3;
  private static final int LATEST = 4;
  private static final int NUMBERS = 5;

  /** One batch, or many small ones. */
  private static final class Chunk {
    final int start;
    final @Nullable Batch batch;
    final @Nullable PackedRows packed;
    int end;

    Chunk(int start, Batch first) {
      this.start = start;
      end = start;
      // Many stores take only one batch between two cuts.
      packed = start > 0 && PackedRows.suits(first) ? new PackedRows(first, start) : null;
      batch = packed == null ? first : null;
    }

    /** Its rows from one number up to another. */
    Batch slice(int from, int to) {
      return packed == null
          ? requireNonNull(batch).slice(from - start, to - start)
          : packed.slice(from - start, to - start);
    }

    /** Of its rows from a number on. */
    long[] keyHashes(Layout layout, int from) {
      return packed == null
          ? layout.keyHashes(slice(from, end))
          : Hashing.hash(packed.columns(layout.key(), from - start, end - start), end - from);
    }

    /** Takes places in the chunk, not numbers. */
    Batch gather(int[] places, int count) {
      return packed == null
          ? requireNonNull(batch).gather(places, 0, count)
          : packed.gather(places, count);
    }
  }

  private final Layout layout;
  private final int expectedRows;
  private final List<Chunk> chunks = new ArrayList<>(1);
  private long[] epochs = new long[NUMBERS];

  /** Where the numbers of the last epoch start. */
  private int last = -NUMBERS;

  private @Nullable HashChains byKey;
  private @Nullable HashChains byRow;

  RecentRows(Layout layout) {
    this(layout, 0);
  }

  RecentRows(Layout layout, int expectedRows) {
    this.layout = layout;
    this.expectedRows = expectedRows;
  }

  /** Epochs come in order. */
  void add(long epoch, Batch rows) {
    Chunk chunk = chunks.isEmpty() ? null : chunks.getLast();
    if (chunk == null
        || chunk.packed == null
        || !PackedRows.suits(rows)
        || !chunk.packed.hasRoomFor(rows)) {
      chunk = new Chunk(chunk == null ? 0 : chunk.end, rows);
      chunks.add(chunk);
    }
    if (chunk.packed != null) {
      chunk.packed.add(rows);
    }
    chunk.end += rows.size();
    enter(epoch);
    epochs[last + ROW_COUNT] = chunk.end;
    for (long weight : rows.weights()) {
      epochs[last + WEIGHT] += weight;
    }
    TimeRange times = layout.times(rows);
    epochs[last + EARLIEST] = Math.min(epochs[last + EARLIEST], times.earliest());
    epochs[last + LATEST] = Math.max(epochs[last + LATEST], times.latest());
  }

  private void enter(long epoch) {
    if (last < 0) {
      epochs[EARLIEST] = Long.MAX_VALUE;
      epochs[LATEST] = Long.MIN_VALUE;
    } else if (epochs[last + EPOCH] == epoch) {
      return;
    } else {
      epochs = last + NUMBERS == epochs.length ? Arrays.copyOf(epochs, 4 * epochs.length) : epochs;
      System.arraycopy(epochs, last, epochs, last + NUMBERS, NUMBERS);
    }
    last += NUMBERS;
    epochs[last + EPOCH] = epoch;
  }

  long firstEpoch() {
    return epochs[EPOCH];
  }

  void addAllTo(Gathering all) {
    for (Chunk chunk : chunks) {
      if (chunk.packed == null) {
        all.add(requireNonNull(chunk.batch));
      } else {
        all.addWhole(chunk.packed);
      }
    }
  }

  /** Gives all rows of a version, which has at least the first epoch. */
  void forEachBatch(long version, Consumer<Batch> out) {
    int end = rowCount(version);
    for (Chunk chunk : chunks) {
      if (chunk.start < end) {
        out.accept(chunk.slice(chunk.start, Math.min(end, chunk.end)));
      }
    }
  }

  /** Gives the rows of each epoch after a version, with that epoch. */
  void forEachLater(long version, ObjLongConsumer<Batch> out) {
    for (int at = 0, from = 0; at <= last; at += NUMBERS) {
      int to = (int) epochs[at + ROW_COUNT];
      while (epochs[at + EPOCH] > version && from < to) {
        Chunk chunk = chunkOf(from);
        int end = Math.min(to, chunk.end);
        out.accept(chunk.slice(from, end), epochs[at + EPOCH]);
        from = end;
      }
      from = to;
    }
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

  // What follows takes a version that has at least the first epoch.

  int rowCount(long version) {
    return (int) epochs[lastAt(version) + ROW_COUNT];
  }

  long weight(long version) {
    return epochs[lastAt(version) + WEIGHT];
  }

  TimeRange times(long version, int column) {
    int at = lastAt(version);
    return column == layout.timeColumn()
        ? new TimeRange(epochs[at + EARLIEST], epochs[at + LATEST])
        : TimeRange.ALL;
  }

  /** Notes, in the order of ranks, the rows that have a target's hash. */
  void find(Targets targets, long version, Hits hits) {
    int end = rowCount(version);
    HashChains index = targets.areRows() ? byRow() : byKey();
    long[] starts = targets.starts();
    for (int rank = 0; rank < starts.length; rank++) {
      long hash = targets.areRows() ? Hashing.combine(starts[rank], 0) : targets.keyHash(rank);
      for (int row = index.first(hash); row != HashChains.NONE; row = index.next(row)) {
        if (row < end && matches(targets, rank, row)) {
          hits.add(rank, row, row + 1);
        }
      }
    }
  }

  private boolean matches(Targets targets, int rank, int row) {
    Chunk chunk = chunkOf(row);
    return chunk.batch == null
        ? targets.matches(rank, chunk.slice(row, row + 1), 0)
        : targets.matches(rank, chunk.batch, row - chunk.start);
  }

  /**
   * Gives the rows of every key that has a position in a range. It may leave out those of other
   * times.
   */
  void read(
      long from, long to, long version, int timeColumn, TimeRange times, Consumer<Batch> out) {
    int end = rowCount(version);
    if (from == 0 && to == Positions.END) {
      forEachBatch(version, out);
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
      Chunk chunk = chunkOf(rows[next]);
      // A large batch is sifted before it is copied, and the reader sifts the others.
      LongColumn stored =
          chunk.batch == null || times.equals(TimeRange.ALL)
              ? null
              : (LongColumn) chunk.batch.column(timeColumn);
      int count = 0;
      for (; next < rows.length && rows[next] < chunk.end; next++) {
        int row = rows[next] - chunk.start;
        if (stored == null || times.holds(Layout.timeAt(stored, row))) {
          rows[count++] = row;
        }
      }
      if (count > 0) {
        out.accept(chunk.gather(rows, count));
      }
    }
  }

  private HashChains byKey() {
    if (byKey == null) {
      byKey = new HashChains(expectedRows);
    }
    return extend(byKey, (chunk, from) -> chunk.keyHashes(layout, from));
  }

  private HashChains byRow() {
    if (byRow == null) {
      byRow = new HashChains(expectedRows);
    }
    return extend(
        byRow,
        (chunk, from) -> {
          Batch rows = chunk.slice(from, chunk.end);
          long[] hashes = layout.positions(rows, layout.keyHashes(rows));
          Arrays.setAll(hashes, row -> Hashing.combine(hashes[row], 0));
          return hashes;
        });
  }

  private HashChains extend(HashChains index, BiFunction<Chunk, Integer, long[]> hash) {
    while (index.size() < chunks.getLast().end) {
      Chunk chunk = chunkOf(index.size());
      index.add(hash.apply(chunk, index.size()));
    }
    return index;
  }

  private Chunk chunkOf(int row) {
    return chunks.get(lastOf(chunks.size(), at -> chunks.get(at).start <= row));
  }

  /** Where the numbers of the last epoch up to a version start. */
  private int lastAt(long version) {
    return epochs[last + EPOCH] <= version
        ? last
        : NUMBERS * lastOf(last / NUMBERS, at -> epochs[NUMBERS * at + EPOCH] <= version);
  }

  /** The last place that passes a test, which the first passes, and none after one that fails. */
  private static int lastOf(int count, IntPredicate test) {
    int low = 0;
    for (int high = count - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (test.test(middle)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
