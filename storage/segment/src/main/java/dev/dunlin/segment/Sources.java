package dev.dunlin.segment;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The runs and recent rows that add up to a store at one version, within some times. */
record Sources(
    Layout layout, long version, TimeRange times, List<Run> runs, List<RecentRows> recents) {
  /** Where a step of a scan is to end, so that it takes about this many rows. */
  long stepEnd(long from, int stepRows) {
    long rowCount = 0;
    long length = 0;
    for (Run run : runs) {
      rowCount += run.info.rowCount();
      length += run.info.length();
    }
    long recentRows = 0;
    for (RecentRows recent : recents) {
      recentRows += recent.rowCount(version);
    }
    double rows =
        Math.max((double) (rowCount + recentRows), (double) length / SegmentSettings.ROW_BYTES);
    if (rows <= stepRows) {
      return Positions.END;
    }
    long end = Positions.END;
    if (recentRows > stepRows) {
      end =
          Positions.after((from >>> Positions.ROW_BITS))
              + Arc.TURN * stepRows / recentRows * Positions.KEY_SPAN;
    }
    for (Run run : runs) {
      long blocks = 2 + (long) (run.blockCount() * (stepRows / rows));
      end = Math.min(end, run.positionOf(run.firstBlock(from) + blocks));
    }
    return Math.clamp(end, from + 1, Positions.END);
  }

  /** The rows at the positions from one up to another, if any block may have some. */
  @Nullable SortedRows read(long from, long to) {
    List<Batch> parts = new ArrayList<>();
    runs.forEach(run -> run.read(run.firstBlock(from), run.endBlock(to), this::decode, parts::add));
    recents.forEach(
        recent -> recent.read(from, to, version, layout.timeColumn(), times, parts::add));
    return parts.isEmpty()
        ? null
        : SortedRows.between(layout.select(Batch.concat(parts), times), layout, from, to);
  }

  /** Decodes those rows of a block that are within the times, if there are any. */
  private @Nullable Batch decode(WireReader block) {
    if (times.equals(TimeRange.ALL)) {
      return BatchCodec.read(block);
    }
    LongColumn stored =
        (LongColumn) BatchCodec.readColumns(block.fork(), List.of(layout.timeColumn())).getFirst();
    int[] rows = new int[stored.size()];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      rows[count] = row;
      count += times.holds(Layout.timeAt(stored, row)) ? 1 : 0;
    }
    if (count == 0) {
      return null;
    }
    return count == rows.length
        ? BatchCodec.read(block)
        : BatchCodec.readRows(block, Arrays.copyOf(rows, count));
  }
}
