package dev.dunlin.serve.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.SqlException;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.serve.json.JsonRow;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads Debezium's transaction topic, where an {@code END} record says how many events a
 * transaction has for each table. Only a reader that has caught up needs that.
 */
final class TransactionEnds implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(5);
  private static final int FETCH_BYTES = 256 << 10;
  private static final int ENDS_MAX = 2_000;

  /** An end is written after its events, but perhaps by a worker with another clock. */
  private static final long SKEW_MILLIS = 5_000;

  private record End(String id, long count) {}

  private final Connector source;
  private final Envelope envelope;
  private final SequencedSet<End> ends = new LinkedHashSet<>();
  private @Nullable KafkaConsumer<byte[], byte[]> consumer;

  /** The timestamp up to which the topic has been read or skipped. */
  private long reachedMillis = Long.MIN_VALUE;

  TransactionEnds(Connector source) {
    this.source = source;
    envelope = new Envelope(source);
  }

  static String topicOf(TransactionMark mark) {
    return mark.prefix() + ".transaction";
  }

  /** Gets ready for the end of an event with this timestamp. False if the topic cannot be read. */
  boolean skipTo(TransactionMark mark, long timestampMillis) {
    long fromMillis = Math.max(0, timestampMillis - SKEW_MILLIS);
    if (reachedMillis >= fromMillis) {
      return true;
    }
    if (consumer == null) {
      consumer =
          ClientSettings.consumer(
              source, Map.of("fetch.max.bytes", FETCH_BYTES, "fetch.max.wait.ms", 100));
    }
    KafkaConsumer<byte[], byte[]> reader = consumer;
    Map<TopicPartition, Long> times = new HashMap<>();
    try {
      reader
          .partitionsFor(topicOf(mark))
          .forEach(
              each -> times.put(new TopicPartition(each.topic(), each.partition()), fromMillis));
    } catch (AuthorizationException | InvalidTopicException _) {
      return false;
    }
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
    reachedMillis = fromMillis;
    return true;
  }

  /** Whether an event is known to be its transaction's last. It reads on for a moment if not. */
  boolean isLast(TransactionMark mark) {
    End wanted = new End(mark.id(), mark.order());
    if (!ends.contains(wanted)) {
      try {
        for (ConsumerRecord<byte[], byte[]> record : requireNonNull(consumer).poll(POLL)) {
          reachedMillis = Math.max(reachedMillis, record.timestamp());
          take(record, mark);
        }
      } catch (AuthorizationException _) {
        return false;
      }
    }
    return ends.contains(wanted);
  }

  @Override
  public void close() {
    if (consumer != null) {
      consumer.close();
    }
  }

  private void take(ConsumerRecord<byte[], byte[]> record, TransactionMark mark) {
    try {
      if (record.value() != null) {
        var _ =
            envelope.open(
                record.value(),
                parser -> take(JsonMapper.shared().readTree(JsonRow.copy(parser)), mark));
      }
    } catch (SqlException _) {
      // It ends no transaction.
    }
  }

  private void take(JsonNode end, TransactionMark mark) {
    String given = end.path("id").asString("");
    String id = mark.id().contains(":") ? given : given.replaceFirst(":\\d+$", "");
    for (JsonNode table : end.path("data_collections")) {
      if (("." + table.path("data_collection").asString("")).endsWith("." + mark.table())) {
        ends.add(new End(id, table.path("event_count").asLong(0)));
        if (ends.size() > ENDS_MAX) {
          ends.removeFirst();
        }
      }
    }
  }
}
