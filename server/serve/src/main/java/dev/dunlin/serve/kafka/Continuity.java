package dev.dunlin.serve.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a topic still holds what a source has read of it. Brokers can lose a partition's last
 * records, and then give their offsets to others.
 *
 * <p>The leader epoch shows that, and where. But a broker that comes back from a copy of its disk
 * uses its epochs again too, so the last record is also read again and compared.
 */
final class Continuity {
  private static final Duration POLL = Duration.ofMillis(100);

  /** All of a partition before {@code offset} is taken. */
  record Position(long offset, @Nullable LastRecord last) {}

  private final Shift shift;
  private final Topic topic;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final SourceBudget.Account account;
  private final Metric connectionsMade;
  private Object connectionsAtCheck = -1;

  Continuity(
      Shift shift,
      Topic topic,
      KafkaConsumer<byte[], byte[]> consumer,
      SourceBudget.Account account) {
    this.shift = shift;
    this.topic = topic;
    this.consumer = consumer;
    this.account = account;
    connectionsMade =
        consumer.metrics().values().stream()
            .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
            .findFirst()
            .orElseThrow();
  }

  /** A broker may have restarted since the last check, which the consumer would not tell. */
  boolean isInDoubt() {
    return !connectionsMade.metricValue().equals(connectionsAtCheck);
  }

  /** Gives the positions to read on from, or throws. It leaves the consumer at any offsets. */
  Map<Integer, Position> check(Map<Integer, Position> positions) {
    connectionsAtCheck = connectionsMade.metricValue();
    Map<Integer, Long> starts = offsets(OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED);
    Map<Integer, Long> ends = offsets(OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
    Map<Integer, Long> readable = offsets(OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
    Map<Integer, Long> wanted = new TreeMap<>();
    positions.forEach((part, at) -> {
      long offset = at.last() == null ? at.offset() - 1 : at.last().offset();
      if (offset >= starts.getOrDefault(part, 0L) && offset < readable.getOrDefault(part, 0L)) {
        wanted.put(part, offset);
      }
    });
    Map<Integer, ConsumerRecord<byte[], byte[]>> found = read(wanted);
    Map<Integer, Position> checked = new TreeMap<>();
    positions.forEach((part, at) -> {
      long end = ends.getOrDefault(part, 0L);
      ConsumerRecord<byte[], byte[]> record = found.get(part);
      LastRecord last = at.last();
      if (last == null) {
        if (at.offset() > end) {
          throw diverged(part, at.offset(), Optional.empty());
        }
        last = record == null ? null : LastRecord.of(record, 0);
      } else if (record == null || !last.isOf(record)) {
        checkEpoch(part, last, record != null || last.offset() >= end);
      }
      // What was passed after the last record, such as a transaction's end, may be lost as well.
      long unchecked = last == null ? at.offset() : last.offset() + 1;
      long offset = Math.min(at.offset(), Math.max(unchecked, starts.getOrDefault(part, 0L)));
      checked.put(part, new Position(offset, last));
    });
    return checked;
  }

  /** A record that is merely absent may have been compacted away, or have aged. */
  private void checkEpoch(int part, LastRecord last, boolean isKnownLost) {
    TopicPartition partition = topic.partition(part);
    long next = last.offset() + 1;
    try {
      if (last.leaderEpoch() >= 0) {
        consumer.seek(partition, new OffsetAndMetadata(next, Optional.of(last.leaderEpoch()), ""));
        var _ = consumer.position(partition);
      }
    } catch (LogTruncationException truncated) {
      throw diverged(
          part,
          next,
          Optional.ofNullable(truncated.divergentOffsets().get(partition))
              .map(OffsetAndMetadata::offset));
    } catch (TimeoutException unanswered) {
      // The consumer ignores a broker that has not come as far as this epoch.
      if (!isKnownLost) {
        throw unanswered;
      }
    }
    if (isKnownLost) {
      throw diverged(part, next, Optional.empty());
    }
  }

  /** The record at one offset of each of some partitions, if there is one. */
  private Map<Integer, ConsumerRecord<byte[], byte[]>> read(Map<Integer, Long> offsets) {
    Set<TopicPartition> paused = consumer.paused();
    consumer.pause(consumer.assignment());
    offsets.forEach((part, offset) -> {
      consumer.seek(topic.partition(part), offset);
      consumer.resume(List.of(topic.partition(part)));
    });
    Map<Integer, ConsumerRecord<byte[], byte[]>> found = new HashMap<>();
    Map<Integer, Long> left = new TreeMap<>(offsets);
    while (!left.isEmpty()) {
      account.awaitRoom(shift);
      var records = account.poll(consumer, POLL);
      for (ConsumerRecord<byte[], byte[]> record : records) {
        if (record.offset() == left.getOrDefault(record.partition(), -1L)) {
          found.put(record.partition(), record);
        }
      }
      account.releaseAll();
      if (records.isEmpty()) {
        // Throws if the brokers are down.
        var _ = topic.shape();
      }
      for (int part : List.copyOf(left.keySet())) {
        if (consumer.position(topic.partition(part)) > left.getOrDefault(part, 0L)) {
          consumer.pause(List.of(topic.partition(part)));
          left.remove(part);
        }
      }
    }
    consumer.resume(consumer.assignment());
    consumer.pause(paused);
    return found;
  }

  private Map<Integer, Long> offsets(OffsetSpec which, IsolationLevel isolation) {
    return topic.offsets(shift.parts, which, isolation);
  }

  private SqlException diverged(int part, long next, Optional<Long> from) {
    return new SqlException(
            SqlState.VERSION_TOO_OLD,
            "Kafka has lost records that were read from partition %d, before offset %d"
                .formatted(part, next))
        .withDetail(
            "Their rows stay. %s To read on from there, use %s"
                .formatted(
                    from.map(offset -> "Others have their offsets from " + offset + " on.")
                        .orElse("Find the first offset that was written after the loss."),
                    Offsets.rewindStatement(
                        shift.connector, part, from.map(String::valueOf).orElse("offset"))));
  }
}
