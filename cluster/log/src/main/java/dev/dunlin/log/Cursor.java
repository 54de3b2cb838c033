package dev.dunlin.log;

import static dev.dunlin.core.Invariants.check;

import org.jspecify.annotations.Nullable;

/**
 * Gives a shard's entries in order. A record stays in memory until a cursor that releases has
 * passed it.
 */
final class Cursor {
  private final Storage storage;
  private final int shard;
  private final RecordIndex recordIndex;
  private final boolean releases;
  private long passed;
  private @Nullable Entry next;

  /** Starts after an epoch's close, and some inputs more. All of those must be committed. */
  Cursor(
      Storage storage,
      int shard,
      long afterEpoch,
      int inputsSkipped,
      long committed,
      boolean releases) {
    this.releases = releases;
    this.storage = storage;
    this.shard = shard;
    recordIndex = storage.recordIndex(shard);
    Base close = recordIndex.closeUpTo(afterEpoch, committed);
    check(
        close.epoch() == afterEpoch,
        "the log of shard %d has no close of epoch %d",
        shard,
        afterEpoch);
    passed = close.index();
    for (int i = 0; i < inputsSkipped; i++) {
      check(
          hasEntry(committed) && recordIndex.slot(passed + 1).kind == Kind.INPUT,
          "the log of shard %d has too few inputs after epoch %d",
          shard,
          afterEpoch);
      passed++;
    }
    release();
  }

  /** The index of the last record that it no longer needs. */
  long passed() {
    return passed;
  }

  @Nullable Entry peek(long committed) {
    if (next == null && hasEntry(committed)) {
      LogRecord record = storage.read(shard, passed + 1);
      long epoch = record.header().epoch();
      next =
          record.header().kind() == Kind.CLOSE
              ? new Entry.Close(epoch)
              : new Entry.Input(epoch, record.payload(), record.header().term());
    }
    return next;
  }

  void pop(long committed) {
    check(peek(committed) != null, "the cursor has nothing to pop");
    next = null;
    passed++;
    release();
  }

  private boolean hasEntry(long committed) {
    while (passed < committed && recordIndex.slot(passed + 1).kind == Kind.OPEN) {
      passed++;
    }
    return passed < committed;
  }

  private void release() {
    if (releases) {
      recordIndex.release(passed);
    }
  }
}
