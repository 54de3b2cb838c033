package dev.dunlin.connect.kafka;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Recognises the tombstone that follows a delete only so that Kafka may compact the key away. It
 * must have no effect: the delete has been judged by its revision and its old row, and the
 * tombstone has neither.
 */
final class TrailingTombstones {
  /** For each partition whose last record is a delete, that record's key. */
  private final Map<Integer, byte[]> deletedKeys = new HashMap<>();

  void noteDelete(ConsumerRecord<byte[], byte[]> record) {
    deletedKeys.put(record.partition(), record.key());
  }

  /** Takes each record of a partition in turn, and says whether it is such a tombstone. */
  boolean take(ConsumerRecord<byte[], byte[]> record) {
    byte[] deletedKey = deletedKeys.isEmpty() ? null : deletedKeys.remove(record.partition());
    return record.value() == null && deletedKey != null && Arrays.equals(deletedKey, record.key());
  }

  void restart(int partition) {
    deletedKeys.remove(partition);
  }
}
