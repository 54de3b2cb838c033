package dev.dunlin.log;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes this node's copy of a shard follow one other log, whose records and bases come in any order
 * and any number of times.
 */
final class Intake {
  private final Storage storage;
  private final int shard;
  private final RecordIndex recordIndex;
  private final Map<Long, LogRecord> early = new HashMap<>();
  private long matched;

  Intake(Storage storage, int shard) {
    this.storage = storage;
    this.shard = shard;
    recordIndex = storage.recordIndex(shard);
  }

  /** The index up to which this copy is known to equal the other log. */
  long matched() {
    return matched;
  }

  /** Returns whether more is matched now. */
  boolean take(List<LogRecord> records) {
    long before = matched;
    for (LogRecord record : records) {
      LogRecord next = record;
      while (next != null && next.index() > matched && place(next)) {
        matched = next.index();
        next = early.isEmpty() ? null : early.remove(matched + 1);
      }
    }
    // After a trim, some may have been passed over.
    if (matched > before) {
      early.keySet().removeIf(index -> index <= matched);
    }
    return matched > before;
  }

  /** Returns whether records that had overtaken this base are matched now. */
  boolean take(Base base) {
    storage.moveBase(shard, base);
    LogRecord first = early.remove(base.index() + 1);
    return first != null && take(List.of(first));
  }

  private boolean place(LogRecord record) {
    RecordIndex.Fit fit = recordIndex.fit(record.header());
    switch (fit) {
      case NEXT -> storage.add(record);
      case DETACHED -> early.put(record.index(), record);
      case KNOWN -> {}
    }
    return fit != RecordIndex.Fit.DETACHED;
  }
}
