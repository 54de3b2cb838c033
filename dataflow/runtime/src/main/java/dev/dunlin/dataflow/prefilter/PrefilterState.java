package dev.dunlin.dataflow.prefilter;

import com.carrotsearch.hppc.LongIntHashMap;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.operators.state.InputPart;
import dev.dunlin.operators.state.OperatorState;
import dev.dunlin.operators.state.Stores;
import dev.dunlin.operators.state.Warmable;
import dev.dunlin.segment.Snapshot;
import dev.dunlin.segment.TimeRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Step.HavingPrefilter} on one shard. The store has its rows, and what it releases is a
 * function of those alone, so it keeps no record of what it has released.
 *
 * <p>A window that begins while the state is in memory gets a cache of its own, which has all its
 * cells and so never reads. So does a busy window that began earlier, whose cache fills as its rows
 * come. All other windows share one cache, which reads each cell when it is new.
 */
public final class PrefilterState implements OperatorState, Warmable {
  private static final int WINDOWS_MAX = 64;

  /** Bounds the pause in which a cache grows. */
  private static final long INDEX_BYTES_MAX = 256L << 20;

  /** The memory budget usually comes first. This keeps the numbers of a cache's rows in range. */
  private static final long CACHE_BYTES_MAX = 4L << 30;

  /** A cache that took less than one in so many of an age's rows only serves late revisions. */
  private static final int QUIET_ONE_IN = 256;

  private static final int COMING_WINDOWS = 2;
  private static final int BUSY_ROWS_MIN = 8;

  /** An earlier window is past once it has not had most of the rows for so many calls. */
  private static final int PAST_CALLS = 8;

  /** Scanning this many rows costs about as much as one lookup. */
  private static final int FILLED_PER_ROW = 16;

  /** Nothing waits for a renewal, and all shards do theirs at about the same time. */
  private static final int RENEWED_PER_ROW = 3;

  private static final int IDLE_AGES_MAX = 8;
  private static final long LEAD_MAX = 1 << 20;

  private final Bounds bounds;
  private final Map<Long, Cache> byWindow = new TreeMap<>();

  /** The windows whose caches did not fit in this age. Filling them again would be in vain. */
  private final Set<Long> overgrown = new TreeSet<>();

  private Cache others;
  private long rowsInAge;
  private int idleAges;
  private long calls;
  private long busyWindow = Long.MIN_VALUE;
  private long releasedLead;

  private final class Cache {
    PrefilterCells cells;

    /** Takes the place of those once it is complete. */
    @Nullable PrefilterCells fresh;

    long rowsInAge;
    long busyAtCall;

    Cache(boolean isComplete) {
      cells = new PrefilterCells(bounds, isComplete);
    }

    long bytes() {
      return cells.bytes() + (fresh == null ? 0 : fresh.bytes());
    }
  }

  /** The rows of a change that one cache takes, and the cell of each. */
  @SuppressWarnings("ArrayRecordComponent") // Shares are never compared.
  private record Share(PrefilterCells cache, Batch rows, int[] cells) {}

  public PrefilterState(Step.HavingPrefilter step) {
    bounds = new Bounds(step);
    others = new Cache(false);
  }

  /** The rows that its caches of whole windows have looked at to find groups. */
  public long rowsWalked() {
    return byWindow.values().stream().mapToLong(cache -> cache.cells.rowsWalked()).sum();
  }

  /**
   * How far the rows of large cells lead twice the others, lately. Groups of small cells do not
   * count: they reach their bounds together as a window fills, and that passes with the window.
   */
  public long releasedLead() {
    return releasedLead;
  }

  @Override
  public void apply(List<InputPart> input, Stores stores, @Nullable Consumer<Batch> changes) {

    for (InputPart part : input) {
      Batch rows = part.rows();
      add(bounds.mask(rows.hasDeletes() ? Folding.consolidate(rows) : rows), stores, changes);
    }
    evict(cache ->
        cache.cells.indexBytes() > INDEX_BYTES_MAX || cache.cells.bytes() > CACHE_BYTES_MAX);
  }

  @Override
  public void warm(List<InputPart> stored, Stores stores) {
    apply(stored, stores, null);
  }

  @Override
  public void snapshot(Stores stores, Arc arc, Consumer<Batch> rows) {
    // Stored rows are never deletions, so these cells have no cause to read.
    PrefilterCells cells = new PrefilterCells(bounds, true);
    stores
        .saved(0)
        .scan(
            arc,
            stored -> {
              Batch masked = bounds.mask(stored);
              rows.accept(forAll(stored));
              cells.add(masked, cells.find(masked, stores), stores, rows);
            });
  }

  @Override
  public void age() {
    idleAges = rowsInAge == 0 ? idleAges + 1 : 0;
    List<Cache> coming = comingWindows();
    drop(cache ->
        idleAges >= IDLE_AGES_MAX
            || (cache.rowsInAge < rowsInAge / QUIET_ONE_IN && !coming.contains(cache)));
    byWindow.values().forEach(cache -> cache.rowsInAge = 0);
    overgrown.clear();
    others.rowsInAge = 0;
    rowsInAge = 0;
  }

  @Override
  public void expire(long time) {
    // The least long is the window of the rows with no time.
    byWindow.keySet().removeIf(window -> window > Long.MIN_VALUE && window < time);
  }

  @Override
  public void shrink() {
    evict(_ -> true);
  }

  @Override
  public void evictPast() {
    List<Cache> past =
        byWindow.entrySet().stream()
            .filter(each ->
                each.getKey() < busyWindow && calls - each.getValue().busyAtCall > PAST_CALLS)
            .map(Map.Entry::getValue)
            .toList();
    drop(past.subList(0, Math.ceilDiv(past.size(), 2))::contains);
  }

  @Override
  public void regrow() {
    overgrown.clear();
  }

  @Override
  public long bytes() {
    return others.cells.bytes() + byWindow.values().stream().mapToLong(Cache::bytes).sum();
  }

  private void add(Batch masked, Stores stores, @Nullable Consumer<Batch> out) {
    if (masked.isEmpty()) {
      return;
    }
    fillBusyWindow(masked, stores);
    List<Cache> caches = new ArrayList<>();
    Buckets buckets = new Buckets(cacheOfEach(masked, stores, caches), caches.size());
    List<Share> shares = new ArrayList<>(caches.size());
    for (int at = 0; at < caches.size(); at++) {
      Cache cache = caches.get(at);
      // The shared cache would cost a replica a read for nearly every row, and save a new owner
      // few.
      if (out != null || !cache.equals(others) || !others.cells.isEmpty()) {
        Batch own = buckets.take(masked, at);
        shares.add(new Share(cache.cells, own, cache.cells.find(own, stores)));
        cache.rowsInAge += own.size();
      }
    }
    Batch rows = bounds.withoutMask(masked);
    stores.add(0, rows);
    List<Batch> released = new ArrayList<>();
    for (Share share : shares) {
      share.cache().add(share.rows(), share.cells(), stores, out == null ? null : released::add);
    }
    byWindow.forEach((window, cache) -> renew(window, cache, masked, stores));
    count(masked, shares.stream().mapToLong(share -> share.cache().takeLargeMatchCount()).sum());
    if (out != null) {
      out.accept(forAll(rows));
      if (!released.isEmpty()) {
        out.accept(Batch.concat(released));
      }
    }
  }

  /**
   * A cache only appends, so under a retention it would grow for as long as its window lasts. It is
   * replaced by one that a scan fills meanwhile, which has only the rows that are left.
   */
  private void renew(long window, Cache cache, Batch masked, Stores stores) {
    if (cache.fresh == null && !cache.cells.isMostlyDeleted()) {
      return;
    }
    PrefilterCells fresh = cache.fresh == null ? new PrefilterCells(bounds, false) : cache.fresh;
    LongColumn windows = (LongColumn) masked.column(bounds.windowColumn());
    Batch own = masked.where(row -> windowAt(windows, row) == window);
    if (!own.isEmpty()) {
      fresh.follow(own, stores);
      fresh.fill((long) RENEWED_PER_ROW * own.size(), () -> storedIn(window, stores));
    }
    cache.cells = fresh.isComplete() ? fresh : cache.cells;
    cache.fresh = fresh.isComplete() ? null : fresh;
  }

  /** After a move or a restart, the window that takes most of the rows is not in memory. */
  private void fillBusyWindow(Batch masked, Stores stores) {
    LongColumn windows = (LongColumn) masked.column(bounds.windowColumn());
    long window = windowAt(windows, masked.size() / 2);
    int rowCount = 0;
    for (int row = 0; row < masked.size(); row++) {
      rowCount += windowAt(windows, row) == window ? 1 : 0;
    }
    if (rowCount < BUSY_ROWS_MIN || 2 * rowCount < masked.size()) {
      return;
    }
    calls++;
    busyWindow = window;
    if (byWindow.size() < WINDOWS_MAX) {
      byWindow.computeIfAbsent(window, _ -> new Cache(false));
    }
    Cache cache = byWindow.get(window);
    if (cache == null) {
      return;
    }
    cache.busyAtCall = calls;
    if (!overgrown.contains(window)) {
      cache.cells.fill((long) FILLED_PER_ROW * rowCount, () -> storedIn(window, stores));
    }
  }

  private static long windowAt(LongColumn windows, int row) {
    return windows.mark(row) == Marks.VALUE ? windows.values()[row] : Long.MIN_VALUE;
  }

  private static Snapshot storedIn(long window, Stores stores) {
    return stores.saved(0).within(new TimeRange(window, window));
  }

  /** For each row, the place of its cache in a list that this fills. */
  private int[] cacheOfEach(Batch masked, Stores stores, List<Cache> caches) {
    LongColumn windows = (LongColumn) masked.column(bounds.windowColumn());
    LongIntHashMap placeOfWindow = new LongIntHashMap();
    int[] places = new int[masked.size()];
    for (int row = 0; row < places.length; row++) {
      long window = windowAt(windows, row);
      boolean isAsBefore = row > 0 && window == windowAt(windows, row - 1);
      places[row] = isAsBefore ? places[row - 1] : placeOfWindow.getOrDefault(window, -1);
      if (places[row] < 0) {
        Cache cache = cacheOf(window, stores);
        if (!caches.contains(cache)) {
          caches.add(cache);
        }
        places[row] = caches.indexOf(cache);
        placeOfWindow.put(window, places[row]);
      }
    }
    return places;
  }

  private Cache cacheOf(long window, Stores stores) {
    Cache cache = byWindow.get(window);
    if (cache == null
        && byWindow.size() < WINDOWS_MAX
        && storedIn(window, stores).rowCount() == 0) {
      cache = new Cache(true);
      byWindow.put(window, cache);
    }
    return cache == null ? others : cache;
  }

  /** The windows just after the busiest. They are quiet only because they have hardly begun. */
  private List<Cache> comingWindows() {
    List<Cache> all = List.copyOf(byWindow.values());
    long mostRows = all.stream().mapToLong(cache -> cache.rowsInAge).max().orElse(0);
    return all.stream()
        .dropWhile(cache -> cache.rowsInAge < mostRows)
        .limit(1 + COMING_WINDOWS)
        .toList();
  }

  private void evict(Predicate<Cache> leaves) {
    byWindow.forEach((window, cache) -> {
      if (leaves.test(cache)) {
        overgrown.add(window);
      }
    });
    drop(leaves);
  }

  private void drop(Predicate<Cache> leaves) {
    // The shared cache may have a window's cells from before that window had a cache of its own.
    if (byWindow.values().removeIf(leaves) || leaves.test(others)) {
      others = new Cache(false);
    }
  }

  private void count(Batch masked, long releasedCount) {
    long matches = 0;
    for (Column words : masked.columns().subList(bounds.types.size(), masked.width())) {
      for (long word : ((LongColumn) words).values()) {
        matches += Long.bitCount(word);
      }
    }
    releasedLead =
        Math.clamp(releasedLead + releasedCount - 2 * (matches - releasedCount), 0, LEAD_MAX);
    rowsInAge += masked.size();
  }

  private static Batch forAll(Batch rows) {
    long[] tags = new long[rows.size()];
    Arrays.fill(tags, Step.HavingPrefilter.ALL_ROWS);
    return rows.withColumns(Step.concat(rows.columns(), List.of(new LongColumn(tags))));
  }
}
