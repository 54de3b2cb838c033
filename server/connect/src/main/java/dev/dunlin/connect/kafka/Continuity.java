package dev.dunlin.connect.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Checks that a topic still holds what a source has read of it. Brokers can lose a partition's last
 * records, and then give their offsets to others.
 *
 * <p>The leader epoch shows that, and where. But a broker that comes back from a copy of its disk
 * uses its epochs again too, so the last record is also read again and compared.
 */
final class Continuity {

  private final Shift shift;
  private final Topic topic;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final SourceBudget.Account account;
  private final Reconnections reconnections;

  Continuity(
      Shift shift,
      Topic topic,
      KafkaConsumer<byte[], byte[]> consumer,
      SourceBudget.Account account) {
    this.shift = shift;
    this.topic = topic;
    this.consumer = consumer;
    this.account = account;
    reconnections = new Reconnections(consumer.metrics());
  }

  /** A broker may have restarted since the last check, which the consumer would not tell. */
  boolean isInDoubt() {
    return reconnections.hasNew();
  }

  /**
   * Gives the positions to read on from, or throws. It leaves the consumer at any offsets.
   *
   * @param readAgain is given each partition's last record that was taken, if Kafka still has it
   */
  Map<Integer, Position> check(
      Map<Integer, Position> positions, Consumer<ConsumerRecord<byte[], byte[]>> readAgain) {
    reconnections.markSeen();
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
    Map<Integer, LastRecord> found =
        topic.readAt(
            consumer,
            wanted,
            wait -> {
              account.awaitRoom(shift);
              var records = account.poll(consumer, wait);
              account.releaseAll();
              return records;
            },
            record -> {
              readAgain.accept(record);
              return LastRecord.of(record, 0);
            });
    Map<Integer, Long> skippedTo = Offsets.startsOf(shift.connector);
    Map<Integer, Position> checked = new TreeMap<>();
    positions.forEach((part, at) -> {
      long end = ends.getOrDefault(part, 0L);
      LastRecord record = found.get(part);
      LastRecord last = at.last();
      if (last == null) {
        last = record;
      } else if (record == null || !last.isOf(record)) {
        checkEpoch(part, last, record != null || last.offset() >= end);
      }
      // What was passed after the last record, such as a transaction's end, may be lost as well.
      long unchecked = last == null ? at.offset() : last.offset() + 1;
      long first = Math.max(starts.getOrDefault(part, 0L), skippedTo.getOrDefault(part, 0L));
      long offset = Math.min(at.offset(), Math.max(unchecked, first));
      if (offset > end) {
        throw diverged(part, offset, Optional.empty());
      }
      checked.put(part, new Position(offset, last, at.exposure()));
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
