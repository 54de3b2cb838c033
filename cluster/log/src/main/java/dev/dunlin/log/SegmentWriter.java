package dev.dunlin.log;

import dev.dunlin.core.disk.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Appends the records of all of a node's shards to one sequence of files, with group commit: while
 * one sync is in flight, the records for the next gather in memory.
 *
 * <p>So nothing is written during a sync, and the seal that is written when it ends can vouch for
 * every byte before it.
 */
final class SegmentWriter {
  /** A payload of this size goes to the disk as it is. Smaller ones are copied together. */
  private static final int LARGE_BYTES = 16 << 10;

  private final Disk disk;
  private final SegmentFiles files;
  private final Runnable atNewSegment;
  private final Runnable afterSync;
  private final IntPredicate mayStart;
  private final List<byte[]> gathered = new ArrayList<>();
  private List<Runnable> waiters = new ArrayList<>();
  private Place end;
  private boolean isSyncing;
  private boolean hasStarted;
  private boolean isAtNewSegment;

  /**
   * Goes on from {@code end}, where the scan stopped.
   *
   * @param atNewSegment adds the record that follows the first seal of a segment
   * @param afterSync runs after each sync's waiters, and must call {@link #flush}
   * @param mayStart whether to sync now, for so many waiters
   */
  SegmentWriter(
      Disk disk,
      SegmentFiles files,
      Place end,
      Runnable atNewSegment,
      Runnable afterSync,
      IntPredicate mayStart) {
    this.mayStart = mayStart;
    this.disk = disk;
    this.files = files;
    this.end = end;
    this.atNewSegment = atNewSegment;
    this.afterSync = afterSync;
  }

  Place add(LogRecord record) {
    if (!hasStarted) {
      start();
    }
    Place place = end;
    gathered.add(record.header().encode(place));
    gathered.add(record.payload());
    end = place.plus(record.storedBytes());
    return place;
  }

  /** Runs {@code waiter} once all that has been added is synced. */
  void whenSynced(Runnable waiter) {
    waiters.add(waiter);
  }

  boolean isSyncing() {
    return isSyncing;
  }

  void flush() {

    if (isSyncing || (waiters.isEmpty() ? gathered.isEmpty() : !mayStart.test(waiters.size()))) {
      return;
    }
    write();
    // A seal alone needs no sync. If it is lost, the bytes before it just have no witness.
    if (!waiters.isEmpty()) {
      List<Runnable> ready = waiters;
      waiters = new ArrayList<>();
      sync(ready);
    }
  }

  /**
   * Cuts a torn tail, and syncs before writing over it. Even with nothing to cut, a killed process
   * may have left this file's end in the page cache alone, and we are about to vouch for it.
   */
  private void start() {
    hasStarted = true;
    if (disk.list().contains(end.file())) {
      disk.truncate(end.file(), end.offset());
      sync(List.of());
    }
  }

  private void sync(List<Runnable> ready) {
    isSyncing = true;
    boolean isFull = files.isFull(end);
    if (isFull) {
      end = files.endAt(end);
      isAtNewSegment = true;
    }
    // First, or it would vouch for bytes that this sync does not cover.
    add(LogRecord.ofNode(Kind.SEAL, LogRecord.NO_PAYLOAD));
    if (isFull) {
      atNewSegment.run();
    }
    disk.sync(() -> {
      isSyncing = false;
      ready.forEach(Runnable::run);
      afterSync.run();
    });
  }

  private void write() {
    if (isAtNewSegment) {
      isAtNewSegment = false;
      files.prepare(end);
    }
    String file = end.file();
    int firstSmall = 0;
    for (int i = 0; i < gathered.size(); i++) {
      if (gathered.get(i).length >= LARGE_BYTES) {
        writeTogether(file, gathered.subList(firstSmall, i));
        disk.append(file, gathered.get(i));
        firstSmall = i + 1;
      }
    }
    writeTogether(file, gathered.subList(firstSmall, gathered.size()));
    gathered.clear();
  }

  private void writeTogether(String file, List<byte[]> parts) {
    int length = 0;
    for (byte[] part : parts) {
      length = Math.addExact(length, part.length);
    }
    if (length > 0) {
      ByteBuffer together = ByteBuffer.allocate(length);
      parts.forEach(together::put);
      disk.append(file, together.array());
    }
  }
}
