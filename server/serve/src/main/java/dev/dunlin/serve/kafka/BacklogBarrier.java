package dev.dunlin.serve.kafka;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Holds back the records that came after a {@link BacklogScan}, until all partitions have saved
 * their backlogs. Such a record may be the first of its key in another partition, and must not
 * overtake the older ones.
 */
final class BacklogBarrier {
  private final Shift shift;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Map<Integer, Long> ends;
  private final Set<TopicPartition> held = new HashSet<>();
  private boolean isOpen;

  BacklogBarrier(Shift shift, KafkaConsumer<byte[], byte[]> consumer) {
    this.shift = shift;
    this.consumer = consumer;
    ends = Offsets.backlogEndsOf(shift.connector);
    isOpen = ends.isEmpty();
  }

  /** If so, its partition is paused, and the caller must put the record back. */
  boolean holds(ConsumerRecord<byte[], byte[]> record) {
    if (isOpen || record.offset() < ends.getOrDefault(record.partition(), 0L)) {
      return false;
    }
    held.add(new TopicPartition(record.topic(), record.partition()));
    consumer.pause(held);
    review();
    return !isOpen;
  }

  void review() {
    if (!isOpen && shift.hasSaved(ends)) {
      isOpen = true;
      consumer.resume(held);
    }
  }
}
