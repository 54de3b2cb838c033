package dev.dunlin.segment;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RowBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A cache of the rows of one run that expire next. A run is sorted by hash, so to find the rows of
 * some times it must be read whole, and a horizon passes it in hundreds of steps. One such pass
 * therefore keeps the rows of many steps. The run never changes, so neither do these.
 */
final class ExpiringRows {
  /** A run is read about this many times while the horizon passes it. */
  private static final int PASSES = 16;

  /** The same for a short one, while there is memory to spare. */
  private static final int SHORT_RUN_PASSES = 4;

  private final Run run;
  private final PageCache cache;

  /** In the order of their times, with no gaps. */
  private final List<Pass> passes = new ArrayList<>(1);

  /** The answer to the last question, which each step of a scan asks again. */
  private TimeRange asked = TimeRange.NONE;

  private @Nullable List<RecentRows> answer;

  /** The run's rows of some times, up to a position. Each batch is in the order of time. */
  private final class Pass {
    final TimeRange times;
    final List<Batch> batches = new ArrayList<>(1);
    long position;
    long bytes;

    Pass(TimeRange times) {
      this.times = times;
    }

    /** Returns false if the rows are too many to hold. */
    boolean readTo(long end, SegmentSettings settings) {
      Layout layout = run.info.layout();
      while (position < end) {
        Sources sources =
            new Sources(
                layout,
                Long.MAX_VALUE,
                times,
                new Cutoffs(Cutoff.NONE),
                RunList.of(List.of(run)),
                List.of());
        long to = sources.stepEnd(position, settings.memtableRows());
        Batch rows = sources.gather(position, to).toBatchByTime();
        position = to;
        if (rows != null) {
          long more = RowBytes.onHeap(rows);
          batches.add(rows);
          bytes += more;
          cache.filtersChanged(more);
          if (!cache.hasRoomForFilters(0)) {
            return false;
          }
        }
      }
      return true;
    }

    void select(TimeRange wanted, List<Batch> found) {
      for (Batch rows : batches) {
        LongColumn sorted = (LongColumn) rows.column(run.info.layout().timeColumn());
        int from = countWhile(sorted, time -> time < wanted.earliest());
        int to = countWhile(sorted, time -> time <= wanted.latest());
        if (from < to) {
          found.add(rows.slice(from, to));
        }
      }
    }
  }

  ExpiringRows(Run run, PageCache cache) {
    this.run = run;
    this.cache = cache;
  }

  /** The run's rows of some times, as one source or none. Null if they are too many to hold. */
  @Nullable List<RecentRows> within(TimeRange times, SegmentSettings settings) {
    if (!times.equals(asked)) {
      asked = times;
      TimeRange all = run.info.times();
      TimeRange own = new TimeRange(Math.max(times.earliest(), all.earliest()), times.latest());
      answer = load(own, settings) ? select(own) : null;
    }
    return answer;
  }

  /**
   * Does a part of the next pass as the horizon comes near it, so that no step of the horizon has
   * to read a long run whole.
   */
  void readAhead(long horizon, SegmentSettings settings) {
    TimeRange all = run.info.times();
    boolean isBegun = !passes.isEmpty() && passes.getLast().times.earliest() > horizon;
    long start = all.earliest();
    if (!passes.isEmpty()) {
      TimeRange last = passes.getLast().times;
      if (!isBegun && last.latest() >= all.latest()) {
        return;
      }
      start = isBegun ? last.earliest() : last.latest() + 1;
    }

    // It begins half a pass ahead, and ends a quarter ahead.
    double dueShare = 2 - 4 * ((double) start - (double) horizon) / passLength(settings);
    if (start <= horizon || dueShare <= 0 || (!isBegun && cache.areFiltersCrowded())) {
      return;
    }
    if (!isBegun) {
      addPass(start, start, settings);
    }
    if (!passes
        .getLast()
        .readTo((long) (Math.min(1, dueShare) * (double) Positions.END), settings)) {
      drop(passes.removeLast());
    }
  }

  void clear() {
    passes.forEach(this::drop);
    passes.clear();
  }

  private boolean load(TimeRange times, SegmentSettings settings) {
    while (!passes.isEmpty() && !passes.getFirst().times.holds(times.earliest())) {
      drop(passes.removeFirst());
    }
    if (passes.isEmpty()) {
      addPass(times.earliest(), times.latest(), settings);
    } else if (passes.getLast().times.latest() < times.latest()) {
      addPass(passes.getLast().times.latest() + 1, times.latest(), settings);
    }
    for (Pass pass : passes) {
      if (pass.times.overlaps(times) && !pass.readTo(Positions.END, settings)) {
        clear();
        return false;
      }
    }
    return true;
  }

  /** It reaches a pass's length beyond the times that are needed. */
  private void addPass(long earliest, long latestNeeded, SegmentSettings settings) {
    long latest = (long) ((double) latestNeeded + passLength(settings));
    passes.add(new Pass(new TimeRange(earliest, Math.max(latestNeeded, latest))));
  }

  private double passLength(SegmentSettings settings) {
    TimeRange all = run.info.times();
    boolean isShort = run.info.rowCount() <= settings.memtableRows() && cache.hasSpareRoom();
    double length = Math.max(1, (double) all.latest() - (double) Math.max(all.earliest(), 0));
    return length / (isShort ? SHORT_RUN_PASSES : PASSES);
  }

  private void drop(Pass pass) {
    cache.filtersChanged(-pass.bytes);
  }

  private List<RecentRows> select(TimeRange times) {
    List<Batch> found = new ArrayList<>(0);
    for (Pass pass : passes) {
      if (pass.times.overlaps(times)) {
        pass.select(times, found);
      }
    }
    if (found.isEmpty()) {
      return List.of();
    }
    RecentRows rows = new RecentRows(run.info.layout());
    rows.add(0, Batch.concat(found));
    return List.of(rows);
  }

  private static int countWhile(LongColumn sorted, LongPredicate test) {
    int low = 0;
    for (int high = sorted.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (test.test(Layout.timeAt(sorted, middle))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
