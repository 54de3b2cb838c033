package dev.dunlin.log;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a follower its shard's committed entries, in order. A committed record is never replaced,
 * so the tail goes on through new terms and owners. It holds back no trim, and is lost if one
 * passes it.
 */
public final class LogTail {
  private final Storage storage;
  private final int shard;
  private final RecordIndex recordIndex;
  private final LongSupplier committed;
  private final long after;
  private final Cursor cursor;
  private boolean isClosed;

  LogTail(Storage storage, int shard, LongSupplier committed) {
    this.storage = storage;
    this.shard = shard;
    this.committed = committed;
    recordIndex = storage.recordIndex(shard);
    after = recordIndex.closeUpTo(Long.MAX_VALUE, committed.getAsLong()).epoch();
    cursor = new Cursor(storage, shard, after, 0, committed.getAsLong(), false);
  }

  /** It gives every entry of each later epoch. */
  public long after() {
    return after;
  }

  /**
   * Takes the next entry, if that is known to be committed.
   *
   * @throws UnusableLogException if it has gone bad on this disk
   */
  public @Nullable Entry next() {
    if (isLost()) {
      return null;
    }
    long last = committed.getAsLong();
    Entry entry = cursor.peek(last);
    if (entry != null) {
      cursor.pop(last);
    }
    return entry;
  }

  /** Whether it will give nothing more. */
  public boolean isLost() {
    return isClosed
        || !storage.holds(shard, recordIndex)
        || cursor.passed() < recordIndex.base().index();
  }

  public void close() {
    isClosed = true;
  }

  /** The records after this index are to stay in memory for it. */
  long passed() {
    return isLost() ? Long.MAX_VALUE : cursor.passed();
  }
}
