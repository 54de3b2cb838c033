package dev.dunlin.segment;

import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The runs and recent rows that add up to a store at one version, within some times. */
record Sources(
    Layout layout,
    long version,
    TimeRange times,
    Cutoffs cutoffs,
    RunList runs,
    List<RecentRows> recents) {
  private static final int MANY_RUNS = 32;

  /**
   * Each run may have two states of a row that is often updated, and no step is shorter than one
   * key. So rows that are this wide are folded on the way, each time that they come to so much.
   */
  private static final long WIDE_ROW_BYTES = 32 << 10;

  private static final long UNFOLDED_BYTES_MAX = 4 << 20;

  /** The same with only some of the runs. */
  Sources only(Predicate<Run> test) {
    List<Run> kept = new ArrayList<>(runs);
    kept.removeIf(test.negate());
    return new Sources(layout, version, times, cutoffs, RunList.of(kept), recents);
  }

  /** The same for fewer times. */
  Sources within(TimeRange range) {
    return new Sources(layout, version, times.intersection(range), cutoffs, runs, recents)
        .only(run -> run.info.timesIn(layout.timeColumn()).overlaps(range));
  }

  /** The same rows in objects of its own, which nothing in the tree changes or closes. */
  Sources detached() {
    PageCache cache = PageCache.forScanOf(runs.size());
    Cutoffs ownCutoffs = cutoffs.onlyCommon();
    List<Run> ownRuns = new ArrayList<>();
    for (Run run : runs) {
      ownRuns.add(run.detached(cache));
      cutoffs.of(run).forEach(cutoff -> ownCutoffs.add(cutoff, List.of(ownRuns.getLast())));
    }
    List<Batch> batches = new ArrayList<>();
    for (RecentRows recent : recents) {
      recent.forEachBatch(version, rows -> batches.add(cutoffs.kept(recent, rows)));
    }
    batches.removeIf(Batch::isEmpty);
    List<RecentRows> ownRecents = new ArrayList<>(1);
    if (!batches.isEmpty()) {
      ownRecents.add(new RecentRows(layout));
      batches.forEach(rows -> ownRecents.getFirst().add(0, rows));
    }
    return new Sources(layout, version, times, ownCutoffs, RunList.of(ownRuns), ownRecents);
  }

  /** What its rows take that are in no file. */
  long heapBytes() {
    long[] bytes = {runs.stream().mapToLong(Run::heapBytes).sum()};
    recents.forEach(
        recent -> recent.forEachBatch(version, rows -> bytes[0] += RowBytes.onHeap(rows)));
    return bytes[0];
  }

  /** Where a step of a scan is to end, so that it takes about this many rows. */
  long stepEnd(long from, int stepRows) {
    long rowCount = runs.rowCount();
    long length = runs.length();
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
    if (runs.size() > MANY_RUNS) {
      // Even one block of each would be too many rows. Hashes are even, so a share of the circle
      // serves.
      long points = Math.round(stepRows / rows * Arc.TURN) + 1;
      end = Math.min(end, from + points * Positions.KEY_SPAN);
    }
    for (Run run : runs) {
      long blocks = 2 + (long) (run.blockCount() * (stepRows / rows));
      end = Math.min(end, run.positionOf(run.firstBlock(from) + blocks));
    }
    return Math.clamp(end, from + 1, Positions.END);
  }

  /** At least as many rows as they add up to. */
  long rowCount() {
    long count = runs.rowCount();
    for (RecentRows recent : recents) {
      count += recent.rowCount(version);
    }
    return count;
  }

  /** About how many rows are in the blocks that lie wholly between two positions. */
  long innerRowCount(long from, long to) {
    long count = 0;
    for (Run run : runs) {
      count +=
          Math.max(0, run.firstBlock(to) - run.firstBlock(from) - 1L)
              * run.info.rowCount()
              / run.blockCount();
    }
    return count;
  }

  /** Has at least the rows at the positions from one up to another. */
  Gathering gather(long from, long to) {
    for (int place = 1; place < runs.size(); place++) {
      Run run = runs.get(place);
      if (run.isCold() && !run.isKnownToLack(from, to)) {
        run.prefetch(run.firstBlock(from), run.endBlock(to));
      }
    }
    Gathering rows = new Gathering(layout, times, cutoffs);
    long heldBytes = 0;
    for (Run run : runs) {
      if (heldBytes > UNFOLDED_BYTES_MAX) {
        rows.fold(from, to);
        heldBytes = 0;
      }
      int before = rows.rowCount();
      run.readRange(from, to, (block, fromRow, toRow) -> rows.add(run, block, fromRow, toRow));
      int taken = rows.rowCount() - before;
      if (taken > 0
          && layout.sumCount() == 0
          && run.info.length() > run.info.rowCount() * WIDE_ROW_BYTES) {
        heldBytes += taken * (run.info.length() / run.info.rowCount());
      }
    }
    for (RecentRows recent : recents) {
      recent.read(from, to, version, layout.timeColumn(), times, some -> rows.add(recent, some));
    }
    return rows;
  }

  /**
   * Adds each key's hash at least once, whether or not its rows have cancelled or are discarded.
   */
  void readKeyHashes(long from, long to, LongArrayList out) {
    for (Run run : runs) {
      run.readRange(from, to, (block, fromRow, toRow) -> out.add(block.keyHashes(fromRow, toRow)));
    }
    recents.forEach(recent -> recent.readKeyHashes(from, to, out::add));
  }
}
