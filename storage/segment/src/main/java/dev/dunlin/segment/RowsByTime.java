package dev.dunlin.segment;

import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Some rows that all have a time, sorted by that and encoded as blocks. They take about as much
 * memory as on disk, which is a tenth of what batches would. Immutable.
 */
final class RowsByTime {
  private static final int BLOCK_OVERHEAD_BYTES = 32;

  private final Layout layout;
  private final List<byte[]> blocks = new ArrayList<>();
  private final long[] firstTimes;

  /** There is at least one row. */
  RowsByTime(Gathering gathered, Layout layout, SegmentSettings settings) {
    this.layout = layout;
    LongArrayList times = new LongArrayList();
    try (RowBuffer rows = gathered.decode()) {
      rows.sortByTime(layout.timeColumn());
      for (int next = 0; next < rows.size(); ) {
        int from = next;
        int to = rows.endOfBlock(from, rows.size(), settings.blockRows(), settings.blockBytes());
        times.add(rows.time(layout.timeColumn(), from));
        blocks.add(WireWriter.encode(out -> rows.writeBlock(from, to, out)));
        next = to;
      }
    }
    firstTimes = times.toArray();
  }

  long heapBytes() {
    return blocks.stream().mapToLong(block -> BLOCK_OVERHEAD_BYTES + block.length).sum();
  }

  /** Gives just the rows of some times. */
  void select(TimeRange times, Gathering into) {
    for (int at = PageFinder.lastBelow(firstTimes, 0, times.earliest());
        at < blocks.size() && firstTimes[at] <= times.latest();
        at++) {
      Block block = new Block(new WireReader(blocks.get(at)), Shape.of(layout));
      long[] sorted = new long[block.rowCount];
      block.copyTimes(layout.timeColumn(), 0, sorted.length, sorted);
      int from = 0;
      while (from < sorted.length && sorted[from] < times.earliest()) {
        from++;
      }
      int to = from;
      while (to < sorted.length && sorted[to] <= times.latest()) {
        to++;
      }
      into.addWhole(block, from, to);
    }
  }
}
