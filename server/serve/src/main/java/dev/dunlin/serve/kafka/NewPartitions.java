package dev.dunlin.serve.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.plan.Relation;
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
        // The older partitions' later records wait for this one's backlog, so it cannot wait for
        // them.
        TreeMap<Integer, Long> backlog = new TreeMap<>(Offsets.backlogEndsOf(shift.connector));
        held.put(
            part,
            backlog.containsKey(part) ? Optional.of(backlog.headMap(part)) : Optional.empty());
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
    for (int part : List.copyOf(held.keySet())) {
      if (requireNonNull(held.get(part)).filter(shift::hasSaved).isPresent()) {
        held.remove(part);
        consumer.resume(List.of(topic.partition(part)));
      }
    }
  }
}
