package dev.dunlin.segment;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of one store that are not read from a file yet. They are gathered, then encoded as a
 * run, and then read from that run once no version among them is wanted.
 */
final class Memtable {
  final long store;
  final Layout layout;

  private final SegmentSettings settings;
  private final int expectedRows;
  private long firstEpoch;
  private long lastEpoch;
  private boolean keepsVersions;
  private long discardedBefore = Long.MIN_VALUE;
  private long rowCount;
  private long rowBytes;
  private @Nullable RecentRows recent;

  private boolean expires;
  private List<EncodedRun> encoded = List.of();
  private @Nullable List<Run> opened;

  /** It makes room for about as many rows as the store's memtable before it has. */
  Memtable(long store, Layout layout, SegmentSettings settings, long rowsBefore) {
    expectedRows = (int) Math.min(rowsBefore, settings.memtableRows());
    this.store = store;
    this.layout = layout;
    this.settings = settings;
  }

  @SuppressWarnings("ReferenceEquality") // The same object nearly always, which is quick to see.
  boolean takes(long epoch, Layout other) {
    return epoch >= lastEpoch && (other == layout || other.equals(layout));
  }

  /** Returns how much more memory it holds. */
  long add(long epoch, Batch rows, boolean isVersioned, boolean isExpiring) {
    expires |= isExpiring;
    if (recent == null) {
      recent = new RecentRows(layout, expectedRows);
      firstEpoch = epoch;
    }
    recent.add(epoch, rows);
    lastEpoch = epoch;
    keepsVersions |= isVersioned;
    rowCount += rows.size();
    long bytes = RowBytes.onHeap(rows);
    rowBytes += bytes;
    return bytes;
  }

  void discardBefore(long time) {
    discardedBefore = Math.max(discardedBefore, time);
  }

  long discardedBefore() {
    return discardedBefore;
  }

  long rowCount() {
    return rowCount;
  }

  boolean isFull() {
    return rowCount >= settings.memtableRows() || rowBytes >= settings.memtableBytes();
  }

  boolean keepsVersions() {
    return keepsVersions;
  }

  long firstEpoch() {
    return firstEpoch;
  }

  /** Adds what has its rows of a version: the batches as they came, or else the runs. */
  void addSources(long version, PageCache cache, List<Run> runs, List<RecentRows> recents) {
    if (rowCount == 0 || version < firstEpoch) {
      return;
    }
    if (recent != null) {
      recents.add(recent);
      return;
    }
    if (opened == null) {
      opened =
          encoded.stream()
              .filter(run -> run.info().rowCount() > 0)
              .map(run -> new Run(run, cache))
              .toList();
    }
    if (version < lastEpoch && !opened.isEmpty()) {
      throw new AssertionError("version %d of a store that keeps none".formatted(version));
    }
    runs.addAll(opened);
  }

  /** Gives its rows of the epochs after a version that can still be read. */
  void forEachLater(long version, PageCache cache, ObjLongConsumer<Batch> out) {
    if (rowCount == 0 || version >= lastEpoch) {
      return;
    }
    if (recent != null) {
      recent.forEachLater(version, out);
      return;
    }
    check(version < firstEpoch && firstEpoch == lastEpoch, "a memtable has lost its versions");
    List<Run> runs = new ArrayList<>();
    addSources(lastEpoch, cache, runs, List.of());
    for (Run run : runs) {
      Gathering all = new Gathering(layout, TimeRange.ALL);
      run.read(0, run.blockCount(), block -> all.addWhole(block, 0, block.rowCount));
      try (RowBuffer rows = all.decode()) {
        out.accept(rows.toBatch(), lastEpoch);
      }
    }
  }

  List<EncodedRun> encoded() {
    return encoded;
  }

  /** Without the index of its recent rows. */
  long heapBytes() {
    long bytes = rowBytes;
    for (EncodedRun run : encoded) {
      bytes += run.info().length();
    }
    return bytes;
  }

  /** Sorts and encodes its rows. It changes nothing, so any thread may call once all are added. */
  List<EncodedRun> encode() {
    Gathering all = new Gathering(layout, TimeRange.ALL);
    if (recent != null) {
      recent.addAllTo(all);
    }
    List<EncodedRun> runs = new ArrayList<>(1);
    try (RowBuffer rows = all.sort(0, Positions.END)) {
      int size = rows == null ? 0 : rows.size();
      int[] ends =
          rows != null && expires && TimeSlices.isWorthIt(size, settings)
              ? TimeSlices.group(rows, layout.timeColumn())
              : new int[] {size};
      for (int place = 0, from = 0; place == 0 || from < size; from = ends[place++]) {
        List<byte[]> parts = new ArrayList<>();
        RunWriter writer = new RunWriter(store, layout, settings, parts::add);
        if (rows != null) {
          writer.add(rows, from, ends[place]);
        }
        // A cutoff holds for the runs before it, so the last has it.
        runs.add(
            EncodedRun.join(
                writer.finish(ends[place] == size ? discardedBefore : Long.MIN_VALUE), parts));
      }
    }
    return runs;
  }

  /** Takes what {@link #encode} made. */
  void setEncoded(List<EncodedRun> made) {
    encoded = made;
    // Every version has all of these rows or none, so a large correction is held only encoded.
    if (firstEpoch == lastEpoch) {
      dropRecent();
    }
  }

  /** It is encoded, and no version before its last will be read. */
  void dropRecent() {
    recent = null;
    rowBytes = 0;
  }

  void close() {
    if (opened != null) {
      opened.forEach(Run::close);
    }
  }
}
