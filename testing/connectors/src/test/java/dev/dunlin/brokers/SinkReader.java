package dev.dunlin.brokers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A consumer of a sink's topic, which keeps a copy of the view by the manual's rules. */
final class SinkReader implements AutoCloseable {
  record Change(
      int partition,
      String key,
      long version,
      int queryVersion,
      String op,
      String cause,
      String value) {}

  final List<Change> changes = new ArrayList<>();

  /** How many records had no higher version than their key's last. */
  int repeats;

  private final Map<String, Change> lastByKey = new HashMap<>();
  private final KafkaConsumer<String, String> consumer;

  SinkReader(Rig rig, String topic, String isolation) {
    consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                rig.brokers.addresses(),
                "isolation.level",
                isolation,
                "auto.offset.reset",
                "earliest",
                "max.poll.records",
                50_000),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.assign(
        consumer.partitionsFor(topic).stream()
            .map(each -> new TopicPartition(topic, each.partition()))
            .toList());
  }

  /** Says how many records came. */
  int poll() {
    ConsumerRecords<String, String> records = consumer.poll(Duration.ofMillis(100));
    for (ConsumerRecord<String, String> record : records) {
      Change change =
          new Change(
              record.partition(),
              record.key(),
              Long.parseLong(header(record, "_version")),
              Integer.parseInt(header(record, "_query_version")),
              header(record, "_op"),
              header(record, "_cause"),
              record.value());
      changes.add(change);
      Change last = lastByKey.get(change.key());
      if (change.op().equals("reset")) {
        lastByKey
            .values()
            .removeIf(
                old -> old.partition() == change.partition() && old.version() < change.version());
      } else if (last == null || last.version() < change.version()) {
        lastByKey.put(change.key(), change);
      } else {
        repeats++;
      }
    }
    return records.count();
  }

  /**
   * Reads what has come, and gives the copy's rows in the order of their text, as {@link Rig#sql}
   * would.
   */
  List<String> rows() {
    while (poll() > 0) {}
    return lastByKey.values().stream()
        .filter(change -> change.value() != null)
        .map(SinkReader::row)
        .sorted()
        .toList();
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  private static String row(Change change) {
    JsonNode value = JsonMapper.shared().readTree(change.value());
    assertThat(value.get("_version").asLong()).isEqualTo(change.version());
    return value
        .valueStream()
        .skip(3)
        .map(cell -> cell.isNull() ? "null" : cell.asString())
        .collect(Collectors.joining("|"));
  }

  private static String header(ConsumerRecord<?, ?> record, String name) {
    return new String(record.headers().lastHeader(name).value(), UTF_8);
  }
}
