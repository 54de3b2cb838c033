package dev.dunlin.segment;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Batch;
import org.jspecify.annotations.Nullable;

/**
 * One store of an {@link LsmTree}: the sum of all weighted rows that were ever added to it. This is
 * only a handle, so it need not be closed, and a store may have several.
 */
public final class RowSet {
  private final LsmTree tree;
  private final long store;
  private final Layout layout;
  private final boolean keepsVersions;
  private final StoreHorizon.@Nullable OfStore horizon;

  /** If present, it reads these in place of the tree. */
  private final @Nullable Pinned pinned;

  private record Pinned(Sources sources, KeyFilter keyFilter) {}

  RowSet(
      LsmTree tree,
      long store,
      Layout layout,
      boolean keepsVersions,
      StoreHorizon.@Nullable OfStore horizon) {
    this(tree, store, layout, keepsVersions, horizon, null);
  }

  private RowSet(
      LsmTree tree,
      long store,
      Layout layout,
      boolean keepsVersions,
      StoreHorizon.@Nullable OfStore horizon,
      @Nullable Pinned pinned) {
    this.pinned = pinned;
    this.horizon = horizon;
    this.tree = tree;
    this.store = store;
    this.layout = layout;
    this.keepsVersions = keepsVersions;
  }

  /**
   * For a store that is never read before the shard's last finished epoch. It holds less memory.
   */
  public RowSet withoutPastVersions() {
    return new RowSet(tree, store, layout, false, horizon);
  }

  public Layout layout() {
    return layout;
  }

  /**
   * Adds rows in an epoch that is not finished. It reads and copies nothing. All batches of a store
   * have the same number and classes of columns.
   */
  public void add(long epoch, Batch rows) {
    check(pinned == null, "pinned rows were added to");
    if (!rows.isEmpty()) {
      tree.add(
          store,
          layout,
          epoch,
          rows,
          keepsVersions,
          layout.timeColumn() != Layout.NO_TIME && !cutoffAt(epoch).isNone());
    }
  }

  /**
   * Promises that from this epoch's version on, every read leaves out the rows before a time, by
   * {@link Snapshot#within}. Merges then drop those, and whole runs unread. The time column must
   * stay the same. A {@link StoreHorizon} does all that by itself.
   */
  public void discardBefore(long epoch, long time) {
    check(layout.timeColumn() != Layout.NO_TIME, "the store has no time column");
    tree.memtable(store, layout, epoch).discardBefore(time);
  }

  /** The latest time that was given to {@link #discardBefore}, or the least long. */
  public long discardedBefore() {
    return tree.discardedBefore(store);
  }

  /** The rows that were added in the epochs up to a version, which need not be finished. */
  public Snapshot at(long version) {
    return new Snapshot(this, version, TimeRange.ALL);
  }

  /** All rows that have been added. */
  public Snapshot latest() {
    return at(Long.MAX_VALUE);
  }

  /**
   * The rows that expire in an epoch in which the store's horizon {@linkplain StoreHorizon#risesIn
   * rises}, as the version before has them. To read these costs little more than those rows, if the
   * {@link ExpiryReadAhead} has expected them.
   */
  public Snapshot expiringIn(long epoch) {
    Cutoff before = cutoffAt(epoch - 1);
    Cutoff now = cutoffAt(epoch);
    // Its time column may have changed since.
    RowSet then = withTime(now.column());

    // The least long stands for NULL.
    long from = Math.max(Long.MIN_VALUE + 1, now.covers(before) ? before.time() : Long.MIN_VALUE);
    return then.at(epoch - 1).within(new TimeRange(from, now.time() - 1)).expiring();
  }

  long number() {
    return store;
  }

  /** The same store, read by another time than its runs may have bounds of. */
  RowSet withTime(int column) {
    return new RowSet(tree, store, layout.withTime(column), keepsVersions, horizon);
  }

  PinnedRows pin(Sources sources) {
    check(pinned == null, "pinned rows were pinned again");
    return new PinnedRows(this, sources, tree.holdFiles());
  }

  RowSet reading(Sources detached) {
    KeyFilter own = new KeyFilter(new PageCache(0), settings());
    return new RowSet(tree, store, layout, keepsVersions, null, new Pinned(detached, own));
  }

  void noteLookupCost(long cost) {
    if (pinned == null) {
      tree.lookupCosts().add(store, cost);
    }
  }

  KeyFilter keyFilter() {
    return pinned == null ? tree.keyFilter(store) : pinned.keyFilter();
  }

  SegmentSettings settings() {
    return tree.settings();
  }

  public Cutoff cutoffAt(long version) {
    return horizon == null ? Cutoff.NONE : horizon.cutoffAt(version);
  }

  Sources sources(long version, TimeRange times) {
    if (pinned == null) {
      return tree.sources(store, layout, version, times, horizon);
    }
    return times.equals(TimeRange.ALL) ? pinned.sources() : pinned.sources().within(times);
  }

  /** Does a part of the reading for {@link #expiringSources}, and says whether more is left. */
  boolean readExpiring(long version, TimeRange times) {
    return tree.expiryReadAhead().readFor(this, version, times);
  }

  /** The same for the times that a horizon passes after that version. */
  Sources expiringSources(long version, TimeRange times) {
    return tree.expiryReadAhead()
        .within(store, layout.timeColumn(), version, times)
        .orElseGet(() -> sources(version, times));
  }

  /** They have every row that any version which can still be read has. */
  Sources allSources() {
    return pinned == null ? tree.latestSources(store, layout) : pinned.sources();
  }
}
