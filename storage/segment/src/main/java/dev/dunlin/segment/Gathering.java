package dev.dunlin.segment;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Marks;
import dev.dunlin.core.ObjectColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Notes which rows of batches and blocks a read wants, and then decodes, sorts and folds them all
 * at once. It leaves out those of other times, those that have expired, and those of other shards.
 */
final class Gathering {
  /** The rows of a block from one up to another, or only the listed ones. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares the array.
  private record Part(Block block, int from, int to, int @Nullable [] rows) {}

  private final Layout layout;
  private final TimeRange times;
  private final Cutoffs cutoffs;
  private final List<Batch> batches = new ArrayList<>();
  private final List<PackedRows> packs = new ArrayList<>(0);
  private final List<Part> parts = new ArrayList<>();
  private @Nullable Run lastRun;
  private int runCount;
  private int rowCount;
  private int foldedAway;
  private long[] blockTimes = {};

  Gathering(Layout layout, TimeRange times) {
    this(layout, times, new Cutoffs(Cutoff.NONE));
  }

  Gathering(Layout layout, TimeRange times, Cutoffs cutoffs) {
    this.cutoffs = cutoffs;
    this.layout = layout;
    this.times = times;
  }

  void add(Batch rows) {
    Batch selected = layout.select(rows, times);
    if (!selected.isEmpty()) {
      batches.add(selected);
      rowCount += selected.size();
    }
  }

  /** Takes all, whatever their times. */
  void addWhole(PackedRows rows) {
    packs.add(rows);
    rowCount += rows.size();
  }

  /** The same for a block's rows from one up to another. They need not be sorted. */
  void addWhole(Block block, int from, int to) {
    if (from < to) {
      parts.add(new Part(block, from, to, null));
      rowCount += to - from;
    }
  }

  void add(RecentRows source, Batch rows) {
    add(cutoffs.kept(source, rows));
  }

  /** Takes a block's rows from one up to another. */
  void add(Run run, Block block, int from, int to) {
    if (run.liesWithin(layout.timeColumn(), times)
        && !run.isMixed()
        && !cutoffs.mayTakeAnyOf(run)) {
      add(run, new Part(block, from, to, null), to - from);
      return;
    }
    int[] rows = new int[to - from];
    for (int i = 0; i < rows.length; i++) {
      rows[i] = from + i;
    }
    add(run, block, rows, rows.length);
  }

  /** Takes the first {@code count} of some rows, which are in order. It may change the array. */
  void add(Run run, Block block, int[] rows, int count) {
    if (count == 0) {
      return;
    }
    int kept = run.liesWithin(layout.timeColumn(), times) ? count : keepTimes(block, rows, count);
    for (Cutoff cutoff : cutoffs.of(run)) {
      kept = cutoff.mayTakeAnyOf(run.info) ? keepUnexpired(block, cutoff, rows, kept) : kept;
    }
    kept = run.keepOwn(block, rows, kept);
    boolean isRange = kept > 0 && rows[kept - 1] - rows[0] == kept - 1;
    add(
        run,
        isRange
            ? new Part(block, rows[0], rows[0] + kept, null)
            : new Part(block, 0, 0, Arrays.copyOf(rows, kept)),
        kept);
  }

  /** How many it has taken. */
  int rowCount() {
    return rowCount + foldedAway;
  }

  /** Keeps only what its rows add up to, and so lets go of their blocks. */
  void fold(long from, long to) {
    Batch left = rowCount == 0 ? null : toBatch(from, to);
    int taken = rowCount();
    parts.clear();
    packs.clear();
    batches.clear();
    lastRun = null;
    runCount = 0;
    rowCount = 0;
    if (left != null) {
      batches.add(left);
      rowCount = left.size();
    }
    foldedAway = taken - rowCount;
  }

  /** The rows at the positions from one up to another, if it has taken any. To be closed. */
  @Nullable RowBuffer sort(long from, long to) {
    if (rowCount == 0) {
      return null;
    }
    RowBuffer buffer = decode();
    Sorting.sort(buffer, Shape.of(layout), from, to);
    return buffer;
  }

  /** All the rows that it has taken, of which there are some, as they came. To be closed. */
  RowBuffer decode() {
    int width = width();
    boolean[] hasCodes = new boolean[width];
    boolean[] hasMarks = new boolean[width];
    for (Batch batch : batches) {
      for (int column = 0; column < width; column++) {
        hasCodes[column] = batch.column(column) instanceof ObjectColumn;
        hasMarks[column] |= batch.column(column).marks() != null;
      }
    }
    for (Part part : parts) {
      for (int column = 0; column < width; column++) {
        hasCodes[column] = part.block().column(column).hasCodes;
        hasMarks[column] |= part.block().column(column).marks != null;
      }
    }
    for (PackedRows pack : packs) {
      for (int column = 0; column < width; column++) {
        hasCodes[column] = pack.hasObjects(column);
        hasMarks[column] |= pack.hasMarks(column);
      }
    }
    RowBuffer buffer = new RowBuffer(rowCount, hasCodes, hasMarks);
    for (Part part : parts) {
      int[] rows = part.rows();
      if (rows == null) {
        buffer.add(part.block(), part.from(), part.to());
      } else {
        buffer.add(part.block(), rows);
      }
    }
    batches.forEach(buffer::add);
    packs.forEach(buffer::add);
    return buffer;
  }

  /** Some columns of the rows that it has taken, as they came. There are some, all from blocks. */
  Batch toColumns(List<Integer> columns) {
    Gathering narrow = new Gathering(layout, times);
    for (Part part : parts) {
      narrow.parts.add(
          new Part(part.block().withColumns(columns), part.from(), part.to(), part.rows()));
    }
    narrow.rowCount = rowCount;
    try (RowBuffer rows = narrow.decode()) {
      return rows.toBatch();
    }
  }

  /** Keeps only those at some ascending places among these. */
  void keep(int[] places) {
    if (places.length == rowCount) {
      return;
    }
    List<Part> all = List.copyOf(parts);
    parts.clear();
    rowCount = places.length;
    int next = 0;
    int start = 0;
    for (Part part : all) {
      int[] listed = part.rows();
      int end = start + (listed == null ? part.to() - part.from() : listed.length);
      int first = next;
      while (next < places.length && places[next] < end) {
        next++;
      }
      if (first < next) {
        int[] rows = new int[next - first];
        for (int i = 0; i < rows.length; i++) {
          int place = places[first + i] - start;
          rows[i] = listed == null ? part.from() + place : listed[place];
        }
        parts.add(new Part(part.block(), 0, 0, rows));
      }
      start = end;
    }
  }

  /** The same as a batch, unless no row is left. */
  @Nullable Batch toBatch(long from, long to) {
    // A run gives just the wanted rows, sorted and folded.
    boolean isSorted = runCount == 1 && batches.isEmpty() && packs.isEmpty();
    try (RowBuffer rows = isSorted ? decode() : sort(from, to)) {
      return rows == null || rows.size() == 0 ? null : rows.toBatch();
    }
  }

  private int width() {
    if (!parts.isEmpty()) {
      return parts.getFirst().block().width();
    }
    return batches.isEmpty() ? packs.getFirst().width() : batches.getFirst().width();
  }

  private void add(Run run, Part part, int count) {
    if (count > 0) {
      runCount += run.equals(lastRun) ? 0 : 1;
      lastRun = run;
      parts.add(part);
      rowCount += count;
    }
  }

  private int keepTimes(Block block, int[] rows, int count) {
    int first = rows[0];
    if (blockTimes.length <= rows[count - 1] - first) {
      blockTimes = new long[Math.min(block.rowCount, 2 * (rows[count - 1] - first + 1))];
    }
    block.copyTimes(layout.timeColumn(), first, rows[count - 1] + 1, blockTimes);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      rows[kept] = rows[i];
      kept += times.holds(blockTimes[rows[i] - first]) ? 1 : 0;
    }
    return kept;
  }

  private static int keepUnexpired(Block block, Cutoff cutoff, int[] rows, int count) {
    Lane lane = block.column(cutoff.column());
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[kept] = row;
      kept += lane.get(row) >= cutoff.time() || lane.mark(row) != Marks.VALUE ? 1 : 0;
    }
    return kept;
  }
}
