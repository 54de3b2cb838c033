package dev.dunlin.connect.kafka;

import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;

/**
 * Looks for {@linkplain MovedKeys keys that moved} while no reader was looking. Kafka does not
 * record that a topic has grown, so this reads the key of every unread record, before the source
 * saves any. {@link BacklogBarrier} then keeps later records behind those.
 */
final class BacklogScan {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final long WAIT_MILLIS = 1_000;

  private BacklogScan() {}

  /** The option that asks for a scan. The partitions from {@code formerCount} on are new. */
  static Map<Option, String> request(int formerCount) {
    return Map.of(Option.SCAN_DUE, Integer.toString(formerCount));
  }

  static boolean isDue(Connector source) {
    return source.option(Option.SCAN_DUE).isPresent();
  }

  /** The first partition's reader scans, and logs the result. The host then replaces all. */
  static void runOrWait(Shift shift, int fetchBytes) {
    shift.reportStarting();
    if (shift.parts.contains(0)) {
      Map<Option, String> learned;
      try (Topic topic = new Topic(shift.connector)) {
        learned = scan(shift, topic, fetchBytes);
      }
      shift.checkRunning();
      shift.alter(learned);
    }
    shift.pause(WAIT_MILLIS);
  }

  private static Map<Option, String> scan(Shift shift, Topic topic, int fetchBytes) {
    Connector source = shift.connector;
    int count = source.partitions();
    Map<Integer, Long> ends = topic.ends(count);
    ends.values().removeIf(end -> end == 0);
    Map<Integer, Progress> saved = shift.saved();
    // The partitions of an earlier growth may still be waiting too.
    int firstNew =
        Math.min(
            Integer.parseInt(source.option(Option.SCAN_DUE).orElseThrow()),
            NewPartitions.firstUnread(source, saved));
    KeyPlacement keys =
        new KeyPlacement(
            firstNew, count, ends.keySet().stream().mapToInt(part -> part + 1).max().orElse(count));

    Map<Integer, Long> starts = topic.starts(count);
    Offsets.startsOf(source).forEach((part, start) -> starts.merge(part, start, Math::max));
    saved.forEach((part, row) -> starts.merge(part, row.position(), Math::max));
    ends.entrySet().removeIf(end -> end.getValue() <= starts.getOrDefault(end.getKey(), 0L));
    starts.keySet().retainAll(ends.keySet());

    // An open transaction may yet commit. Records that Kafka deletes meanwhile stall their reader.
    Map<String, Object> settings =
        Map.of(
            "isolation.level", "read_uncommitted",
            "auto.offset.reset", "earliest",
            "fetch.max.wait.ms", 10);
    try (SourceBudget.Account account = shift.budget.new Account();
        KafkaConsumer<byte[], byte[]> consumer = account.consumer(source, fetchBytes, settings)) {
      consumer.assign(starts.keySet().stream().map(topic::partition).toList());
      starts.forEach((part, start) -> consumer.seek(topic.partition(part), start));
      while (consumer.paused().size() < ends.size() && !keys.isHopeless()) {
        shift.reportStarting();
        account.awaitRoom(shift);
        ConsumerRecords<byte[], byte[]> records = account.poll(consumer, POLL);
        for (ConsumerRecord<byte[], byte[]> record : records) {
          if (record.key() != null) {
            keys.add(record.key(), record.partition(), record.timestamp());
          }
        }
        account.releaseAll();
        if (records.isEmpty()) {
          // Throws if the brokers are down.
          var _ = topic.shape();
        }
        ends.forEach((part, end) -> {
          if (consumer.position(topic.partition(part)) >= end) {
            consumer.pause(List.of(topic.partition(part)));
          }
        });
      }
    }
    Map<Option, String> learned = new TreeMap<>(MovedKeys.optionsFor(keys.verdict()));
    learned.put(Option.SCAN_DUE, "");
    learned.put(Option.BACKLOG_ENDS, Offsets.text(ends));
    return learned;
  }
}
