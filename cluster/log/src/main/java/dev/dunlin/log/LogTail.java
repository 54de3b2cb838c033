package dev.dunlin.log;

import static dev.dunlin.core.Invariants.check;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a replica its shard's committed entries, in order. A committed record is never replaced, so
 * the tail goes on through takeovers, new terms and new owners. It is lost if a trim passes it.
 */
public final class LogTail {
  private final Storage storage;
  private final int shard;
  private final RecordIndex recordIndex;
  private final LongSupplier readable;
  private final long after;
  private long passed;
  private @Nullable Entry next;
  private boolean isClosed;

  /** Starts after the last readable close that is no later than an epoch's, or else at the base. */
  LogTail(Storage storage, int shard, long afterEpochMax, LongSupplier readable) {
    this.storage = storage;
    this.shard = shard;
    this.readable = readable;
    recordIndex = storage.recordIndex(shard);
    Base close = recordIndex.closeUpTo(afterEpochMax, readable.getAsLong());
    after = close.epoch();
    passed = close.index();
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
    Entry entry = peek();
    if (entry != null) {
      next = null;
      passed++;
    }
    return entry;
  }

  @Nullable Entry peek() {
    if (next == null && hasEntry()) {
      LogRecord record = storage.read(shard, passed + 1);
      long epoch = record.header().epoch();
      next =
          record.header().kind() == Kind.CLOSE
              ? new Entry.Close(epoch)
              : new Entry.Input(epoch, record.payload(), record.header().term());
    }
    return next;
  }

  /** Passes over some inputs without reading them. All must be committed. */
  void skipInputs(int count) {
    for (int skipped = 0; skipped < count; skipped++) {
      check(
          hasEntry() && recordIndex.slot(passed + 1).kind == Kind.INPUT,
          "the log of shard %d has too few inputs after epoch %d",
          shard,
          after);
      passed++;
    }
  }

  /** Whether it will give nothing more. */
  public boolean isLost() {
    return isClosed || !storage.holds(shard, recordIndex) || passed < recordIndex.base().index();
  }

  public void close() {
    isClosed = true;
    next = null;
  }

  /** The records after this index are to stay for it. */
  long passed() {
    return isLost() ? Long.MAX_VALUE : passed;
  }

  private boolean hasEntry() {
    long last = isLost() ? 0 : readable.getAsLong();
    while (passed < last && recordIndex.slot(passed + 1).kind == Kind.OPEN) {
      passed++;
    }
    return passed < last;
  }
}
