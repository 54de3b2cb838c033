package dev.dunlin.segment;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of one store that are not read from a file yet. They are gathered, then encoded as a
 * run in steps, and then read from that run once no version among them is wanted.
 */
final class Memtable {
  final long store;
  final Layout layout;

  private final SegmentSettings settings;
  private long firstEpoch;
  private long lastEpoch;
  private boolean keepsVersions;
  private long discardedBefore = Long.MIN_VALUE;
  private long rowCount;
  private long rowBytes;
  private @Nullable RecentRows recent;
  private @Nullable Encoding encoding;
  private @Nullable EncodedRun encoded;
  private @Nullable Run run;

  private final class Encoding {
    final List<byte[]> parts = new ArrayList<>();
    final RunWriter writer = new RunWriter(store, layout, settings, parts::add);
    final @Nullable RowBuffer rows;
    int done;

    Encoding() {
      Gathering all = new Gathering(layout, TimeRange.ALL);
      if (recent != null) {
        recent.forEachBatch(all::add);
      }
      rows = all.sort(0, Positions.END);
    }
  }

  Memtable(long store, Layout layout, SegmentSettings settings) {
    this.store = store;
    this.layout = layout;
    this.settings = settings;
  }

  @SuppressWarnings("ReferenceEquality") // The same object nearly always, which is quick to see.
  boolean takes(long epoch, Layout other) {
    return epoch >= lastEpoch && (other == layout || other.equals(layout));
  }

  /** Returns how much more memory it holds. */
  long add(long epoch, Batch rows, boolean isVersioned) {
    if (recent == null) {
      recent = new RecentRows(layout);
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

  boolean isFull() {
    return rowCount >= settings.memtableRows() || rowBytes >= settings.memtableBytes();
  }

  boolean keepsVersions() {
    return keepsVersions;
  }

  /** Adds what has its rows of a version: the batches as they came, or else the run. */
  void addSources(long version, PageCache cache, List<Run> runs, List<RecentRows> recents) {
    if (rowCount == 0 || version < firstEpoch) {
      return;
    }
    if (recent != null) {
      recents.add(recent);
    } else if (requireNonNull(encoded).info().rowCount() > 0) {
      if (version < lastEpoch) {
        throw new AssertionError("version %d of a store that keeps none".formatted(version));
      }
      if (run == null) {
        run =
            new Run(
                encoded.info(), ByteSource.of(encoded.bytes().array()), 0, null, cache, _ -> {});
      }
      runs.add(run);
    }
  }

  @Nullable EncodedRun encoded() {
    return encoded;
  }

  /** Without the index of its recent rows. */
  long heapBytes() {
    return rowBytes + (encoded == null ? 0 : encoded.info().length());
  }

  /** Does a step of the encoding, and says how many rows that took. Nothing more may be added. */
  long encode(long budgetRows) {
    long workRows = 0;
    if (encoding == null) {
      encoding = new Encoding();
      workRows += rowCount;
    }
    RowBuffer rows = encoding.rows;
    while (rows != null && encoding.done < rows.size()) {
      if (workRows >= budgetRows) {
        return workRows;
      }
      int from = encoding.done;
      encoding.done = encoding.writer.addBlock(rows, from);
      workRows += encoding.done - from;
    }
    if (rows != null) {
      rows.close();
    }
    encoded = EncodedRun.join(encoding.writer.finish(discardedBefore), encoding.parts);
    encoding = null;
    // Every version has all of these rows or none, so a large correction is held only encoded.
    if (firstEpoch == lastEpoch) {
      dropRecent();
    }
    return workRows;
  }

  /** It is encoded, and no version before its last will be read. */
  void dropRecent() {
    recent = null;
    rowBytes = 0;
  }

  void close() {
    if (run != null) {
      run.evict(Long.MAX_VALUE);
    }
  }
}
