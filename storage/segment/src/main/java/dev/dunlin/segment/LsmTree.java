package dev.dunlin.segment;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongObjectHashMap;
import com.carrotsearch.hppc.cursors.LongObjectCursor;
import com.carrotsearch.hppc.procedures.LongLongProcedure;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Offload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's state: a log-structured tree of numbered <em>stores</em>, each the sum of the
 * weighted rows that were added to it. One thread uses it.
 *
 * <p>A version is the segments of a {@link SegmentManifest} and the memtables since. The rows
 * between two cuts become the runs of one new segment, which the caller saves. Their memtables go
 * once a manifest has that segment, and no earlier version is wanted. So nothing is ever undone or
 * loaded.
 */
public final class LsmTree {
  /** What encoding a memtable costs before its first row, counted in bytes of rows. */
  private static final int MEMTABLE_COST_BYTES = 2048;

  private static final int STEP_PAGES = 16;

  /** Small memtables are encoded together, until they make this part of a full one. */
  private static final int JOBS_IN_MEMTABLE = 4;

  /** How often it looks for the key filters of stores that are gone. */
  private static final int SWITCHES_BETWEEN_SWEEPS = 16;

  /** The runs of the epochs {@code (after, through]}, in the order of their stores. */
  public record Checkpoint(long after, long through, List<EncodedRun> runs) {}

  /** The memtables between two cuts. Tables and early stages run ahead, so there may be several. */
  private static final class Generation {
    final long after;
    final List<Memtable> memtables = new ArrayList<>();
    final LongObjectHashMap<Memtable> open = new LongObjectHashMap<>();
    long through = Long.MAX_VALUE;
    int encodedCount;

    /** One is for its epochs that have not finished. */
    int holdCount = 1;

    boolean isSealed;
    boolean isTaken;
    boolean hasVersions = true;

    Generation(long after) {
      this.after = after;
    }
  }

  private record Due(Generation generation, Memtable memtable) {}

  private final SegmentSettings settings;
  private final PageCache cache = new PageCache(Long.MAX_VALUE);
  private final LookupCosts lookupCosts = new LookupCosts();
  private final ExpiryReadAhead expiryReadAhead = new ExpiryReadAhead(this, cache);
  private final OpenSegments files;
  private final Deque<SegmentManifest> offered = new ArrayDeque<>();
  private final List<Generation> generations = new ArrayList<>(List.of(new Generation(0)));
  private final LongObjectHashMap<List<Memtable>> memtablesByStore = new LongObjectHashMap<>();
  private final LongObjectHashMap<KeyFilter> keyFilters = new LongObjectHashMap<>();
  private final Deque<Due> due = new ArrayDeque<>();

  /** Each with the first epoch that lacks its stores. */
  private final Map<StoreHorizon, Long> horizons = new LinkedHashMap<>();

  /** Those that were seen to have no rows, and have had no memtable since. */
  private final LongHashSet emptyStores = new LongHashSet();

  private long switchCount;
  private long readableFrom;
  private long memtableBytes;
  private boolean isEncoding;

  /** Whether a cut has been sealed, or a memtable encoded, since it last advanced. */
  private boolean hasNews;

  /** An empty tree at epoch 0, for the shard that holds some points of the ring. */
  public LsmTree(LongPredicate shardHolds, SegmentSettings settings) {
    this.settings = settings;
    files = new OpenSegments(shardHolds, cache);
  }

  /** Starts from a cut, and forgets all that has been added. It has had no cut of its own. */
  public void startFrom(SegmentManifest manifest) {
    // Two manifests of one cut add up to the same rows.
    if (manifest.cut() != files.manifest().cut()) {
      dropKeyFilters(_ -> true);
    }
    restart(manifest);
  }

  /**
   * As {@link #startFrom}, for the end of an increment that follows the present cut. The present
   * manifest is released, so its files must be held open in another way.
   */
  public void extend(Increment.Reader increment) {
    SegmentManifest before = files.manifest();
    check(increment.after() == before.cut(), "an increment does not follow the tree's cut");
    for (LongObjectCursor<KeyFilter> filter : keyFilters) {
      if (filter.value.isInUse()) {
        filter.value.add(increment.keyHashes(filter.key));
      }
    }
    restart(
        new SegmentManifest(
            increment.through(),
            Lists.concat(before.segments(), List.of(increment.segment())),
            () -> {}));
  }

  private void restart(SegmentManifest manifest) {
    check(generations.size() == 1 && offered.isEmpty(), "the tree has been in use");
    generations.getFirst().memtables.forEach(this::remove);
    due.clear();
    expiryReadAhead.clear();
    emptyStores.clear();
    files.switchTo(manifest);
    generations.set(0, new Generation(manifest.cut()));
    readableFrom = manifest.cut();
    horizons.values().removeIf(closed -> closed <= readableFrom);
  }

  public RowSet open(long store, Layout layout) {
    return new RowSet(this, store, layout, true, null);
  }

  /** For stores whose rows expire by time. It has to be closed. */
  public StoreHorizon newHorizon() {
    StoreHorizon horizon = new StoreHorizon(this);
    horizons.put(horizon, Long.MAX_VALUE);
    return horizon;
  }

  void closeHorizon(StoreHorizon horizon, long epoch) {
    horizons.replace(horizon, epoch);
    emptyStores.clear();
  }

  long filesCut() {
    return files.manifest().cut();
  }

  /** No earlier version is read, or has its rows or its checkpoint still to come. */
  long earliestVersionInUse() {
    int place = 0;
    while (generations.get(place).isSealed) {
      place++;
    }
    return Math.min(readableFrom, generations.get(place).after);
  }

  /** An epoch is a cut. To be said before anything is added in a later one. */
  public void cutAt(long epoch) {
    generations.getLast().through = epoch;
    generations.add(new Generation(epoch));
  }

  public boolean isCut(long epoch) {
    return generationOf(epoch).through == epoch;
  }

  /** A cut's epoch has finished. Nothing more will be added up to it, but under a {@link #hold}. */
  public void seal(long cut) {
    release(generationOf(cut));
  }

  /**
   * Lets rows of an unfinished epoch be added later. Its checkpoint waits until the result is run.
   */
  public Runnable hold(long epoch) {
    Generation generation = generationOf(epoch);
    check(!generation.isSealed, "a finished epoch was held");
    generation.holdCount++;
    return () -> release(generation);
  }

  private void release(Generation generation) {
    if (--generation.holdCount == 0) {
      horizons.values().removeIf(closed -> closed <= generation.through);
      horizons.keySet().forEach(horizon -> horizon.recordAt(generation.after, generation.through));
      generation.isSealed = true;
      hasNews = true;
      for (Memtable memtable : generation.memtables) {
        if (memtable.equals(generation.open.get(memtable.store))) {
          queue(generation, memtable);
        }
      }
      generation.open.release();
    }
  }

  /** Whether to {@link #advance} now, and then to take checkpoints. */
  public boolean hasWork() {
    return (!due.isEmpty() && !isEncoding) || hasNews;
  }

  /** Encodes some memtables on this thread. */
  public void advance() {
    advance(Offload.NONE);
  }

  /** Has some memtables encoded, unless others still are. They can be read meanwhile. */
  public void advance(Offload offload) {
    hasNews = false;
    if (!isEncoding && !due.isEmpty()) {
      isEncoding = true;
      encodeSome(offload, () -> isEncoding = false);
    }
  }

  private void encodeSome(Offload offload, Runnable done) {
    List<Due> some = new ArrayList<>();
    long bytes = 0;
    while (!due.isEmpty() && bytes < settings.memtableBytes() / JOBS_IN_MEMTABLE) {
      some.add(due.removeFirst());
      bytes += some.getLast().memtable().heapBytes() + MEMTABLE_COST_BYTES;
    }
    offload.run(
        bytes,
        () -> {
          List<List<EncodedRun>> runs =
              some.stream().map(each -> each.memtable().encode()).toList();
          return () -> {
            for (int i = 0; i < runs.size(); i++) {
              takeEncoded(some.get(i), runs.get(i));
            }
            done.run();
          };
        });
  }

  private void takeEncoded(Due finished, List<EncodedRun> runs) {
    Memtable memtable = finished.memtable();
    memtableBytes -= memtable.heapBytes();
    memtable.setEncoded(runs);
    memtableBytes += memtable.heapBytes();
    finished.generation().encodedCount++;
    hasNews = true;
  }

  /** Gives each sealed cut's runs once, in order, when they are all encoded. */
  public List<Checkpoint> takeCheckpoints() {
    List<Checkpoint> taken = new ArrayList<>();
    for (Generation each : generations) {
      if (!each.isSealed || each.encodedCount < each.memtables.size()) {
        break;
      }
      if (!each.isTaken) {
        each.isTaken = true;
        each.memtables.stream().filter(one -> !one.keepsVersions()).forEach(this::dropRecent);
        taken.add(new Checkpoint(each.after, each.through, runsOf(each)));
      }
    }
    return taken;
  }

  /** A manifest to read from, once no earlier version is wanted. The tree releases it. */
  public void offer(SegmentManifest manifest) {
    SegmentManifest newest = offered.isEmpty() ? files.manifest() : offered.getLast();
    if (manifest.cut() < newest.cut()) {
      manifest.release().run();
    } else {
      offered.add(manifest);
      forgetBefore(readableFrom);
    }
  }

  /** No version below this one will be read again. */
  public void forgetBefore(long version) {
    readableFrom = Math.max(readableFrom, version);
    long settled = files.manifest().cut();
    for (Generation each : generations) {
      if (each.isTaken && each.through <= readableFrom) {
        settled = each.through;
        if (each.hasVersions) {
          each.hasVersions = false;
          each.memtables.forEach(this::dropRecent);
        }
      }
    }
    while (!offered.isEmpty() && offered.getFirst().cut() <= settled) {
      files.switchTo(offered.removeFirst());
      if (++switchCount % SWITCHES_BETWEEN_SWEEPS == 0) {
        dropKeyFilters(store ->
            !memtablesByStore.containsKey(store) && files.manifest().layoutOf(store).isEmpty());
      }
    }
    while (generations.getFirst().through <= files.manifest().cut()) {
      generations.removeFirst().memtables.forEach(this::remove);
    }
  }

  /** Counts as lookups of so many new keys, which another owner of the shard has made. */
  public void noteNewKeys(long store, Layout layout, int count) {
    keyFilter(store).noteLookup(latestSources(store, layout), count);
  }

  /**
   * Does a step of what lookups in a store would have to do first, and says if more may be left.
   */
  public boolean prepareLookups(long store, Layout layout) {
    return loadIndex(store) || keyFilter(store).tend(() -> latestSources(store, layout));
  }

  public ExpiryReadAhead expiryReadAhead() {
    return expiryReadAhead;
  }

  SavedRuns savedRuns(long store) {
    return files.runsOf(store);
  }

  long filesLength() {
    return files.manifest().segments().stream().mapToLong(Segment::length).sum();
  }

  /** Keeps the present files open until the result is run, on any thread. */
  Runnable holdFiles() {
    return files.hold();
  }

  /** The earliest version that may be read. */
  long readableFrom() {
    return readableFrom;
  }

  /** Gives the rows that a store has been given after a version, each with its epoch. */
  void forEachLater(long store, long version, ObjLongConsumer<Batch> out) {
    memtablesByStore
        .getOrDefault(store, List.of())
        .forEach(one -> one.forEachLater(version, cache, out));
  }

  Sources latestSources(long store, Layout layout) {
    return sources(store, layout, Long.MAX_VALUE, TimeRange.ALL, null);
  }

  private boolean loadIndex(long store) {
    int pagesLeft = STEP_PAGES;
    for (Run run : new RunList(files.runsOf(store), List.of())) {
      pagesLeft -= run.loadPages(pagesLeft);
    }
    return pagesLeft == 0;
  }

  /** How much memory the segments' indexes and filters may take. */
  public void limitCache(long bytes) {
    cache.limitTo(bytes);
    cache.trim();
  }

  /** Gives each store's bytes in each of the files that has any. */
  public void forEachStoredLength(LongLongProcedure action) {
    for (Segment segment : files.manifest().segments()) {
      Directory runs = segment.directory();
      for (int place = 0; place < runs.size(); place++) {
        action.apply(runs.store(place), runs.length(place));
      }
    }
  }

  /** The memory of the rows that are not read from files yet. */
  public long memtableBytes() {
    return memtableBytes;
  }

  /** The size at which one memtable is full. */
  public long memtableBytesMax() {
    return settings.memtableBytes();
  }

  public LookupCosts lookupCosts() {
    return lookupCosts;
  }

  /** The least limit that leaves room for its key filters, and for some pages beside those. */
  public long cacheBytesNeeded() {
    return cache.bytesNeeded();
  }

  public long cacheBytes() {
    return cache.bytes();
  }

  public SegmentSettings settings() {
    return settings;
  }

  /** Releases its manifests. Nothing may be read afterwards. */
  public void close() {
    offered.forEach(manifest -> manifest.release().run());
    offered.clear();
    expiryReadAhead.clear();
    dropKeyFilters(_ -> true);
    files.switchTo(SegmentManifest.EMPTY);
  }

  void add(
      long store, Layout layout, long epoch, Batch rows, boolean keepsVersions, boolean expires) {
    Memtable memtable = memtable(store, layout, epoch);
    memtableBytes += memtable.add(epoch, rows, keepsVersions, expires);
    expiryReadAhead.added(store, epoch, rows);
    KeyFilter filter = keyFilters.get(store);
    if (filter != null && filter.isInUse()) {
      filter.add(layout.keyHashes(rows));
    }
    if (memtable.isFull()) {
      closeMemtable(store, epoch);
    }
  }

  /** Later rows go to another memtable than the open one. */
  void closeMemtable(long store, long epoch) {
    Generation generation = generationOf(epoch);
    queue(generation, generation.open.remove(store));
  }

  Memtable memtable(long store, Layout layout, long epoch) {
    Generation generation = generationOf(epoch);
    check(!generation.isSealed && epoch > generation.after, "rows came for a finished epoch");
    Memtable memtable = generation.open.get(store);
    if (memtable == null || !memtable.takes(epoch, layout)) {
      if (memtable != null) {
        queue(generation, memtable);
      }
      List<Memtable> others = memtablesByStore.get(store);
      if (others == null) {
        others = new ArrayList<>(4);
        memtablesByStore.put(store, others);
        emptyStores.remove(store);
      }
      memtable =
          new Memtable(store, layout, settings, others.isEmpty() ? 0 : others.getLast().rowCount());
      generation.open.put(store, memtable);
      generation.memtables.add(memtable);
      others.add(memtable);
    }
    return memtable;
  }

  KeyFilter keyFilter(long store) {
    KeyFilter filter = keyFilters.get(store);
    if (filter == null) {
      filter = new KeyFilter(cache, settings);
      keyFilters.put(store, filter);
    }
    return filter;
  }

  private void dropKeyFilters(LongPredicate ofStore) {
    for (long store : keyFilters.keys().toArray()) {
      if (ofStore.test(store)) {
        keyFilters.remove(store).clear();
      }
    }
  }

  /** Whether a store has any, even if they have cancelled or expired. */
  boolean hasRows(long store) {
    if (emptyStores.contains(store)) {
      return false;
    }
    List<Memtable> memtables = memtablesByStore.getOrDefault(store, List.of());
    for (Memtable memtable : memtables) {
      if (memtable.rowCount() > 0) {
        return true;
      }
    }
    boolean hasSavedRows = files.manifest().hasRows(store);
    if (!hasSavedRows && memtables.isEmpty()) {
      emptyStores.add(store);
    }
    return hasSavedRows;
  }

  long discardedBefore(long store) {
    return memtablesByStore.getOrDefault(store, List.of()).stream()
        .mapToLong(Memtable::discardedBefore)
        .reduce(files.manifest().discardedBefore(store), Math::max);
  }

  Sources sources(
      long store,
      Layout layout,
      long version,
      TimeRange times,
      StoreHorizon.@Nullable OfStore horizon) {
    // An epoch whose rows are still being added can be read by those who add them.
    if (version < readableFrom && version <= earliestVersionInUse()) {
      throw new AssertionError("version %d was read after %d".formatted(version, readableFrom));
    }
    int column = layout.timeColumn();
    List<Run> runs = new ArrayList<>();
    List<RecentRows> recents = new ArrayList<>();
    for (Memtable memtable : memtablesByStore.getOrDefault(store, List.of())) {
      memtable.addSources(version, cache, runs, recents);
    }
    Cutoff common = horizon == null ? Cutoff.NONE : horizon.cutoffAt(version);
    Cutoffs cutoffs = new Cutoffs(common);
    files.addCutoffs(store, cutoffs);
    if (horizon != null) {
      horizon.forEachEnded(
          files.manifest().cut(),
          version,
          (cutoff, epoch) -> cutoffs.add(cutoff, sourcesBefore(store, epoch, version)));
    }
    SavedRuns saved = files.runsOf(store).unexpired(common);
    if (!cutoffs.areUniform()) {
      runs.addAll(0, new RunList(saved, List.of()));
      saved = SavedRuns.NONE;
    }
    runs.removeIf(cutoffs::takeAllOf);

    if (!times.equals(TimeRange.ALL)) {
      saved = saved.overlapping(column, times);
      runs.removeIf(run -> !run.info.timesIn(column).overlaps(times));
      recents.removeIf(recent -> !recent.times(version, column).overlaps(times));
    }
    return new Sources(layout, version, times, cutoffs, new RunList(saved, runs), recents);
  }

  /** A version's runs and recent rows from before an epoch that is later than the files. */
  private List<Object> sourcesBefore(long store, long epoch, long version) {
    List<Run> runs = new ArrayList<>(new RunList(files.runsOf(store), List.of()));
    List<RecentRows> recents = new ArrayList<>();
    for (Memtable memtable : memtablesByStore.getOrDefault(store, List.of())) {
      if (memtable.firstEpoch() < epoch) {
        memtable.addSources(version, cache, runs, recents);
      }
    }
    List<Object> all = new ArrayList<>(runs);
    all.addAll(recents);
    return all;
  }

  private Generation generationOf(long epoch) {
    int place = generations.size() - 1;
    while (place > 0 && generations.get(place).after >= epoch) {
      place--;
    }
    return generations.get(place);
  }

  private void queue(Generation generation, Memtable memtable) {
    due.add(new Due(generation, memtable));
  }

  private static List<EncodedRun> runsOf(Generation generation) {
    return generation.memtables.stream()
        .flatMap(memtable -> memtable.encoded().stream())
        .filter(run -> run.info().saysAnything())
        .sorted(Comparator.comparingLong(run -> run.info().store()))
        .toList();
  }

  private void dropRecent(Memtable memtable) {
    memtableBytes -= memtable.heapBytes();
    memtable.dropRecent();
    memtableBytes += memtable.heapBytes();
  }

  private void remove(Memtable memtable) {
    memtable.close();
    memtableBytes -= memtable.heapBytes();
    List<Memtable> others = requireNonNull(memtablesByStore.get(memtable.store));
    others.remove(memtable);
    if (others.isEmpty()) {
      memtablesByStore.remove(memtable.store);
    }
  }
}
