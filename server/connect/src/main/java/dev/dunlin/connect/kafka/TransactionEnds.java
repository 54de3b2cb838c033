package dev.dunlin.connect.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.SqlException;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.rows.json.JsonRow;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads Debezium's transaction topic, where an {@code END} record says how many events a
 * transaction has for each table. It finds its place there by timestamps, so it saves no offset.
 */
final class TransactionEnds implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(5);
  private static final int FETCH_BYTES = 256 << 10;
  private static final int ENDS_MAX = 2_000;

  /** How long one search waits for records that are known to exist. */
  private static final long BEHIND_MILLIS = 200;

  /** An end is written after its events, but perhaps by a worker with another clock. */
  private static final long SKEW_MILLIS = 5_000;

  /**
   * @param count of the events of this source's table
   * @param others the other tables' counts, by {@link SourceFamily#tableKey}
   */
  record End(long count, Map<String, Long> others, long timestampMillis) {
    /** Of another table. A name with no schema is of public, as for the checks of the database. */
    long countOf(String table) {
      return others.getOrDefault(table, others.getOrDefault("public." + table, 0L));
    }
  }

  private final Connector source;
  private final Envelope envelope;

  /** By their transactions' ids. */
  private final SequencedMap<String, End> ends = new LinkedHashMap<>();

  private @Nullable KafkaConsumer<byte[], byte[]> consumer;

  /** For each partition, the timestamp up to which it has been read or skipped. */
  private final Map<TopicPartition, Long> reachedMillis = new HashMap<>();

  /** Earlier ends were skipped, or have been forgotten. */
  private long keptFromMillis = Long.MAX_VALUE;

  /** The part for whose end the consumer is in place. */
  private @Nullable TransactionPart sought;

  TransactionEnds(Connector source) {
    this.source = source;
    envelope = new Envelope(source);
  }

  static String topicOf(TransactionMark mark) {
    return mark.prefix() + ".transaction";
  }

  /**
   * Gives some consecutive parts their ends, and reads on while records come. False if the topic
   * cannot be read.
   */
  boolean find(List<TransactionPart> parts) {
    long deadline = Shift.nowMillis() + BEHIND_MILLIS;
    try {
      TransactionPart first = firstWithoutEnd(parts);
      for (boolean hasRead = true; first != null && hasRead; first = firstWithoutEnd(parts)) {
        TransactionMark mark = first.mark();
        if (mark != null && !moveTo(first, mark)) {
          return false;
        }
        hasRead = mark != null && (poll(mark) || (isBehind(first) && Shift.nowMillis() < deadline));
      }
      return true;
    } catch (AuthorizationException | InvalidTopicException _) {
      return false;
    }
  }

  Optional<End> known(TransactionMark mark) {
    return Optional.ofNullable(ends.get(mark.id()));
  }

  /** Whether it has yet to read records that may be as old as this part's end. */
  boolean isBehind(TransactionPart part) {
    return unreadFromMillis().orElse(Long.MAX_VALUE) <= part.timestampMillis + SKEW_MILLIS;
  }

  @Override
  public void close() {
    if (consumer != null) {
      consumer.close();
    }
  }

  /** The first of those after the last that has one, or else the first of all. */
  private @Nullable TransactionPart firstWithoutEnd(List<TransactionPart> parts) {
    TransactionPart first = null;
    TransactionPart firstOfTail = null;
    for (TransactionPart part : parts) {
      TransactionMark mark = part.mark();
      if (mark == null) {
        continue;
      }
      if (part.end == null) {
        part.end = ends.get(mark.id());
      }
      first = first == null && part.end == null ? part : first;
      firstOfTail = part.end != null ? null : firstOfTail == null ? part : firstOfTail;
    }
    return first != null && (firstOfTail == null || isBehind(first)) ? first : firstOfTail;
  }

  private boolean moveTo(TransactionPart part, TransactionMark mark) {
    long fromMillis = Math.max(0, part.timestampMillis - SKEW_MILLIS);
    boolean isInPlace =
        part.equals(sought)
            || (keptFromMillis < part.timestampMillis
                && reachedMillis.values().stream().anyMatch(reached -> reached >= fromMillis));
    if (!isInPlace && !seek(topicOf(mark), fromMillis)) {
      return false;
    }
    sought = part;
    return true;
  }

  private boolean seek(String topic, long fromMillis) {
    if (consumer == null) {
      consumer =
          ClientSettings.consumer(
              source, Map.of("fetch.max.bytes", FETCH_BYTES, "fetch.max.wait.ms", 20));
    }
    KafkaConsumer<byte[], byte[]> reader = consumer;
    Map<TopicPartition, Long> times = new HashMap<>();
    reader
        .partitionsFor(topic)
        .forEach(each -> times.put(new TopicPartition(topic, each.partition()), fromMillis));
    if (times.isEmpty()) {
      return false;
    }
    reader.assign(times.keySet());
    // The ends come first, or a record that arrives between the two questions would be skipped.
    reader.endOffsets(times.keySet()).forEach(reader::seek);
    reader
        .offsetsForTimes(times)
        .forEach((partition, found) -> {
          if (found != null) {
            reader.seek(partition, found.offset());
          }
        });
    reachedMillis.clear();
    reachedMillis.putAll(times);
    keptFromMillis = fromMillis;
    return true;
  }

  /** False if no record has come. No partition runs ahead, or its ends would be forgotten. */
  private boolean poll(TransactionMark mark) {
    KafkaConsumer<byte[], byte[]> reader = requireNonNull(consumer);
    long slowestMillis = unreadFromMillis().orElse(Long.MAX_VALUE);
    reader.resume(reader.paused());
    reader.pause(
        reachedMillis.entrySet().stream()
            .filter(reached -> reached.getValue() > slowestMillis)
            .map(Map.Entry::getKey)
            .toList());
    ConsumerRecords<byte[], byte[]> records = reader.poll(POLL);
    for (ConsumerRecord<byte[], byte[]> record : records) {
      reachedMillis.merge(
          new TopicPartition(record.topic(), record.partition()), record.timestamp(), Math::max);
      take(record, mark);
    }
    return !records.isEmpty();
  }

  /** How far the slowest partition has been read, of those with unread records. */
  private OptionalLong unreadFromMillis() {
    return reachedMillis.entrySet().stream()
        .filter(reached -> requireNonNull(consumer).currentLag(reached.getKey()).orElse(0) > 0)
        .mapToLong(Map.Entry::getValue)
        .min();
  }

  private void take(ConsumerRecord<byte[], byte[]> record, TransactionMark mark) {
    try {
      if (record.value() != null) {
        var _ =
            envelope.open(
                record.value(),
                parser ->
                    take(
                        JsonMapper.shared().readTree(JsonRow.copy(parser)),
                        mark,
                        record.timestamp()));
      }
    } catch (SqlException _) {
      // It ends no transaction.
    }
  }

  private void take(JsonNode end, TransactionMark mark, long timestampMillis) {
    long count = 0;
    Map<String, Long> others = new HashMap<>();
    for (JsonNode table : end.path("data_collections")) {
      String name = table.path("data_collection").asString("");
      if (("." + name).endsWith("." + mark.table())) {
        count = table.path("event_count").asLong(0);
      } else {
        others.put(SourceFamily.tableKey(name), table.path("event_count").asLong(0));
      }
    }
    if (count == 0) {
      return;
    }
    String given = end.path("id").asString("");
    ends.put(
        mark.id().contains(":") ? given : given.replaceFirst(":\\d+$", ""),
        new End(count, Map.copyOf(others), timestampMillis));
    if (ends.size() > ENDS_MAX) {
      keptFromMillis = Math.max(keptFromMillis, ends.pollFirstEntry().getValue().timestampMillis());
    }
  }
}
