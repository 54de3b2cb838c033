package dev.dunlin.serve.kafka;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Makes revisions of records' timestamps. Kafka counts milliseconds, and a delete beats a row of
 * its own revision. So what follows a delete in its partition and millisecond gets a microsecond
 * more.
 */
final class RecordStamps {
  private static final long MILLISECOND = 1000;

  private final Map<Integer, Long> nextByPartition = new HashMap<>();

  /** Change events are in the database's order, even if their producer's clock went back. */
  private final boolean neverFall;

  RecordStamps(boolean neverFall) {
    this.neverFall = neverFall;
  }

  /** The lowest stamp that the partition's next record may need. */
  long next(int partition) {
    return nextByPartition.getOrDefault(partition, 0L);
  }

  void setNext(int partition, long micros) {
    nextByPartition.put(partition, micros);
  }

  long of(ConsumerRecord<byte[], byte[]> record) {
    long own = ConnectValues.micros(record.timestamp(), "millis");
    long next = next(record.partition());
    return neverFall || next - own < MILLISECOND ? Math.max(own, next) : own;
  }

  void pass(ConsumerRecord<byte[], byte[]> record, boolean deletes) {
    setNext(record.partition(), of(record) + (deletes ? 1 : 0));
  }
}
