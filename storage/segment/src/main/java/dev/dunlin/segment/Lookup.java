package dev.dunlin.segment;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Finds the rows of some targets. The filters and indexes first say where each may be. Blocks are
 * then read for a few targets at a time, so that the memory stays bounded.
 */
final class Lookup {
  /** A target whose blocks hold more rows than this many steps of a scan is scanned by itself. */
  private static final int SLICE_STEPS = 4;

  /** A block that is only held counts as this part of its rows. */
  private static final int HELD_BLOCK_PART = 8;

  /** Asking this many runs' filters costs about as much as reading a block. */
  private static final int RUNS_FOR_EACH_BLOCK = 8;

  private final Sources sources;
  private final Targets targets;
  private final int runCount;
  private final SegmentSettings settings;
  private final Map<Run, Hits> inRuns = new LinkedHashMap<>();
  private final Map<RecentRows, Hits> inRecents = new LinkedHashMap<>();

  /** For each rank, how many rows may have to be decoded. */
  private final long[] costs;

  Lookup(Sources sources, Targets targets, SegmentSettings settings) {
    this.sources = sources;
    this.targets = targets;
    this.settings = settings;
    costs = new long[targets.size()];
    int[] passed = new int[targets.size()];
    List<Run> runs = targets.mayBeIn(sources.runs());
    runCount = runs.size();
    // The first one is read at once.
    for (int place = 1; place < runCount && runs.getFirst().isCold(); place++) {
      runs.get(place).prefetchIndex(targets);
    }
    runs.forEach(run -> locate(run, passed));
    for (RecentRows recent : sources.recents()) {
      Hits hits = new Hits();
      recent.find(targets, sources.version(), hits);
      if (!hits.ranks.isEmpty()) {
        inRecents.put(recent, hits);
      }
    }
  }

  /** About what it takes, counted in blocks that are read. */
  long cost() {
    long cost = runCount / RUNS_FOR_EACH_BLOCK;
    for (Hits hits : inRuns.values()) {
      cost += hits.ranks.size();
    }
    return cost;
  }

  /** About how many targets no source has. */
  int absentCount() {
    int count = 0;
    for (long cost : costs) {
      count += cost == 0 ? 1 : 0;
    }
    for (Hits hits : inRecents.values()) {
      for (int i = 0; i < hits.ranks.size(); i++) {
        int rank = hits.ranks.get(i);
        count -= costs[rank] == 0 && (i == 0 || hits.ranks.get(i - 1) != rank) ? 1 : 0;
      }
    }
    return count;
  }

  void read(Consumer<Batch> out) {
    if (inRuns.isEmpty() && inRecents.isEmpty()) {
      return;
    }
    for (int from = 0, to; from < costs.length; from = Math.max(to, from + 1)) {
      to = sliceEnd(from);
      if (to == from) {
        cursor(() -> sources, targets, from, settings).forEachRemaining(out);
      } else {
        readSlice(from, to, out);
      }
    }
  }

  /** Reads the first targets, and says how many. That is none if the first needs a scan. */
  int readFirst(Consumer<Batch> out) {
    int to = sliceEnd(0);
    readSlice(0, to, out);
    return to;
  }

  /** The rank after the targets that can be read together with this one. */
  private int sliceEnd(int from) {
    long costLeft = (long) SLICE_STEPS * settings.stepRows();
    int to = from;
    while (to < costs.length && costs[to] <= costLeft) {
      costLeft -= costs[to++];
    }
    return to;
  }

  /** A scan of one target. */
  static RowCursor cursor(
      Supplier<Sources> sources, Targets targets, int rank, SegmentSettings settings) {
    return new RowCursor(
        sources,
        settings.stepRows(),
        targets.starts()[rank],
        targets.span(),
        rows -> rows.where(row -> targets.matches(rank, rows, row)));
  }

  private void locate(Run run, int[] passed) {
    int count = run.filter(targets, passed);
    if (count == 0) {
      return;
    }
    Hits hits = new Hits();
    for (int i = 0; i < count; i++) {
      long start = targets.starts()[passed[i]];
      int from = run.firstBlock(start);
      int to = run.endBlock(start + targets.span());
      hits.add(passed[i], from, to);
      // A block is held as bytes, and only the rows that match are decoded.
      costs[passed[i]] +=
          Math.ceilDiv(settings.blockRows(), HELD_BLOCK_PART)
              + (long) (to - from - 1) * settings.blockRows();
      // A block is far longer than usual only if it has a very wide row.
      for (int block = from; block < Math.min(to, from + 2); block++) {
        costs[passed[i]] +=
            Math.max(0, run.lengthOf(block) - 2 * settings.blockBytes())
                / SegmentSettings.ROW_BYTES;
      }
    }
    inRuns.put(run, hits);
  }

  private void readSlice(int fromRank, int toRank, Consumer<Batch> out) {
    prefetch(fromRank, toRank);
    Gathering parts = new Gathering(sources.layout(), sources.times(), sources.cutoffs());
    inRuns.forEach((run, hits) -> readBlocks(run, hits, fromRank, toRank, parts));
    inRecents.forEach((recent, hits) -> {
      int from = hits.skipTo(fromRank);
      recent.gather(
          Arrays.copyOfRange(hits.froms.buffer, from, hits.skipTo(toRank)),
          rows -> parts.add(recent, rows));
    });
    Batch rows = parts.toBatch(0, Positions.END);
    if (rows != null) {
      out.accept(rows);
    }
  }

  /** The first block is left out, since it is read at once. */
  private void prefetch(int fromRank, int toRank) {
    boolean isFirst = true;
    for (Map.Entry<Run, Hits> inRun : inRuns.entrySet()) {
      Run run = inRun.getKey();
      Hits hits = inRun.getValue();
      if (!run.isCold()) {
        continue;
      }
      int first = hits.skipTo(fromRank);
      for (int hit = first; hit < hits.ranks.size() && hits.ranks.get(hit) < toRank; hit++) {
        if (!isFirst && (hit == first || hits.tos.get(hit) > hits.tos.get(hit - 1))) {
          run.prefetch(hits.froms.get(hit), hits.tos.get(hit));
        }
        isFirst = false;
      }
    }
  }

  /** Targets whose blocks overlap are read together, so that no block is read twice. */
  private void readBlocks(Run run, Hits hits, int fromRank, int toRank, Gathering parts) {
    IntArrayList rows = new IntArrayList();
    int next = hits.skipTo(fromRank);
    for (int end = hits.skipTo(toRank); next < end; ) {
      int first = next++;
      while (next < end && hits.froms.get(next) < hits.tos.get(next - 1)) {
        next++;
      }
      int firstRank = hits.ranks.get(first);
      int endRank = hits.ranks.get(next - 1) + 1;
      run.read(
          hits.froms.get(first),
          hits.tos.get(next - 1),
          block -> {
            rows.clear();
            targets.select(block, firstRank, endRank, rows);
            parts.add(run, block, rows.buffer, rows.size());
          });
    }
  }
}
