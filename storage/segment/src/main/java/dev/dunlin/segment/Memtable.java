package dev.dunlin.segment;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of one store that are not read from a file yet. They are gathered, then encoded as a
 * run, and then read from that run once no version among them is wanted.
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

  private @Nullable EncodedRun encoded;
  private @Nullable Run run;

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
        run = new Run(encoded, cache);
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

  /** Sorts and encodes its rows. It changes nothing, so any thread may call once all are added. */
  EncodedRun encode() {
    Gathering all = new Gathering(layout, TimeRange.ALL);
    if (recent != null) {
      recent.forEachBatch(all::add);
    }
    List<byte[]> parts = new ArrayList<>();
    RunWriter writer = new RunWriter(store, layout, settings, parts::add);
    RowBuffer rows = all.sort(0, Positions.END);
    if (rows != null) {
      for (int done = 0; done < rows.size(); ) {
        done = writer.addBlock(rows, done);
      }
      rows.close();
    }
    return EncodedRun.join(writer.finish(discardedBefore), parts);
  }

  /** Takes what {@link #encode} made. */
  void setEncoded(EncodedRun made) {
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
    if (run != null) {
      run.close();
    }
  }
}
