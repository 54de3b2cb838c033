package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For each key of an arrangement, a time that none of its rows is later than. A join that looks
 * forward in time needs no read for a new row, unless a later row of its key has come first.
 *
 * <p>Keys share slots, and a deleted row's time stays, so the bound may be loose. It is never too
 * early. It rules out nothing until a paced scan has seen the rows that were stored before it
 * began.
 */
final class LatestTimes {
  private static final int SLOTS_MIN = 1 << 6;
  private static final int SLOTS_MAX = 1 << 18;

  /** This many reads that it could not rule out pay for one step of the scan. */
  private static final int READS_PER_STEP = 128;

  private final List<Integer> key;
  private final int column;

  /** A join reads the version before an epoch, so that epoch's rows must not count yet. */
  private final Deque<Added> waiting = new ArrayDeque<>();

  private long[] slots = new long[SLOTS_MIN];
  private long rowCount;
  private @Nullable Iterator<Batch> scan;
  private boolean isComplete;
  private long readCount;
  private long lastVersion;

  private record Added(long epoch, Batch rows) {}

  /** The key and the time's column are places in the rows of {@code stores}. */
  LatestTimes(JoinStores stores, List<Integer> key, int column) {

    this.key = key;
    this.column = column;
    scan = stores.scan(Arc.WHOLE, Long.MAX_VALUE);
    Arrays.fill(slots, Long.MIN_VALUE);
  }

  /** Tells of rows that have been stored. */
  void add(long epoch, Batch rows) {
    advanceTo(epoch - 1);
    waiting.add(new Added(epoch, rows));
  }

  /** Whether a version may have a row of a key at some time or later. */
  boolean mayReach(long keyHash, long time, long version) {
    if (version > lastVersion) {
      advanceTo(version);
    }
    if (scan != null && readCount++ % READS_PER_STEP == 0) {
      if (scan.hasNext()) {
        note(scan.next());
      } else {
        scan = null;
      }
    }
    return !isComplete || time <= slots[slotOf(keyHash)];
  }

  long bytes() {
    return (long) Long.BYTES * slots.length;
  }

  private void advanceTo(long version) {
    // The scan read the newest rows, so it may lack some that the version under way still had.
    isComplete |= version > lastVersion && scan == null;
    lastVersion = Math.max(lastVersion, version);
    while (!waiting.isEmpty() && waiting.getFirst().epoch() <= version) {
      note(waiting.removeFirst().rows());
    }
  }

  private void note(Batch rows) {
    rowCount += rows.size();
    while (slots.length < Math.min(SLOTS_MAX, 4 * rowCount)) {
      slots = Arrays.copyOf(slots, 2 * slots.length);
      System.arraycopy(slots, 0, slots, slots.length / 2, slots.length / 2);
    }
    long[] hashes = Hashing.hash(rows.columns(key), rows.size());
    long[] times = ((LongColumn) rows.column(column)).values();
    for (int row = 0; row < hashes.length; row++) {
      int slot = slotOf(hashes[row]);
      slots[slot] = Math.max(slots[slot], times[row]);
    }
  }

  private int slotOf(long keyHash) {
    return (int) keyHash & (slots.length - 1);
  }
}
