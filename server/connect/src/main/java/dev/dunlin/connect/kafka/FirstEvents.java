package dev.dunlin.connect.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;

/** Reads the oldest events that a source will get, which say where they are from, and when. */
final class FirstEvents {
  private static final long PATIENCE_MILLIS = 5_000;
  private static final Duration POLL = Duration.ofMillis(100);

  private FirstEvents() {}

  /**
   * One for each partition that has records from the source's start on. It is blank if the first of
   * those is no change event, or does not come in time.
   */
  static List<ChangeEvent> of(Connector source, Relation.Table table, Topic topic) {
    Map<Integer, Long> ends = topic.ends(source.partitions());
    Map<Integer, Long> unread = topic.starts(source.partitions());
    Offsets.startsOf(source).forEach((part, start) -> unread.merge(part, start, Math::max));
    unread.entrySet().removeIf(start -> start.getValue() >= ends.getOrDefault(start.getKey(), 0L));
    if (unread.isEmpty()) {
      return List.of();
    }
    List<ChangeEvent> events = new ArrayList<>();
    Map<String, Object> settings =
        Map.of(
            "max.poll.records",
            1,
            "max.partition.fetch.bytes",
            16 << 10,
            "fetch.max.wait.ms",
            10,
            "isolation.level",
            "read_uncommitted",
            "auto.offset.reset",
            "earliest");
    try (KafkaConsumer<byte[], byte[]> consumer = ClientSettings.consumer(source, settings)) {
      consumer.assign(unread.keySet().stream().map(topic::partition).toList());
      unread.forEach((part, start) -> consumer.seek(topic.partition(part), start));
      long deadline = Shift.nowMillis() + PATIENCE_MILLIS;
      while (!unread.isEmpty() && Shift.nowMillis() < deadline) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL)) {
          events.add(eventOf(source, table, record));
          unread.remove(record.partition());
          consumer.pause(List.of(topic.partition(record.partition())));
        }
      }
    }
    unread.forEach((_, _) -> events.add(new ChangeEvent(List.of())));
    return events;
  }

  private static ChangeEvent eventOf(
      Connector source, Relation.Table table, ConsumerRecord<byte[], byte[]> record) {
    ChangeEvent event = new ChangeEvent(table.fields());
    try {
      if (record.value() != null) {
        var _ = new Envelope(source).open(record.value(), event::read);
      }
    } catch (SqlException _) {
      // The source will list it as a bad record.
    }
    return event;
  }
}
