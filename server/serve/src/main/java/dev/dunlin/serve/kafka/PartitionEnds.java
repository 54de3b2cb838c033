package dev.dunlin.serve.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;

/**
 * Where a reader's partitions ended at its last look. A partition has two ends: no consumer may
 * read beyond the start of a transaction that is still open, whoever has written the later records.
 */
final class PartitionEnds {
  /** Most transactions are shorter, and are then no cause for alarm. */
  private static final long OPEN_MILLIS_MAX = 10_000;

  /** For each partition. A reader that lags for longer then knows less of when records came. */
  private static final int PAST_ENDS_MAX = 600;

  private static final int SAVED_ENDS_MAX = 16;

  /**
   * A partition's end leaves out records that a follower lacks. By default, its leader gives up on
   * that follower within this time.
   */
  static final long HIDDEN_MILLIS_MAX = 45_000;

  private record Look(long version, long clockMillis) {}

  private record Open(long offset, long sinceMillis) {}

  private final Shift shift;
  private final Topic topic;
  private final Map<Integer, Open> openTransactions = new HashMap<>();
  private Map<Integer, Long> readable = Map.of();

  /**
   * For each partition and each end that it has had, a version that was finished by then. The
   * reader that makes a {@link JointCommit} reads it too.
   */
  private final Map<Integer, NavigableMap<Long, Look>> pastEnds = new ConcurrentHashMap<>();

  PartitionEnds(Shift shift, Topic topic) {
    this.shift = shift;
    this.topic = topic;
    shift.parts.forEach(this::recall);
  }

  /**
   * The ends that tell when the records from an offset on came, for the next reader. Each is an
   * offset, a version and a time.
   */
  String pastFrom(int part, long offset) {
    NavigableMap<Long, Look> past = pastOf(part);
    return past
        .tailMap(Objects.requireNonNullElse(past.floorKey(offset), offset))
        .entrySet()
        .stream()
        .limit(SAVED_ENDS_MAX)
        .map(end ->
            end.getKey() + ":" + end.getValue().version() + ":" + end.getValue().clockMillis())
        .collect(Collectors.joining(","));
  }

  private void recall(int part) {
    String saved = shift.pastEnds(part);
    if (saved == null || saved.isEmpty()) {
      return;
    }
    for (String end : saved.split(",", -1)) {
      long[] numbers = Stream.of(end.split(":", -1)).mapToLong(Long::parseLong).toArray();
      pastOf(part).put(numbers[0], new Look(numbers[1], numbers[2]));
    }
  }

  private NavigableMap<Long, Look> pastOf(int part) {
    return pastEnds.computeIfAbsent(part, _ -> new ConcurrentSkipListMap<>());
  }

  void look() {
    long version = shift.database.status().version();
    // In this order, records that come between the two answers do not pass for a transaction.
    Map<Integer, Long> written =
        topic.offsets(shift.parts, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
    readable = topic.offsets(shift.parts, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
    shift.sawEnds(written);
    written.forEach((part, end) -> {
      NavigableMap<Long, Look> past = pastOf(part);
      past.put(end, new Look(version, System.currentTimeMillis()));
      if (past.size() > PAST_ENDS_MAX) {
        past.pollFirstEntry();
      }
    });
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

  /**
   * A version that was finished before Kafka had this record, or 0. It is negated if the record is
   * so recent that Kafka may have been hiding it then.
   */
  long appendedAfterVersion(ConsumerRecord<byte[], byte[]> record) {
    NavigableMap<Long, Look> past = pastEnds.get(record.partition());
    Map.Entry<Long, Look> end = past == null ? null : past.floorEntry(record.offset());
    if (end == null) {
      return 0;
    }
    Look look = end.getValue();
    return look.clockMillis() - record.timestamp() < HIDDEN_MILLIS_MAX
        ? -look.version()
        : look.version();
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
