package dev.dunlin.connect.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** The keys that a sink has left in its topic with a value, for a snapshot to be compared with. */
final class TopicKeys implements AutoCloseable {
  private final Shift shift;
  private final KeySet keys;
  private final Set<Integer> incomplete = new TreeSet<>();

  /** The counts of partitions that would put each record of the topic where it is. */
  private final BitSet fittingCounts = new BitSet();

  private long committedVersion;

  /** Null unless some keys have another form than it gives them. */
  private @Nullable SinkEncoding newForm;

  TopicKeys(Shift shift) {
    this.shift = shift;
    keys = new KeySet(shift.database::newSpool, shift.sinkBudget::holdKeys);
  }

  /**
   * Reads the whole topic, and then again for the records of transactions that failed. A consumer
   * may have those too, and no later record has repeated the ones past the last committed version.
   */
  void read(Topic topic, int partitionCount) {
    Map<Integer, Long> starts = topic.starts(partitionCount);
    starts.entrySet().stream()
        .filter(start -> start.getValue() > 0)
        .forEach(start -> incomplete.add(start.getKey()));
    fittingCounts.set(1, partitionCount + 1);
    scan(
        topic,
        partitionCount,
        "read_committed",
        record -> {
          noteCommitted(record);
          take(record);
        });
    scan(
        topic,
        partitionCount,
        "read_uncommitted",
        record -> {
          if (record.value() != null && versionOf(record) > committedVersion) {
            take(record);
          }
        });
  }

  /** In place of {@link #read}, if the keys are not wanted. */
  void readCommittedVersion(Topic topic, int partitionCount) {
    scan(topic, partitionCount, "read_committed", this::noteCommitted);
  }

  private void noteCommitted(ConsumerRecord<byte[], byte[]> record) {
    committedVersion = Math.max(committedVersion, versionOf(record));
  }

  private void scan(
      Topic topic,
      int partitionCount,
      String isolation,
      Consumer<ConsumerRecord<byte[], byte[]>> taker) {
    Map<Integer, Long> starts = topic.starts(partitionCount);
    Map<Integer, Long> ends = topic.ends(partitionCount);
    try (KafkaConsumer<byte[], byte[]> consumer =
        ClientSettings.consumer(shift.connector, Map.of("isolation.level", isolation))) {
      consumer.assign(starts.keySet().stream().map(topic::partition).toList());
      starts.forEach((partition, start) -> consumer.seek(topic.partition(partition), start));
      while (ends.entrySet().stream()
          .anyMatch(end -> consumer.position(topic.partition(end.getKey())) < end.getValue())) {
        shift.checkRunning();
        ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofMillis(200));
        if (records.isEmpty()) {
          // Throws if the brokers are down.
          var _ = topic.shape();
        }
        for (ConsumerRecord<byte[], byte[]> record : records) {
          if (SinkRecords.isOfRow(record, shift.connector)) {
            taker.accept(record);
          }
        }
      }
    }
  }

  private long versionOf(ConsumerRecord<byte[], byte[]> record) {
    return SinkRecords.versionOf(record, shift.connector).orElse(0);
  }

  /**
   * If a key's bytes change, its old form gets a tombstone, perhaps in another partition. A
   * consumer that decodes keys would take that for a delete of the row.
   */
  void checkAllBeginWith(byte[] prefix) {
    keys.forEach((_, key) -> {
      if (Arrays.mismatch(key, prefix) != prefix.length) {
        throw new SqlException(
                SqlState.DATATYPE_MISMATCH,
                "the topic has this sink's keys in another format or under another schema")
            .withDetail("Undo the change, or create the sink again with a new topic.");
      }
    });
  }

  /**
   * Sets apart the keys that are not written so any more, whose tombstones must precede the
   * snapshot. Only within one partition does a consumer get them in that order.
   */
  void separateOtherForms(SinkEncoding encoding, int partitionCount) {
    keys.forEach((_, key) -> {
      SinkEncoding.KeyForm form = encoding.formOf(key);
      if (form == SinkEncoding.KeyForm.ALIKE && partitionCount > 1) {
        throw new SqlException(
                SqlState.DATATYPE_MISMATCH,
                "the topic has this sink's keys in another form, whose tombstones could delete the new rows at a consumer")
            .withDetail(
                "Undo the change of the key's columns, or create the sink again with a new topic.");
      }
      if (form != SinkEncoding.KeyForm.SAME) {
        newForm = encoding;
      }
    });
  }

  /** Gives up those that {@link #separateOtherForms} has found. */
  void forEachOfOtherForm(BiConsumer<Integer, byte[]> out) {
    if (newForm != null) {
      forEach(true, out);
    }
  }

  private void forEach(boolean ofOtherForm, BiConsumer<Integer, byte[]> out) {
    keys.forEach((partition, key) -> {
      if (ofOtherForm == (newForm != null && newForm.formOf(key) != SinkEncoding.KeyForm.SAME)) {
        out.accept(partition, key);
      }
    });
  }

  long committedVersion() {
    return committedVersion;
  }

  /** The partitions that have lost records, whose keys a consumer may still hold. */
  Set<Integer> incomplete() {
    return incomplete;
  }

  /** A count of partitions that leaves each key where it is, if there is one. */
  int partitionCount(int preferred) {
    return fittingCounts.get(preferred) || fittingCounts.isEmpty()
        ? preferred
        : fittingCounts.length() - 1;
  }

  /** The topic gets this record before the snapshot. */
  void add(ProducerRecord<byte[], byte[]> record) {
    if (!SinkRecords.areEvents(shift.connector)) {
      keys.set(record.partition(), record.key(), record.value() != null);
    }
  }

  /** The snapshot has this record's key. */
  void keep(ProducerRecord<byte[], byte[]> record) {
    keys.set(record.partition(), record.key(), false);
  }

  /** Gives up those that the snapshot does not have. */
  void forEachLeft(BiConsumer<Integer, byte[]> out) {
    forEach(false, out);
    close();
  }

  @Override
  public void close() {
    keys.close();
  }

  private void take(ConsumerRecord<byte[], byte[]> record) {
    int hash = SinkRecords.partitionHash(record.key());
    for (int count = fittingCounts.nextSetBit(0);
        count >= 0;
        count = fittingCounts.nextSetBit(count + 1)) {
      fittingCounts.set(count, hash % count == record.partition());
    }
    keys.set(record.partition(), record.key(), record.value() != null);
  }
}
