package dev.dunlin.connect.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the earlier records of a reader's partition one by one, with a consumer of its own. No
 * budget counts them.
 */
final class TopicCursor implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final int FETCH_BYTES = 256 << 10;

  private final Shift shift;
  private final TopicPartition partition;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Deque<ConsumerRecord<byte[], byte[]>> polled = new ArrayDeque<>();

  TopicCursor(Shift shift, int part) {
    this.shift = shift;
    partition = new TopicPartition(shift.connector.topic(), part);
    consumer =
        ClientSettings.consumer(
            shift.connector,
            Map.of("fetch.max.bytes", FETCH_BYTES, "fetch.max.wait.ms", 10, "max.poll.records", 1));
    consumer.assign(List.of(partition));
  }

  /** The first offset that Kafka still has. */
  long start() {
    return consumer.beginningOffsets(List.of(partition)).getOrDefault(partition, 0L);
  }

  /** That of the first record with this timestamp or a later one. */
  Optional<Long> offsetAt(long timestampMillis) {
    return Optional.ofNullable(
            consumer
                .offsetsForTimes(Map.of(partition, Math.max(0, timestampMillis)))
                .get(partition))
        .map(OffsetAndTimestamp::offset);
  }

  void seek(long offset) {
    polled.clear();
    consumer.seek(partition, offset);
  }

  /** The next record, or null if there is none before this offset. */
  @Nullable ConsumerRecord<byte[], byte[]> next(long before) {
    long deadline = Shift.nowMillis() + ClientSettings.PATIENCE_MILLIS;
    while (polled.isEmpty() && consumer.position(partition) < before) {
      shift.checkRunning();
      if (Shift.nowMillis() > deadline) {
        throw new TimeoutException("no record of " + partition + " arrives");
      }
      consumer.poll(POLL).forEach(polled::add);
    }
    return polled.isEmpty() || polled.getFirst().offset() >= before ? null : polled.remove();
  }

  /** The same, but for tombstones. */
  @Nullable ConsumerRecord<byte[], byte[]> nextEvent(long before) {
    ConsumerRecord<byte[], byte[]> next = next(before);
    while (next != null && next.value() == null) {
      next = next(before);
    }
    return next;
  }

  @Override
  public void close() {
    consumer.close();
  }
}
