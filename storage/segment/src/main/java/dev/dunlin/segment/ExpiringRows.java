package dev.dunlin.segment;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A cache of the rows of one run that expire next. A run is sorted by hash, so to find the rows of
 * some times it must be read whole, and a horizon passes it in hundreds of steps. One such pass
 * therefore keeps the rows of many steps. The run never changes, so neither do these.
 */
final class ExpiringRows {
  /** A run is read about this many times while the horizon passes it. */
  private static final int PASSES = 16;

  private final Run run;
  private final PageCache cache;

  /** It has all the run's rows of these times. */
  private TimeRange held = TimeRange.NONE;

  private final List<Batch> batches = new ArrayList<>(0);
  private long bytes;

  /** The answer to the last question, which each step of a scan asks again. */
  private TimeRange asked = TimeRange.NONE;

  private @Nullable List<RecentRows> answer;

  ExpiringRows(Run run, PageCache cache) {
    this.run = run;
    this.cache = cache;
  }

  /** The run's rows of some times, as one source or none. Null if they are too many to hold. */
  @Nullable List<RecentRows> within(TimeRange times, SegmentSettings settings) {
    if (!times.equals(asked)) {
      asked = times;
      boolean isHeld = held.holds(times.earliest()) && held.holds(times.latest());
      answer = isHeld || load(times, settings) ? select(times) : null;
    }
    return answer;
  }

  void clear() {
    cache.filtersChanged(-bytes);
    bytes = 0;
    batches.clear();
    held = TimeRange.NONE;
  }

  private List<RecentRows> select(TimeRange times) {
    Layout layout = run.info.layout();
    List<Batch> found = new ArrayList<>(batches.size());
    for (Batch rows : batches) {
      found.add(layout.select(rows, times));
    }
    found.removeIf(Batch::isEmpty);
    if (found.isEmpty()) {
      return List.of();
    }
    RecentRows rows = new RecentRows(layout);
    rows.add(0, Batch.concat(found));
    return List.of(rows);
  }

  private boolean load(TimeRange times, SegmentSettings settings) {
    clear();
    TimeRange all = run.info.times();
    double ahead = ((double) all.latest() - (double) Math.max(all.earliest(), 0)) / PASSES;
    TimeRange wanted =
        new TimeRange(
            times.earliest(), Math.max(times.latest(), (long) ((double) times.latest() + ahead)));
    Sources sources =
        new Sources(
            run.info.layout(),
            Long.MAX_VALUE,
            wanted,
            new Cutoffs(Cutoff.NONE),
            RunList.of(List.of(run)),
            List.of());
    RowCursor cursor =
        new RowCursor(
            () -> sources, settings.memtableRows(), 0, Positions.END, UnaryOperator.identity());
    for (boolean more = true; more; ) {
      more = cursor.advance(this::hold);
      if (bytes > 0 && !cache.hasRoomForFilters(0)) {
        clear();
        return false;
      }
    }
    held = wanted;
    return true;
  }

  private void hold(Batch rows) {
    long more = RowBytes.onHeap(rows);
    batches.add(rows);
    bytes += more;
    cache.filtersChanged(more);
  }
}
