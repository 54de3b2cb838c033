package dev.dunlin.connect.kafka;

import dev.dunlin.core.Type;
import dev.dunlin.expr.value.Decimals;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.plan.Mutation;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Makes revisions of records' timestamps. Kafka counts milliseconds, so many records share one.
 * Among those the later wins: see {@link Mutation.Sourced#winsTies}.
 */
final class RecordStamps {
  private static final long MILLISECOND = 1000;

  private final Map<Integer, Long> nextByPartition = new HashMap<>();

  /** Change events are in the database's order, even if their producer's clock went back. */
  private final boolean neverFall;

  /** The finest step of a stamp. One is cut to it, so that it does not pass a later record's. */
  private final long stepMicros;

  RecordStamps(boolean neverFall, Type column) {
    stepMicros =
        column.hasTimePrecision()
            ? Math.max(MILLISECOND, Timestamps.SECOND / Decimals.powerOfTen(column.precision()))
            : MILLISECOND;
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
    long own = ConnectValues.micros(record.timestamp(), "millis") / stepMicros * stepMicros;
    long next = next(record.partition());
    // Rows that earlier formats saved may be ahead of their records by a part of a step.
    return neverFall || next - own < stepMicros ? Math.max(own, next) : own;
  }

  /** Whether the column has too few decimals for the record's timestamp. */
  boolean cuts(ConsumerRecord<byte[], byte[]> record) {
    return record.timestamp() % (stepMicros / MILLISECOND) != 0;
  }

  void pass(ConsumerRecord<byte[], byte[]> record) {
    setNext(record.partition(), of(record));
  }
}
