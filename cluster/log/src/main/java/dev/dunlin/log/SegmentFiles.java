package dev.dunlin.log;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.disk.Disk;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * The files of a node's segments. One that is no longer needed is kept as the spare, and the next
 * segment is written over it, which halves the time of a sync. See journal/recycled-log-files.md.
 *
 * <p>The spare's stale records fail the checks of their new place. But a stale payload is a user's
 * bytes, and could hold a header that was made for that place. So such a segment has a random salt.
 */
final class SegmentFiles {
  static final String SPARE = "input.spare";

  private final Disk disk;
  private final Limits limits;
  private final RandomGenerator random;
  private final NavigableMap<Integer, Place> starts = new TreeMap<>();

  SegmentFiles(Disk disk, Limits limits, RandomGenerator random) {
    this.disk = disk;
    this.limits = limits;
    this.random = random;
    Place.segmentsOn(disk).forEach(start -> starts.put(start.segment(), start));
    if (starts.isEmpty()) {
      starts.put(Place.FIRST.segment(), Place.FIRST);
    }
  }

  /** The inverse of {@link Place#packed}. */
  Place unpack(long packed) {
    Place unsalted = Place.unpack(packed);
    return requireNonNull(starts.get(unsalted.segment())).plus(unsalted.offset());
  }

  Set<Integer> before(int segment) {
    return new TreeSet<>(starts.headMap(segment).keySet());
  }

  /**
   * Whether to begin another segment. That is done early once all earlier ones have been let go, so
   * two files take turns, each about as long as the log that is kept.
   */
  boolean isFull(Place end) {
    return end.offset()
        >= (starts.size() == 1 ? limits.earlySegmentBytes() : limits.segmentBytes());
  }

  /**
   * Ends a segment, and gives the start of the next. A sync must come before {@link #prepare}:
   * start-up takes stale bytes for damage in any segment but the last.
   */
  Place endAt(Place end) {
    if (end.isRecycled()) {
      disk.truncate(end.file(), end.offset());
    }
    long salt = disk.list().contains(SPARE) ? random.nextLong() | 1 : Place.NO_SALT;
    Place next = new Place(end.segment() + 1, 0, salt);
    starts.put(next.segment(), next);
    return next;
  }

  /** Call before the first write to a segment that {@link #endAt} has begun. */
  void prepare(Place inSegment) {
    if (inSegment.isRecycled()) {
      disk.recycle(SPARE, inSegment.file());
    }
  }

  void release(int segment) {
    Place start = starts.remove(segment);
    if (start == null) {
      return;
    }
    // A burst can make a segment far longer than the next ones will be.
    if (!limits.keepsSpare()
        || disk.list().contains(SPARE)
        || disk.size(start.file()) > 2 * limits.segmentBytes()) {
      disk.delete(start.file());
    } else {
      disk.recycle(start.file(), SPARE);
    }
  }
}
