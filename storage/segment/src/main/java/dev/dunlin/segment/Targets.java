package dev.dunlin.segment;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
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
  private long @Nullable [] keyProbes;
  private long @Nullable [] rowProbes;

  /** {@code wanted} are places among the cells and hashes, and {@code positions} are theirs. */
  private Targets(
      Layout layout,
      boolean areRows,
      List<Column> cells,
      List<Integer> columns,
      long[] hashes,
      int[] wanted,
      long[] positions) {
    this.layout = layout;
    this.areRows = areRows;
    this.cells = cells;
    this.columns = columns;
    int count = wanted.length;
    long[] sorted = Arrays.copyOf(positions, 2 * count);
    int[] places = new PositionSort().sort(sorted, 0, count, count);
    starts = Arrays.copyOf(sorted, count);
    order = new int[count];
    keyHashes = new long[count];
    for (int rank = 0; rank < count; rank++) {
      order[rank] = wanted[places[rank]];
      keyHashes[rank] = hashes[order[rank]];
    }
  }

  /** Lists the places of the key hashes that may be stored, in order. */
  interface Screen {
    Screen NONE = hashes -> IntStream.range(0, hashes.length).toArray();

    int[] mayHave(long[] keyHashes);
  }

  static Targets keys(Layout layout, List<Column> keys, int size, Screen screen) {
    return keys(layout, keys, Hashing.hash(keys, size), screen);
  }

  /** Every key that has one of some distinct hashes. */
  static Targets hashes(Layout layout, long[] keyHashes, Screen screen) {
    return keys(layout, List.of(), keyHashes, screen);
  }

  static Targets rows(Layout layout, Batch rows, Screen screen) {
    long[] hashes = layout.keyHashes(rows);
    int[] wanted = screen.mayHave(hashes);
    long[] positions =
        new LongColumn(layout.positions(rows, hashes)).gather(wanted, 0, wanted.length).values();
    List<Integer> identity = layout.identity(rows.width());
    return new Targets(layout, true, rows.columns(identity), identity, hashes, wanted, positions);
  }

  private static Targets keys(Layout layout, List<Column> keys, long[] hashes, Screen screen) {
    int[] wanted = screen.mayHave(hashes);
    long[] firsts = new long[wanted.length];
    for (int i = 0; i < firsts.length; i++) {
      firsts[i] = Positions.first(hashes[wanted[i]]);
    }
    return new Targets(layout, false, keys, layout.key(), hashes, wanted, firsts);
  }

  /** The keys from a rank on. */
  Targets keysFrom(int rank) {
    return keys(
        layout,
        cells.stream().map(column -> column.gather(order, rank, size())).toList(),
        Arrays.copyOfRange(keyHashes, rank, size()),
        Screen.NONE);
  }

  int size() {
    return starts.length;
  }

  /** Where keys have a time, as windows do, a run of other times need not be asked. */
  List<Run> mayBeIn(List<Run> runs) {
    int place = cells.isEmpty() ? -1 : columns.indexOf(layout.timeColumn());
    if (place < 0) {
      return runs;
    }
    LongColumn wanted = (LongColumn) cells.get(place);
    long[] times = new long[order.length];
    Arrays.setAll(times, rank -> Layout.timeAt(wanted, order[rank]));
    Arrays.sort(times);
    List<Run> found = new ArrayList<>();
    for (Run run : runs) {
      TimeRange stored = run.info.timesIn(layout.timeColumn());
      int at = Arrays.binarySearch(times, stored.earliest());
      int next = at < 0 ? -at - 1 : at;
      if (next < times.length && times[next] <= stored.latest()) {
        found.add(run);
      }
    }
    return found;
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

  /** What to ask the filters of a run that may or may not tell whole rows apart. */
  long[] probes(boolean filtersRows) {
    if (areRows && filtersRows) {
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

  private long[] probes(IntToLongFunction ofRank) {
    long[] probes = new long[size()];
    Arrays.setAll(probes, ofRank);
    return probes;
  }

  boolean matches(int rank, Batch stored, int row) {
    return matches(rank, stored.columns(columns), row);
  }

  /** Lists, in order, the rows of a block that the targets in a range of ranks want. */
  void select(Block block, int fromRank, int toRank, IntArrayList rows) {
    block.expectSearches(toRank - fromRank);
    int row = 0;
    for (int rank = fromRank; rank < toRank && row < block.rowCount; ) {
      int endRank = rank + 1;
      while (endRank < toRank && starts[endRank] == starts[rank]) {
        endRank++;
      }
      row = block.firstAtOrAfter(starts[rank], row);
      for (; row < block.rowCount && block.isBefore(row, starts[rank] + span()); row++) {
        for (int each = rank; each < endRank; each++) {
          if (matches(each, block, row)) {
            rows.add(row);
            break;
          }
        }
      }
      rank = endRank;
    }
  }

  private boolean matches(int rank, Block block, int row) {
    if (cells.size() < columns.size()) {
      return block.keyHash(row) == keyHashes[rank];
    }
    for (int i = 0; i < cells.size(); i++) {
      if (!block.sameCell(columns.get(i), row, cells.get(i), order[rank])) {
        return false;
      }
    }
    return true;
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
}
