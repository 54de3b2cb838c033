package dev.dunlin.segment;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.WireReader;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** The keys, or whole rows, that one lookup wants. Each has a <em>rank</em>, by its position. */
final class Targets {
  private final Layout layout;
  private final boolean areRows;

  /**
   * The wanted cells, and the columns of a stored row that they are compared with. With no cells,
   * hashes are compared.
   */
  private final List<Column> cells;

  private final List<Integer> columns;
  private final int[] order;
  private final long[] starts;
  private final long[] keyHashes;
  private BloomFilter.@Nullable Probes keyProbes;
  private BloomFilter.@Nullable Probes rowProbes;

  private Targets(
      Layout layout,
      boolean areRows,
      List<Column> cells,
      List<Integer> columns,
      long[] hashes,
      long[] positions) {
    this.layout = layout;
    this.areRows = areRows;
    this.cells = cells;
    this.columns = columns;
    order = Positions.order(positions);
    starts = new LongColumn(positions).gather(order, 0, order.length).values();
    keyHashes = new LongColumn(hashes).gather(order, 0, order.length).values();
  }

  static Targets keys(Layout layout, List<Column> keys, int size) {
    long[] hashes = Hashing.hash(keys, size);
    return new Targets(layout, false, keys, layout.key(), hashes, firsts(hashes));
  }

  /** Every key that has one of some distinct hashes. */
  static Targets hashes(Layout layout, long[] keyHashes) {
    return new Targets(layout, false, List.of(), layout.key(), keyHashes, firsts(keyHashes));
  }

  static Targets rows(Layout layout, Batch rows) {
    long[] hashes = layout.keyHashes(rows);
    List<Integer> identity = layout.identity(rows.width());
    return new Targets(
        layout, true, rows.columns(identity), identity, hashes, layout.positions(rows, hashes));
  }

  /** The keys from a rank on. */
  Targets keysFrom(int rank) {
    return keys(
        layout,
        cells.stream().map(column -> column.gather(order, rank, size())).toList(),
        size() - rank);
  }

  int size() {
    return starts.length;
  }

  boolean areRows() {
    return areRows;
  }

  /** Where each one's rows may begin. */
  long[] starts() {
    return starts;
  }

  /** How many positions each one's rows may take. */
  long span() {
    return areRows ? 1 : Positions.KEY_SPAN;
  }

  long keyHash(int rank) {
    return keyHashes[rank];
  }

  /** What to ask the filters of a run that was written with some layout. */
  BloomFilter.Probes probes(Layout written) {
    if (areRows && written.lookups() == Layout.Lookups.ROWS) {
      if (rowProbes == null) {
        rowProbes = probes(rank -> BloomFilter.probeOfRow(keyHashes[rank], starts[rank]));
      }
      return rowProbes;
    }
    if (keyProbes == null) {
      keyProbes = probes(rank -> BloomFilter.probeOfKey(keyHashes[rank]));
    }
    return keyProbes;
  }

  private BloomFilter.Probes probes(IntToLongFunction ofRank) {
    long[] probes = new long[size()];
    Arrays.setAll(probes, ofRank);
    return new BloomFilter.Probes(probes);
  }

  boolean matches(int rank, Batch stored, int row) {
    return matches(rank, stored.columns(columns), row);
  }

  /** Decodes those rows of a block that the targets in a range of ranks want, if there are any. */
  @Nullable Batch select(WireReader block, int fromRank, int toRank) {
    if (columns.isEmpty()) {
      return BatchCodec.read(block);
    }
    List<Column> stored = BatchCodec.readColumns(block.fork(), columns);
    long[] positions = positionsOf(stored);
    IntArrayList picked = new IntArrayList();
    int next = fromRank;
    for (int row = 0; row < positions.length && next < toRank; row++) {
      while (next < toRank && starts[next] < positions[row]) {
        next++;
      }
      for (int rank = next; rank < toRank && starts[rank] == positions[row]; rank++) {
        if (matches(rank, stored, row)) {
          picked.add(row);
          break;
        }
      }
    }
    return picked.isEmpty() ? null : BatchCodec.readRows(block, picked.toArray());
  }

  private boolean matches(int rank, List<Column> stored, int row) {
    if (cells.size() < columns.size()) {
      int[] only = {row};
      return Hashing.hash(stored.stream().map(column -> column.gather(only, 0, 1)).toList(), 1)[0]
          == keyHashes[rank];
    }
    for (int i = 0; i < cells.size(); i++) {
      if (!cells.get(i).sameCell(order[rank], stored.get(i), row)) {
        return false;
      }
    }
    return true;
  }

  /** What {@link #starts} would be for some stored cells. */
  private long[] positionsOf(List<Column> stored) {
    int size = stored.getFirst().size();
    if (!areRows) {
      return firsts(Hashing.hash(stored, size));
    }
    Batch rows = new Batch(stored, new long[size]);
    Layout withoutSums = layout.withSums(0);
    return withoutSums.positions(rows, withoutSums.keyHashes(rows));
  }

  private static long[] firsts(long[] hashes) {
    long[] firsts = new long[hashes.length];
    for (int row = 0; row < firsts.length; row++) {
      firsts[row] = Positions.first(hashes[row]);
    }
    return firsts;
  }
}
