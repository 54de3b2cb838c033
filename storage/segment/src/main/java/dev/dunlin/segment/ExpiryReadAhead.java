package dev.dunlin.segment;

import com.carrotsearch.hppc.LongObjectHashMap;
import com.carrotsearch.hppc.cursors.LongObjectCursor;
import com.carrotsearch.hppc.procedures.ObjectProcedure;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Offload;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Reads the rows that are about to expire from a tree's stores, on other threads, and keeps them as
 * {@link ExpiringRows}. A step of a horizon then reads nothing from the files.
 *
 * <p>No answer rests on it: a step that finds its rows missing makes the pass by itself. But that
 * may take seconds, so a shard proposes no step while this {@link #isBehind}. Replays and spares
 * have no say in the steps, and pay once for each pass. The tree's thread uses it.
 */
public final class ExpiryReadAhead {
  /** A step may read about as much by itself as this many memtables hold. */
  private static final int UNREAD_MEMTABLES_MAX = 2;

  /** A store is read this many times while its rows all leave, if memory allows. */
  private static final int PASSES = 16;

  /** Takes the rows that the next steps of the horizons will ask for. */
  public interface Expectations {
    /** A store's rows from one time of a column up to another. */
    void expect(RowSet store, int column, long from, long to);
  }

  /**
   * @param length that of the store's runs
   * @param unreadBytes what a step would have to read of those
   */
  private record Expected(
      RowSet store, ExpiringRows rows, TimeRange times, long length, long unreadBytes) {}

  private final LsmTree tree;
  private final PageCache cache;
  private final List<Expected> expected = new ArrayList<>();
  private LongObjectHashMap<ExpiringRows> byStore = new LongObjectHashMap<>();
  private boolean isReading;
  private long finishedEpoch;

  /** An earlier version has rows that are gone, though no cutoff hides them any more. */
  private long lastLossEpoch;

  ExpiryReadAhead(LsmTree tree, PageCache cache) {
    this.tree = tree;
    this.cache = cache;
  }

  /**
   * Replaces all earlier expectations, and lets go of the rows of the other stores.
   *
   * @param finished nobody will ask for the rows of a step in this epoch, or in an earlier one
   */
  public void review(long finished, Consumer<Expectations> all) {
    LongObjectHashMap<ExpiringRows> former = byStore;
    byStore = new LongObjectHashMap<>();
    expected.clear();
    finishedEpoch = finished;
    all.accept((store, column, from, to) -> {
      // The least long stands for NULL.
      long earliest = Math.max(Long.MIN_VALUE + 1, from);
      TimeRange times = new TimeRange(earliest, Math.max(earliest + 1, to) - 1);
      if (!byStore.containsKey(store.number())) {
        expect(store.withTime(column), times, finished, former);
      }
    });
    for (LongObjectCursor<ExpiringRows> each : former) {
      // A step that nobody has expected may be in the middle of its pass.
      if (each.value.askedVersion < finished || !byStore.putIfAbsent(each.key, each.value)) {
        each.value.clear();
      }
    }
  }

  /** Lets go of all rows. */
  void clear() {
    byStore.values().forEach((ObjectProcedure<ExpiringRows>) ExpiringRows::clear);
    byStore.clear();
    expected.clear();
  }

  /** Whether a step that is not expected could have much to read. */
  public boolean hasLongFiles() {
    return tree.filesLength() > unreadBytesMax();
  }

  /** Whether the next step would have to read much that is on its way. */
  public boolean isBehind() {
    return isReading && lacksMuch();
  }

  /** Whether a step could be longer than the next, and still fit in what one pass keeps. */
  public boolean hasRoomForLongerSteps() {
    return expected.stream().noneMatch(each -> each.rows().areLong(each.times()));
  }

  /**
   * Has some more megabytes read, unless others still are. It goes on by itself only while the next
   * step lacks rows, so a call in each epoch spreads the work.
   */
  public void advance(Offload offload) {
    if (isReading) {
      return;
    }
    Optional<Supplier<Runnable>> job = nextJob(true).or(() -> nextJob(false));
    if (job.isPresent()) {
      isReading = true;
      offload.run(
          tree.settings().memtableBytes(),
          () -> {
            Runnable result = DamagedSegmentError.deferring(job.get());
            return () -> {
              result.run();
              isReading = false;
              if (expected.stream().anyMatch(each -> each.rows().lacks(each.times()))) {
                advance(offload);
              }
            };
          });
    }
  }

  void added(long store, long epoch, Batch rows) {
    ExpiringRows cached = byStore.isEmpty() ? null : byStore.get(store);
    if (cached != null) {
      cached.add(epoch, rows);
    }
  }

  /** See {@link ExpiringRows#within}. */
  Optional<Sources> within(long store, int column, long version, TimeRange times) {
    ExpiringRows cached = byStore.get(store);
    return cached == null || cached.column() != column
        ? Optional.empty()
        : cached.within(version, times);
  }

  /** See {@link ExpiringRows#readFor}. */
  boolean readFor(RowSet store, long version, TimeRange times) {
    SavedRuns runs = tree.savedRuns(store.number());
    int column = store.layout().timeColumn();
    ExpiringRows rows = byStore.get(store.number());
    long start = Math.min(version, startVersion());
    if (start < lastLossEpoch
        || times.earliest() > times.latest()
        || (rows != null && rows.column() != column)
        || runs.overlapping(column, times).rowCount <= tree.settings().stepRows()) {
      return false;
    }
    if (rows == null) {
      rows = new ExpiringRows(tree, cache, store.layout());
      byStore.put(store.number(), rows);
    }
    rows.askedVersion = Math.max(rows.askedVersion, version);
    return rows.readFor(store, start, times, stretchBytes(runs.length));
  }

  /** A store loses rows in an epoch, in some other way than by a rising horizon. */
  void forget(long store, long epoch) {
    lastLossEpoch = Math.max(lastLossEpoch, epoch);
    ExpiringRows cached = byStore.get(store);
    if (cached != null) {
      cached.clear();
    }
  }

  private void expect(
      RowSet store, TimeRange times, long finished, LongObjectHashMap<ExpiringRows> former) {
    SavedRuns runs = tree.savedRuns(store.number());
    int column = store.layout().timeColumn();
    // A step can read a small store by itself, and far rows would only take memory.
    if (runs.rowCount <= tree.settings().stepRows() || !isNear(runs.times(column), times)) {
      return;
    }
    ExpiringRows known = former.get(store.number());
    ExpiringRows rows =
        known != null && known.column() == column
            ? former.remove(store.number())
            : new ExpiringRows(tree, cache, store.layout());
    rows.forgetBefore(store.cutoffAt(finished).time());
    byStore.put(store.number(), rows);
    expected.add(
        new Expected(store, rows, times, runs.length, runs.overlapping(column, times).length));
  }

  private static boolean isNear(TimeRange stored, TimeRange next) {
    double passLength = stored.length() / PASSES;
    return (double) stored.earliest() - passLength / 2 <= (double) next.latest();
  }

  /** Of a store that lacks rows for the next step, or of one that does not. */
  private Optional<Supplier<Runnable>> nextJob(boolean isLacking) {
    long version = startVersion();
    for (Expected each : expected) {
      if (version >= lastLossEpoch && each.rows().lacks(each.times()) == isLacking) {
        Optional<Supplier<Runnable>> job =
            each.rows().nextJob(each.store(), version, each.times(), stretchBytes(each.length()));
        if (job.isPresent()) {
          return job;
        }
      }
    }
    return Optional.empty();
  }

  /** No step of this epoch or an earlier one is still to ask for its rows. */
  private long startVersion() {
    return Math.max(finishedEpoch, tree.readableFrom());
  }

  /** For a store whose runs have this length. */
  private long stretchBytes(long length) {
    double all = Math.max((double) length, expected.stream().mapToDouble(Expected::length).sum());
    double share = (double) cache.expiringBytesMax() / ExpiringRows.STRETCHES_MAX / all;
    return (long) (Math.min(1.0 / PASSES, share) * (double) length);
  }

  private boolean lacksMuch() {
    return expected.stream()
            .filter(each -> each.rows().lacks(each.times()))
            .mapToLong(Expected::unreadBytes)
            .sum()
        > unreadBytesMax();
  }

  private long unreadBytesMax() {
    return UNREAD_MEMTABLES_MAX * tree.settings().memtableBytes();
  }
}
