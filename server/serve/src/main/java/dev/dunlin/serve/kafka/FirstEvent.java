package dev.dunlin.serve.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.plan.connect.Connector;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;

/**
 * Looks at one record of a topic, so that a statement can be refused at once. Where that tells
 * nothing, the source stalls at its first event instead.
 */
final class FirstEvent {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private FirstEvent() {}

  static boolean isFromPostgres(Connector source, Topic topic, int partitionCount) {
    Map<Integer, Long> starts = topic.starts(partitionCount);
    List<Integer> filled =
        topic.readableEnds(partitionCount).entrySet().stream()
            .filter(end -> end.getValue() > starts.getOrDefault(end.getKey(), 0L))
            .map(Map.Entry::getKey)
            .toList();
    if (filled.isEmpty()) {
      return false;
    }
    try (KafkaConsumer<byte[], byte[]> consumer =
        ClientSettings.consumer(
            source,
            Map.of(
                "max.poll.records", 1, "fetch.max.wait.ms", 10, "auto.offset.reset", "earliest"))) {
      consumer.assign(List.of(topic.partition(filled.getFirst())));
      ChangeEvent event = new ChangeEvent(List.of());
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(PATIENCE)) {
        if (record.value() != null) {
          var _ = new Envelope(source).open(record.value(), event::read);
        }
      }
      return event.isFromPostgres();
    } catch (SqlException _) {
      // The source will list it as a bad record.
      return false;
    }
  }
}
