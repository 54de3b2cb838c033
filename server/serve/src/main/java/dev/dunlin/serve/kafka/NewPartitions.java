package dev.dunlin.serve.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.plan.Relation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.KafkaConsumer;

/**
 * Holds back a partition that was added to the topic. Keys move to it from the older ones, so their
 * earlier records there must be saved first: all that those had when its first record was seen.
 */
final class NewPartitions {
  private final Shift shift;
  private final Topic topic;
  private final KafkaConsumer<byte[], byte[]> consumer;

  /** The offsets that each waits for, once it has a record. */
  private final Map<Integer, Optional<Map<Integer, Long>>> held = new TreeMap<>();

  NewPartitions(
      Shift shift, Topic topic, KafkaConsumer<byte[], byte[]> consumer, Relation.Table table) {
    this.shift = shift;
    this.topic = topic;
    this.consumer = consumer;
    Set<Integer> first = Offsets.startsOf(shift.connector).keySet();
    for (int part : shift.parts) {
      if (table.key().isPresent() && !first.contains(part) && shift.position(part) == 0) {
        held.put(part, Optional.empty());
        consumer.pause(List.of(topic.partition(part)));
      }
    }
  }

  /** {@code ends} are those of the shift's partitions. */
  void review(Map<Integer, Long> ends) {
    held.replaceAll((part, awaited) ->
        awaited.isEmpty() && ends.getOrDefault(part, 0L) > 0
            ? Optional.of(topic.ends(part))
            : awaited);
    if (held.values().stream().allMatch(Optional::isEmpty)) {
      return;
    }
    Map<Integer, Long> saved = new HashMap<>();
    shift.saved().forEach((part, row) -> saved.put(part, row.position()));
    for (int part : List.copyOf(held.keySet())) {
      if (requireNonNull(held.get(part))
          .filter(awaited ->
              awaited.entrySet().stream()
                  .allMatch(end -> saved.getOrDefault(end.getKey(), 0L) >= end.getValue()))
          .isPresent()) {
        held.remove(part);
        consumer.resume(List.of(topic.partition(part)));
      }
    }
  }
}
