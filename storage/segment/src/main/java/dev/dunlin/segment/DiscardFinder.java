package dev.dunlin.segment;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Looks for the stores whose oldest rows have all been taken back, as under a retention. Without
 * that, a row and its retraction go only in a merge of all the files between them.
 *
 * <p>What it finds depends on timing, so it only proposes. See {@link StateTree#discard}.
 */
final class DiscardFinder {
  /** A store is counted once it has had a retraction for every so many of its stored rows. */
  private static final int ROWS_PER_RETRACTION = 8;

  /** After a count in vain it waits for twice as many, since its retractions may be of any age. */
  private static final int DOUBLINGS_MAX = 4;

  /** A row that is only counted costs a small part of one that is scanned. */
  private static final int COUNTED_PER_SCANNED = 8;

  /** The tree's rows that are in no file yet. */
  interface Memtables {
    /** A time that none of a store's is before. */
    long earliest(long store, int column);
  }

  private static final class Candidate {
    final long store;
    Layout layout;
    long retractionCount;
    int doublings;
    boolean isQueued;
    @Nullable TimeTally tally;

    Candidate(long store, Layout layout) {
      this.store = store;
      this.layout = layout;
    }
  }

  private final OpenSegments files;
  private final Memtables memtables;
  private final SegmentSettings settings;
  private final Map<Long, Candidate> candidates = new HashMap<>();
  private final Deque<Candidate> queue = new ArrayDeque<>();
  private final List<Discard> found = new ArrayList<>();

  DiscardFinder(OpenSegments files, Memtables memtables, SegmentSettings settings) {
    this.files = files;
    this.memtables = memtables;
    this.settings = settings;
  }

  /** Hears of a new checkpoint's runs, and gives what it has found that holds at that cut. */
  List<Discard> cut(List<EncodedRun> runs) {
    for (EncodedRun run : runs) {
      RunInfo info = run.info();
      if (info.negativeRows() > 0 && info.layout().timeColumn() != Layout.NO_TIME) {
        note(info);
      }
    }
    List<Discard> discards =
        found.stream()
            .map(this::beforeMemtables)
            .filter(discard -> discard.before() > Long.MIN_VALUE)
            .toList();
    found.clear();
    return discards;
  }

  void forget(LongPredicate isGone) {
    candidates.values().removeIf(candidate -> !candidate.isQueued && isGone.test(candidate.store));
  }

  boolean hasWork() {
    return !queue.isEmpty();
  }

  /** Does a step of the first count. */
  void advance() {
    Candidate candidate = queue.getFirst();
    int column = candidate.layout.timeColumn();
    List<Run> runs = files.runsOf(candidate.store);
    TimeTally tally = candidate.tally == null ? begin(candidate, runs) : candidate.tally;
    candidate.tally = tally;
    if (tally == null || !runs.stream().allMatch(run -> TimeTally.canCount(run, column))) {
      finish(candidate, OptionalLong.empty());
    } else if (tally.advance(runs, (long) COUNTED_PER_SCANNED * settings.stepRows())) {
      finish(candidate, tally.cancelledBefore(runs));
    }
  }

  private void note(RunInfo info) {
    Candidate candidate =
        candidates.computeIfAbsent(info.store(), store -> new Candidate(store, info.layout()));
    if (candidate.isQueued) {
      return;
    }
    candidate.layout = info.layout();
    candidate.retractionCount += info.negativeRows();
    long earned = candidate.retractionCount >> candidate.doublings;
    if (earned >= settings.blockRows() && earned >= rowCount(info.store()) / ROWS_PER_RETRACTION) {
      candidate.retractionCount = 0;
      candidate.isQueued = true;
      queue.add(candidate);
    }
  }

  private long rowCount(long store) {
    return files.runsOf(store).stream().mapToLong(run -> run.info.rowCount()).sum();
  }

  /**
   * A recent retraction is of a row that was still there, so nothing from its time on can go yet.
   */
  private @Nullable TimeTally begin(Candidate candidate, List<Run> runs) {
    int column = candidate.layout.timeColumn();
    long earliest = Long.MAX_VALUE;
    long latest = Long.MIN_VALUE;
    for (Run run : runs) {
      TimeRange times = run.info.timesIn(column);
      earliest =
          Math.min(
              earliest,
              run.floors().stream().mapToLong(Floor::time).reduce(times.earliest(), Math::max));
      latest = Math.max(latest, times.latest());
    }
    long end = memtables.earliest(candidate.store, column);
    return earliest < end
        ? new TimeTally(column, new TimeRange(earliest, Math.min(latest, end - 1)))
        : null;
  }

  private void finish(Candidate candidate, OptionalLong before) {
    queue.removeFirst();
    candidate.isQueued = false;
    candidate.tally = null;
    candidate.doublings = before.isPresent() ? 0 : Math.min(DOUBLINGS_MAX, candidate.doublings + 1);
    before.ifPresent(
        time -> found.add(beforeMemtables(new Discard(candidate.store, candidate.layout, time))));
  }

  /** Only the files were counted, so a discard must stop short of every row that has come since. */
  private Discard beforeMemtables(Discard discard) {
    long earliest = memtables.earliest(discard.store(), discard.layout().timeColumn());
    return new Discard(discard.store(), discard.layout(), Math.min(discard.before(), earliest));
  }
}
