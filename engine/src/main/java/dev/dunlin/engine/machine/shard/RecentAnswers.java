package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.WriteId;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The last outcomes with returned rows that unnamed writes have had, in memory alone. Only their
 * gateway asks again, and only when a change of owners has cut off the answer. A new owner has them
 * from its replay, since an answer leaves long before its epoch is behind a safe cut.
 */
final class RecentAnswers {
  private static final long BYTES_MAX = 2 << 20;
  private static final long ENTRY_BYTES = 256;

  /** More than can close before a lost message is noticed. */
  private static final long EPOCHS_MAX = 1024;

  private record Key(WriteId id, int from) {}

  private record Kept(long epoch, Bytes outcome) {
    long bytes() {
      return ENTRY_BYTES + outcome.array().length;
    }
  }

  private final SequencedMap<Key, Kept> all = new LinkedHashMap<>();
  private long bytes;

  void add(WriteId id, int from, long epoch, Bytes outcome) {
    Kept kept = new Kept(epoch, outcome);
    if (kept.bytes() <= BYTES_MAX && all.putIfAbsent(new Key(id, from), kept) == null) {
      bytes += kept.bytes();
      trim(epoch);
    }
  }

  Optional<Bytes> find(WriteId id, int from) {
    return Optional.ofNullable(all.get(new Key(id, from))).map(Kept::outcome);
  }

  void trim(long epoch) {
    while (!all.isEmpty()
        && (bytes > BYTES_MAX || all.firstEntry().getValue().epoch() < epoch - EPOCHS_MAX)) {
      bytes -= all.pollFirstEntry().getValue().bytes();
    }
  }

  long bytes() {
    return bytes;
  }
}
