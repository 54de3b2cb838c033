package dev.dunlin.connect.kafka;

import dev.dunlin.core.Bytes;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Counts the errors that stand alone, by their records' keys. Several may have the same cells, and
 * their key must stay in the topic until the last has gone.
 */
final class StandingErrors {
  /** A bookmark's text may have 4,096 bytes, by default. */
  private static final int WRITTEN_MAX = 100;

  private static final String TOO_MANY = "?";

  private record Change(
      long delta, ProducerRecord<byte[], byte[]> error, ProducerRecord<byte[], byte[]> clear) {}

  private final Map<Long, Long> countsByHash = new HashMap<>();
  private final Map<Bytes, Change> changes = new LinkedHashMap<>();

  /** Empty if there were too many to write, so that only a snapshot can count them. */
  static Optional<StandingErrors> parse(String text) {
    if (text.equals(TOO_MANY)) {
      return Optional.empty();
    }
    StandingErrors errors = new StandingErrors();
    for (String pair : text.isEmpty() ? new String[0] : text.split(",", -1)) {
      int colon = pair.indexOf(':');
      errors.countsByHash.put(
          Long.valueOf(pair.substring(0, colon)), Long.valueOf(pair.substring(colon + 1)));
    }
    return Optional.of(errors);
  }

  String text() {
    return countsByHash.size() > WRITTEN_MAX
        ? TOO_MANY
        : countsByHash.entrySet().stream()
            .map(pair -> pair.getKey() + ":" + pair.getValue())
            .collect(Collectors.joining(","));
  }

  /** Takes the record of an error, or with no value that of a clear. */
  void add(ProducerRecord<byte[], byte[]> record) {
    boolean isError = record.value() != null;
    changes.merge(
        new Bytes(record.key()),
        new Change(isError ? 1 : -1, record, record),
        (old, next) ->
            new Change(
                old.delta + next.delta,
                isError ? record : old.error,
                isError ? old.clear : record));
  }

  /** Gives a record for each key that the version brings or takes away. */
  void endVersion(Consumer<ProducerRecord<byte[], byte[]>> out) {
    changes.forEach((key, change) -> {
      long hash = SinkRecords.digest(key.array());
      long before = countsByHash.getOrDefault(hash, 0L);
      long after = before + change.delta;
      countsByHash.compute(hash, (_, _) -> after > 0 ? after : null);
      if (before > 0 != after > 0) {
        out.accept(after > 0 ? change.error : change.clear);
      }
    });
    changes.clear();
  }
}
