package dev.dunlin.engine.gateway;

/**
 * Lets a few small writes past a backlog that other tables have caused. They are too few to matter
 * to it, and their clients need not wait for somebody else's large correction.
 */
final class Trickle {
  private static final int WRITE_ROWS_MAX = 16;
  private static final long WRITE_BYTES_MAX = 4096;
  private static final int ROWS_PER_SECOND = 100;

  /** A backlog that never moves must not grow for ever. */
  private static final int ROWS_PER_VERSION = 10_000;

  private long second = Long.MIN_VALUE;
  private long rowsLeft;
  private long version;
  private long rowsSinceVersion;

  /** Whether a write is small enough, and this second has room for it. */
  boolean fits(PendingWrite write, long finished, long nowMillis) {
    if (nowMillis / 1000 != second) {
      second = nowMillis / 1000;
      rowsLeft = ROWS_PER_SECOND;
    }
    return rowsOf(write) <= Math.min(WRITE_ROWS_MAX, rowsLeft)
        && write.bytes <= WRITE_BYTES_MAX
        && (finished != version || rowsSinceVersion < ROWS_PER_VERSION);
  }

  void take(PendingWrite write, long finished) {
    rowsSinceVersion = (finished == version ? rowsSinceVersion : 0) + rowsOf(write);
    version = finished;
    rowsLeft -= rowsOf(write);
  }

  private static int rowsOf(PendingWrite write) {
    return Math.max(1, write.rowCount());
  }
}
