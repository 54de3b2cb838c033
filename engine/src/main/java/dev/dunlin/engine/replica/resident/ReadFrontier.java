package dev.dunlin.engine.replica.resident;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Which past versions a node still keeps. */
final class ReadFrontier {
  private static final long STEP_MILLIS = 250;
  private static final long READABLE_MILLIS = 5_000;
  private static final long TIGHT_READABLE_MILLIS = 500;
  private static final long LATE_PARCEL_MILLIS = 6 * 60_000;

  /** However slow epochs get, another node may still name a version this far back. */
  private static final long READABLE_EPOCHS_MIN = 8;

  /** A replay runs through epochs far faster than time passes. */
  private static final long READABLE_EPOCHS_MAX = 1_000;

  private final NavigableMap<Long, Long> finishedByMillis = new TreeMap<>();
  private long readableMillis = READABLE_MILLIS;

  /** Notes the last finished epoch, and says whether it is time to move the horizon. */
  boolean note(long finished, long nowMillis) {
    if (!finishedByMillis.isEmpty() && nowMillis < finishedByMillis.lastKey() + STEP_MILLIS) {
      return false;
    }
    finishedByMillis.put(nowMillis, finished);
    finishedByMillis.headMap(nowMillis - 2 * LATE_PARCEL_MILLIS).clear();
    return true;
  }

  /** With little memory to spare, versions stay readable only briefly. */
  void setTight(boolean tight) {
    readableMillis = tight ? TIGHT_READABLE_MILLIS : READABLE_MILLIS;
  }

  /** The oldest version that may still be read. */
  long readable() {
    long finished = finishedByMillis.lastEntry().getValue();
    return Math.max(
        0,
        Math.clamp(
            finishedAgo(readableMillis),
            finished - READABLE_EPOCHS_MAX,
            finished - READABLE_EPOCHS_MIN));
  }

  /** The oldest version for which an exchange message may still come. */
  long awaited() {
    return finishedByMillis.isEmpty() ? 0 : finishedAgo(LATE_PARCEL_MILLIS);
  }

  private long finishedAgo(long millis) {
    Map.Entry<Long, Long> then = finishedByMillis.floorEntry(finishedByMillis.lastKey() - millis);
    return then == null ? 0 : then.getValue();
  }
}
