package dev.dunlin.segment;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A cache of the rows of one store that expire next. Runs are sorted by hash, so to find the rows
 * of some times they must be read whole, and a horizon crosses each in thousands of steps. One such
 * {@link ExpiryPass pass} therefore keeps the rows of many steps.
 *
 * <p>A <em>stretch</em> has all rows of some times: those that its pass found at one version, and
 * those that have been added since. So merges do not concern it.
 */
final class ExpiringRows {
  /** The one that the horizon is in, and the next. Only a step that reaches further gets more. */
  static final int STRETCHES_MAX = 2;

  /** A stretch is given up once it is this many times as large as was planned. */
  private static final int OVERRUN_FACTOR = 4;

  private record Added(long epoch, Batch rows) {}

  private static final class Stretch {
    final long version;
    long bytesMax;
    final List<RowsByTime> found = new ArrayList<>();
    final List<Added> added = new ArrayList<>();

    /** Until its pass has been planned, it takes all rows from its start on. */
    TimeRange times;

    long halfway = Long.MAX_VALUE;
    long bytes;
    boolean isHeld = true;
    boolean isPlanned;

    /** Whether a step waits for it, and so reads it on the tree's own thread. */
    boolean isAwaited;

    /** Both are present while it is being read. */
    @Nullable ExpiryPass pass;

    @Nullable PinnedRows pinned;

    Stretch(long version, long earliest) {
      this.version = version;
      times = TimeRange.since(earliest);
    }
  }

  private final LsmTree tree;
  private final PageCache cache;
  private final Layout layout;

  /** In the order of their times, with no gaps. Only the last may be unfinished. */
  private final List<Stretch> stretches = new ArrayList<>(STRETCHES_MAX);

  /** The answer to the last question, which each step of a scan asks again. */
  private @Nullable Sources answer;

  /** The version before the last step that has asked for its rows. */
  long askedVersion = -1;

  /** The layout has the column by which the rows expire. */
  ExpiringRows(LsmTree tree, PageCache cache, Layout layout) {
    this.tree = tree;
    this.cache = cache;
    this.layout = layout;
  }

  int column() {
    return layout.timeColumn();
  }

  /** The store has been given some rows. */
  void add(long epoch, Batch rows) {
    answer = answer != null && answer.version() < epoch ? answer : null;
    stretches.forEach(stretch -> add(stretch, epoch, rows));
  }

  private void add(Stretch stretch, long epoch, Batch rows) {
    Batch own = stretch.isHeld ? layout.select(rows, stretch.times) : null;
    if (own != null && !own.isEmpty()) {
      stretch.added.add(new Added(epoch, own));
      // Until it is planned, the memtables hold nearly all of these too.
      count(stretch, stretch.isPlanned ? RowBytes.onHeap(own) : 0);
    }
  }

  /** A version's rows of some times, if it has them all. None of them has expired by then. */
  Optional<Sources> within(long version, TimeRange times) {
    if (answer == null || answer.version() != version || !answer.times().equals(times)) {
      List<Stretch> needed = stretches.stream().filter(one -> one.times.overlaps(times)).toList();
      boolean hasAll =
          covers(times) && needed.stream().allMatch(one -> one.isHeld && one.version <= version);
      answer = hasAll ? select(needed, version, times) : null;
    }
    return Optional.ofNullable(answer);
  }

  /** Whether there is work to do before a step can go up to the end of these times. */
  boolean lacks(TimeRange times) {
    return !covers(new TimeRange(times.latest(), times.latest()));
  }

  /** Whether these times may be longer than the second half of a stretch. */
  boolean areLong(TimeRange times) {
    Stretch last = doneCount() == 0 ? null : stretches.get(doneCount() - 1);
    return last == null || times.length() > (double) last.times.latest() - (double) last.halfway;
  }

  /** No stage will ask for an earlier time than this. */
  void forgetBefore(long time) {
    while (!stretches.isEmpty() && stretches.getFirst().times.latest() < time) {
      letGo(stretches.removeFirst());
    }
  }

  /**
   * The next work for the expected times, or else for those that follow. It may run on any thread,
   * and its result must then be run on this one, before any more is asked for.
   *
   * @param version no step of this epoch or an earlier one will ask for its rows
   * @param bytes the size of a new stretch
   */
  Optional<Supplier<Runnable>> nextJob(RowSet store, long version, TimeRange times, long bytes) {
    Stretch last = stretches.isEmpty() ? null : stretches.getLast();
    if (last != null && last.pass != null) {
      return last.isAwaited ? Optional.empty() : Optional.of(reading(last, last.pass));
    }
    if (last != null
        && ((!hasRoom(times) && !lacks(times))
            || times.latest() < last.halfway
            || last.times.latest() == Long.MAX_VALUE)) {
      return Optional.empty();
    }
    return begin(store, version, times, bytes);
  }

  /**
   * Does a part of the pass that a step lacks, and says whether more is left. The step would have
   * to read the same runs for its own rows, and so would each that follows. A pass that is on
   * another thread may be slow to end, so it is begun again here.
   *
   * @param version as for {@link #nextJob}
   */
  boolean readFor(RowSet store, long version, TimeRange times, long bytes) {
    if (covers(times)) {
      return false;
    }
    if (!stretches.isEmpty() && stretches.getFirst().times.earliest() > times.earliest()) {
      clear();
    } else if (isReading() && !stretches.getLast().isAwaited) {
      letGo(stretches.removeLast());
    }

    Stretch last = stretches.isEmpty() ? null : stretches.getLast();
    Optional<Supplier<Runnable>> job =
        last != null && last.pass != null
            ? Optional.of(reading(last, last.pass))
            : begin(store, version, times, bytes);
    if (job.isPresent()) {
      stretches.getLast().isAwaited = true;
      job.get().get().run();
    }
    return job.isPresent() && !covers(times);
  }

  /**
   * Adds a stretch that reaches to the end of some times, and gives its first job. It starts at a
   * version that all unfinished steps follow, since a shard that lags has logged many.
   */
  private Optional<Supplier<Runnable>> begin(
      RowSet store, long version, TimeRange times, long bytes) {
    Cutoff cutoff = store.cutoffAt(version);
    if (!stretches.isEmpty()
        && !cutoff.isNone()
        && cutoff.time() - 1 > stretches.getLast().times.latest()) {
      // The pass would see no row that has expired by its version.
      clear();
    }
    if (!cutoff.isNone() && cutoff.column() != column()) {
      return Optional.empty();
    }
    // The least long stands for NULL.
    long earliest =
        stretches.isEmpty()
            ? Math.max(Long.MIN_VALUE + 1, cutoff.time())
            : stretches.getLast().times.latest() + 1;

    Stretch next = new Stretch(version, earliest);
    PinnedRows pinned = store.withTime(column()).at(version).within(next.times).pin();
    ExpiryPass pass = new ExpiryPass(pinned.sources, tree.settings());
    next.pinned = pinned;
    next.pass = pass;
    stretches.add(next);
    tree.forEachLater(store.number(), version, (rows, epoch) -> add(next, epoch, rows));
    return Optional.of(planning(next, pass, Math.max(earliest, times.latest()), bytes));
  }

  void clear() {
    stretches.forEach(this::letGo);
    stretches.clear();
    answer = null;
  }

  private Supplier<Runnable> planning(Stretch stretch, ExpiryPass pass, long needed, long bytes) {
    return job(
        stretch,
        () -> pass.plan(needed, bytes),
        span -> {
          stretch.times = span.times();
          stretch.halfway = span.halfway();
          stretch.bytesMax = OVERRUN_FACTOR * span.bytes() + tree.settings().blockBytes();
          stretch.isPlanned = true;
          if (span.bytes() > Math.max(OVERRUN_FACTOR * bytes, tree.settings().memtableBytes())) {
            // So many rows leave at once that to read them from the runs wastes little.
            letGo(stretch);
            return;
          }
          stretch.added.replaceAll(
              some -> new Added(some.epoch(), layout.select(some.rows(), span.times())));
          count(stretch, stretch.added.stream().map(Added::rows).mapToLong(RowBytes::onHeap).sum());
        });
  }

  private Supplier<Runnable> reading(Stretch stretch, ExpiryPass pass) {
    return job(
        stretch,
        pass::advance,
        rows -> {
          if (pass.isDone()) {
            endPass(stretch);
          }
          rows.ifPresent(stretch.found::add);
          count(stretch, rows.map(RowsByTime::heapBytes).orElse(0L));
        });
  }

  /** The stretch may be let go of while its job is on another thread. */
  private static <T> Supplier<Runnable> job(Stretch stretch, Supplier<T> read, Consumer<T> take) {
    PinnedRows pinned = requireNonNull(stretch.pinned);
    return () -> {
      Optional<T> result = pinned.whileOpen(read);
      return () -> result.filter(_ -> stretch.isHeld).ifPresent(take);
    };
  }

  private boolean hasRoom(TimeRange next) {
    return stretches.stream().filter(one -> one.times.latest() >= next.earliest()).count()
        < STRETCHES_MAX;
  }

  private boolean isReading() {
    return !stretches.isEmpty() && stretches.getLast().pass != null;
  }

  private int doneCount() {
    return stretches.size() - (isReading() ? 1 : 0);
  }

  /** Whether the stretches that are not being read have all these times. */
  private boolean covers(TimeRange times) {
    int doneCount = doneCount();
    return doneCount > 0
        && stretches.getFirst().times.earliest() <= times.earliest()
        && times.latest() <= stretches.get(doneCount - 1).times.latest();
  }

  private void count(Stretch stretch, long moreBytes) {
    stretch.bytes += moreBytes;
    cache.filtersChanged(moreBytes);
    if (stretch.bytes > stretch.bytesMax) {
      letGo(stretch);
    }
    cache.trim();
  }

  private void letGo(Stretch stretch) {
    cache.filtersChanged(-stretch.bytes);
    stretch.bytes = 0;
    stretch.found.clear();
    stretch.added.clear();
    stretch.isHeld = false;
    endPass(stretch);
  }

  private static void endPass(Stretch stretch) {
    if (stretch.pinned != null) {
      stretch.pinned.close();
    }
    stretch.pinned = null;
    stretch.pass = null;
  }

  private Sources select(List<Stretch> needed, long version, TimeRange times) {
    Gathering all = new Gathering(layout, times);
    for (Stretch stretch : needed) {
      stretch.found.forEach(rows -> rows.select(times, all));
      stretch.added.stream()
          .filter(some -> some.epoch() <= version)
          .forEach(some -> all.add(some.rows()));
    }
    List<RecentRows> recents = new ArrayList<>(1);
    if (all.rowCount() > 0) {
      recents.add(new RecentRows(layout));
      try (RowBuffer rows = all.decode()) {
        recents.getFirst().add(0, rows.toBatch());
      }
    }
    return new Sources(
        layout, version, times, new Cutoffs(Cutoff.NONE), RunList.of(List.of()), recents);
  }
}
