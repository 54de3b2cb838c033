package dev.dunlin.engine.machine.shard;

import static dev.dunlin.engine.machine.shard.OutcomeStore.longs;

import com.carrotsearch.hppc.LongLongHashMap;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.machine.protocol.Question.OldUses;
import dev.dunlin.segment.Snapshot;
import dev.dunlin.segment.TimeRange;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The keys of the {@code POST}s that had bad lines under format 4. Their good rows were saved under
 * the key and a hash of those lines' numbers, and nothing was saved under the key alone. A repeat
 * may have other bad lines, so only a scan of a shard's outcomes finds them.
 *
 * <p>It is only a cache. Format 4 kept all outcomes in memory, so these fit.
 */
final class Format4Posts {
  private static final int STEP_ROWS = 100_000;

  /** A user's scope if it has one, the hash, and the key's producer. */
  private static final Pattern PRODUCER =
      Pattern.compile("(" + WriteId.SCOPE_MARK + "\\d+/|)[0-9a-f]{10,16}/(.*)", Pattern.DOTALL);

  private final LongLongHashMap epochsByKey = new LongLongHashMap();
  private long scannedTo;

  /** Format 4 registered no name, so its outcomes are older than any registration. */
  private long firstRegistration = Long.MAX_VALUE;

  /** The request's key, if this is the name of the good rows among bad ones. */
  static Optional<WriteId> keyOf(WriteId name) {
    Matcher parts = PRODUCER.matcher(name.producer());
    return parts.matches()
        ? Optional.of(new WriteId(parts.group(1) + parts.group(2), name.sequence()))
        : Optional.empty();
  }

  /** Scans a step of the outcomes from before an epoch, and says whether it has seen them all. */
  boolean advance(Snapshot outcomes, long upgraded, boolean areInOrder) {
    if (scannedTo < Arc.TURN) {
      Snapshot old =
          outcomes.within(new TimeRange(Long.MIN_VALUE, Math.min(upgraded - 1, firstRegistration)));
      long length = Math.ceilDiv(Arc.TURN, 1 + old.rowCount() / STEP_ROWS);
      Arc arc = new Arc(scannedTo, Math.min(Arc.TURN, scannedTo + length));
      old.scan(arc, rows -> add(rows, areInOrder));
      scannedTo = arc.to();
    }
    return scannedTo == Arc.TURN;
  }

  /** What stands for such a key among the forgotten names. No write has it, so it bars none. */
  static WriteId traceOf(WriteId key) {
    return new WriteId(WriteId.SCOPE_MARK + "bad lines of " + key.producer(), key.sequence());
  }

  /** Its part of the answer about the forms of a name: see {@link OldUses#POST}. */
  long tagFor(List<WriteId> names) {
    long epoch =
        names.stream()
            .mapToLong(name -> epochsByKey.getOrDefault(hash(name), Long.MAX_VALUE))
            .reduce(firstRegistration, Math::min);
    return epoch == Long.MAX_VALUE
        ? 0
        : (epoch << OldUses.EPOCH_SHIFT) | (epoch < firstRegistration ? OldUses.POST : 0);
  }

  long bytes() {
    return epochsByKey.isEmpty() ? 0 : epochsByKey.ramBytesAllocated();
  }

  /** A name's place on the ring will not do, since similar names often share it. */
  private static long hash(WriteId key) {
    return Hashing.combine(Forgotten.hash(key), key.sequence());
  }

  private void add(Batch rows, boolean areInOrder) {
    for (int row = 0; areInOrder && row < rows.size(); row++) {
      if (longs(rows, 3)[row] < 0) {
        firstRegistration = Math.min(firstRegistration, longs(rows, 0)[row]);
      }
    }
    for (int row = 0; row < rows.size(); row++) {
      long epoch = longs(rows, 0)[row];
      if (epoch < firstRegistration) {
        keyOf(OutcomeStore.nameOf(rows, row))
            .map(Format4Posts::hash)
            .filter(key -> epoch < epochsByKey.getOrDefault(key, Long.MAX_VALUE))
            .ifPresent(key -> epochsByKey.put(key, epoch));
      }
    }
  }
}
