package dev.dunlin.connect.kafka;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;

/**
 * Where a reader's partitions ended at its last look. A partition has two ends: no consumer may
 * read beyond the start of a transaction that is still open, whoever has written the later records.
 */
final class PartitionEnds {
  /** Most transactions are shorter, and are then no cause for alarm. */
  private static final long OPEN_MILLIS_MAX = 10_000;

  private record Open(long offset, long sinceMillis) {}

  private final Shift shift;
  private final Topic topic;
  private final Map<Integer, Open> openTransactions = new HashMap<>();
  private Map<Integer, Long> readable = Map.of();

  private final Map<Integer, RecordArrivals> arrivals = new HashMap<>();

  PartitionEnds(Shift shift, Topic topic) {
    this.shift = shift;
    this.topic = topic;
    shift.parts.forEach(part -> arrivals.put(part, new RecordArrivals(shift.pastEnds(part))));
  }

  RecordArrivals arrivalsOf(int part) {
    return requireNonNull(arrivals.get(part));
  }

  void look() {
    long version = shift.database.status().version();
    // In this order, records that come between the two answers do not pass for a transaction.
    Map<Integer, Long> written =
        topic.offsets(shift.parts, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
    readable = topic.offsets(shift.parts, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
    shift.sawEnds(written);
    written.forEach((part, end) -> arrivalsOf(part).note(end, version, System.currentTimeMillis()));
    readable.forEach((part, offset) -> {
      Open known = openTransactions.remove(part);
      if (offset < written.getOrDefault(part, 0L)) {
        openTransactions.put(
            part,
            known != null && known.offset() == offset
                ? known
                : new Open(offset, Shift.nowMillis()));
      }
    });
  }

  Map<Integer, Long> readable() {
    return readable;
  }

  /** Why a reader at this offset cannot go on, if it has long waited for a transaction. */
  Optional<String> obstacle(int part, long offset) {
    return Optional.ofNullable(openTransactions.get(part))
        .filter(open -> offset >= open.offset())
        .filter(open -> Shift.nowMillis() - open.sinceMillis() > OPEN_MILLIS_MAX)
        .map(open ->
            "a producer's transaction is open from offset %d of partition %d on, and no later record can be read before it ends. If it hangs, find and abort it with kafka-transactions.sh"
                .formatted(open.offset(), part));
  }
}
