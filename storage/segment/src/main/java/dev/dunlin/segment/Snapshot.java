package dev.dunlin.segment;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Grouping;
import dev.dunlin.core.LongColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * A store's rows at one version. Reads are folded: they give a row once, and not at all if it has
 * cancelled out. It copies and pins nothing, and serves for as long as the version can be read.
 */
public final class Snapshot {
  private final RowSet rows;
  private final long version;
  private final TimeRange times;
  private final long lastChange;
  private final boolean isExpiring;

  Snapshot(RowSet rows, long version, TimeRange times) {
    this(rows, version, times, Long.MAX_VALUE, false);
  }

  private Snapshot(
      RowSet rows, long version, TimeRange times, long lastChange, boolean isExpiring) {
    this.isExpiring = isExpiring;
    this.lastChange = lastChange;
    this.rows = rows;
    this.version = version;
    this.times = times;
  }

  /** Only the rows whose time column is in a range. Runs that lie outside it cost nothing. */
  public Snapshot within(TimeRange range) {
    check(rows.layout().timeColumn() != Layout.NO_TIME, "the store has no time column");
    return new Snapshot(rows, version, range, lastChange, false);
  }

  /**
   * For keys that no epoch after this one has changed. Later batches are then left alone, and so
   * need no index.
   */
  public Snapshot unchangedAfter(long epoch) {
    return new Snapshot(rows, version, times, epoch, isExpiring);
  }

  /** The same rows, which the {@link ExpiryReadAhead} may have at hand. */
  Snapshot expiring() {
    return new Snapshot(rows, version, times, lastChange, true);
  }

  /** These rows for as long as they are wanted, and for any thread. To be closed. */
  public PinnedRows pin() {
    return rows.pin(sources());
  }

  /**
   * Gives the rows of some keys, which are distinct, in no order. A key's rows come in one batch,
   * unless it has tens of thousands. A key that was never added costs about one cache miss, once
   * such keys are common enough for a {@link KeyFilter}.
   */
  public void get(List<Column> keys, int size, Consumer<Batch> out) {
    withinTimesOf(keys).look(Targets.keys(rows.layout(), keys, size, this::screen), out);
  }

  /** The same for every key that has one of some distinct hashes. */
  public void getByHash(long[] keyHashes, Consumer<Batch> out) {
    look(Targets.hashes(rows.layout(), keyHashes, this::screen), out);
  }

  /** The stored weight of each of these rows, which are distinct. Their own weights are ignored. */
  public long[] weights(Batch wanted) {
    List<Batch> parts = new ArrayList<>(List.of(wanted));
    look(Targets.rows(rows.layout(), wanted, this::screen), parts::add);
    long[] weights = new long[wanted.size()];
    if (parts.size() > 1) {
      Batch all = Batch.concat(parts);
      int[] first =
          Grouping.firstRows(all.columns(rows.layout().identity(all.width())), all.size());
      for (int row = weights.length; row < first.length; row++) {
        weights[first[row]] += all.weights()[row];
      }
    }
    return weights;
  }

  /**
   * Gives the rows whose keys hash onto an arc: a few thousand at a time, or up to a memtable's
   * worth of some times.
   */
  public void scan(Arc arc, Consumer<Batch> out) {
    // Each step reads a block of every run. One that decodes few of its rows can afford to be long.
    SegmentSettings settings = rows.settings();
    cursor(arc, times.equals(TimeRange.ALL) ? settings.stepRows() : settings.memtableRows())
        .forEachRemaining(out);
  }

  /**
   * Scans for some rows and columns of an arc. Unless the rows are {@linkplain #pin pinned}, it
   * must end before the store or its tree next changes.
   */
  public FilteredScan scan(Arc arc, ScanFilter filter) {
    return new FilteredScan(sources(), arc, filter, rows.settings());
  }

  /** {@link #getByHash} in steps. */
  public KeyCursor cursorByHash(long[] keyHashes) {
    return new KeyCursor(
        this::sources,
        this::lookup,
        Targets.hashes(rows.layout(), keyHashes, this::screen),
        rows.settings());
  }

  /** A scan in steps. A key's rows come one after another, but may span steps. */
  public RowCursor cursor(Arc arc) {
    return cursor(arc, rows.settings().stepRows());
  }

  private RowCursor cursor(Arc arc, int stepRows) {
    return new RowCursor(
            this::sources,
            stepRows,
            Positions.first(arc.from()),
            Math.clamp(arc.to() - arc.from(), 0, Arc.TURN) * Positions.KEY_SPAN,
            UnaryOperator.identity())
        .after(() -> isExpiring && rows.readExpiring(version, times));
  }

  /** As {@link #get}, in steps. */
  public KeyCursor cursor(List<Column> keys, int size) {
    return new KeyCursor(
        this::sources,
        this::lookup,
        Targets.keys(rows.layout(), keys, size, this::screen),
        rows.settings());
  }

  /** The rows of one key, which is the only row of these columns, in steps. */
  public RowCursor cursor(List<Column> key) {
    return Lookup.cursor(
        this::sources,
        Targets.keys(rows.layout(), key, 1, Targets.Screen.NONE),
        0,
        rows.settings());
  }

  /** At least as many rows as a scan would give. */
  public long rowCount() {
    return sources().rowCount();
  }

  /** What a scan would take, counted in rows. A wide row in a file counts as several. */
  public long scanCostRows() {
    Sources sources = sources();
    long cost = sources.rowCount();
    for (Run run : sources.runs()) {
      cost += Math.max(0, run.info.length() / SegmentSettings.ROW_BYTES - run.info.rowCount());
    }
    return cost;
  }

  /** Picks a key for about so many bytes. With {@code onlyWideRows}, narrow rows cost no read. */
  public SampleBySize sampleBySize(long bytesEach, boolean onlyWideRows) {
    return SampleBySize.of(sources(), rows.settings(), bytesEach, onlyWideRows);
  }

  /** The length of the runs that may have some of its rows. */
  public long runBytes() {
    return sources().runs().length();
  }

  /** The mean length of the rows that are in files, or 0 if there are none. */
  public long meanRowBytes() {
    RunList runs = sources().runs();
    return runs.length() / Math.max(1, runs.rowCount());
  }

  /** About the sum of all weights. It counts a split's other half, until merges. */
  public long estimatedWeight() {
    Cutoff cutoff = rows.cutoffAt(version);
    Sources sources = sources();
    long weight = sources.runs().estimatedWeight(cutoff);
    for (RecentRows recent : sources.recents()) {
      weight += cutoff.estimateLeft(recent.weight(version), recent.times(version, cutoff.column()));
    }
    return weight;
  }

  /** Bounds of the rows' times, which may be loose. {@link TimeRange#NONE} if there are no rows. */
  public TimeRange times() {
    Sources sources = sources();
    int column = rows.layout().timeColumn();
    TimeRange all = TimeRange.NONE;
    for (Run run : sources.runs()) {
      all = all.union(run.info.timesIn(column));
    }
    for (RecentRows recent : sources.recents()) {
      all = all.union(recent.times(version, column));
    }
    return all;
  }

  /** A key that has the time, such as a window's, rules out the runs of other times. */
  private Snapshot withinTimesOf(List<Column> keys) {
    int place = rows.layout().key().indexOf(rows.layout().timeColumn());
    return place >= 0 && times.equals(TimeRange.ALL)
        ? within(Layout.boundsOf((LongColumn) keys.get(place)))
        : this;
  }

  private void look(Targets targets, Consumer<Batch> out) {
    if (targets.size() > 0) {
      lookup(targets).read(out);
    }
  }

  private int[] screen(long[] keyHashes) {
    KeyFilter filter = rows.keyFilter();
    var _ = filter.tend(rows::allSources);
    return filter.mayHave(keyHashes);
  }

  private Lookup lookup(Targets targets) {
    Sources sources = sources();
    Lookup lookup = new Lookup(sources, targets, rows.settings());
    rows.noteLookupCost(lookup.cost());
    // A row that is absent may have a key that is not.
    rows.keyFilter().noteLookup(sources, targets.areRows() ? 0 : lookup.absentCount());
    return lookup;
  }

  private Sources sources() {
    Sources sources =
        isExpiring ? rows.expiringSources(version, times) : rows.sources(version, times);
    sources.recents().removeIf(recent -> recent.firstEpoch() > lastChange);
    return sources;
  }
}
