package dev.dunlin.serve.kafka;

import dev.dunlin.plan.connect.Connector;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.zip.CRC32;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;

/**
 * Looks for {@linkplain MovedKeys keys that moved} while no reader was looking. Kafka does not
 * record that a topic has grown, so this reads the oldest and the newest records of each partition.
 */
final class KeySample {
  private static final int RECORDS_AT_EACH_END = 500;
  private static final int KEYS_MAX = 50_000;
  private static final long MILLIS_AT_EACH_END = 2_000;
  private static final int FETCH_BYTES = 256 << 10;
  private static final Duration POLL = Duration.ofMillis(100);

  /** So many keys fit a partitioner by chance once in a million times, or less. */
  private static final int TELLING_KEYS_MIN = 20;

  /** A key's partition, and whether Java's and librdkafka's partitioners would choose it today. */
  private record Place(int partition, boolean fitsMurmur, boolean fitsCrc) {}

  private final Topic topic;
  private final int partitionCount;

  /** By a digest of the key. */
  private final Map<Long, Place> oldest = new HashMap<>();

  private final Map<Long, Place> newest = new HashMap<>();
  private boolean hasKeyInTwoPartitions;

  private KeySample(Topic topic, int partitionCount) {
    this.topic = topic;
    this.partitionCount = partitionCount;
  }

  /** Samples the first {@code count} partitions, from the offsets that the source will read. */
  static boolean showsMovedKeys(
      Connector source, Topic topic, int count, Map<Integer, Long> starts) {
    Map<Integer, Long> ends = topic.readableEnds(count);
    Map<Integer, Long> heads = topic.starts(count);
    heads.replaceAll((part, first) -> Math.max(first, starts.getOrDefault(part, 0L)));
    heads.entrySet().removeIf(head -> head.getValue() >= ends.getOrDefault(head.getKey(), 0L));
    if (heads.size() < 2) {
      return false;
    }
    Map<Integer, Long> tails = new TreeMap<>(heads);
    tails.replaceAll(
        (part, head) -> Math.max(head, ends.getOrDefault(part, 0L) - RECORDS_AT_EACH_END));
    KeySample sample = new KeySample(topic, count);
    try (KafkaConsumer<byte[], byte[]> consumer =
        ClientSettings.consumer(
            source,
            Map.of(
                "fetch.max.bytes",
                FETCH_BYTES,
                "max.partition.fetch.bytes",
                FETCH_BYTES,
                "fetch.max.wait.ms",
                10,
                "max.poll.records",
                1,
                // A sample may do without the records that Kafka deletes meanwhile.
                "auto.offset.reset",
                "earliest"))) {
      consumer.assign(heads.keySet().stream().map(topic::partition).toList());
      sample.read(consumer, heads, ends, sample.oldest);
      sample.read(consumer, tails, ends, sample.newest);
    }
    return sample.hasKeyInTwoPartitions
        || sample.hasOnlyNewKeysFit(Place::fitsMurmur)
        || sample.hasOnlyNewKeysFit(Place::fitsCrc);
  }

  /** The newest keys show the producers' partitioner, which would put an old key elsewhere now. */
  private boolean hasOnlyNewKeysFit(Predicate<Place> fits) {
    return newest.size() >= TELLING_KEYS_MIN
        && newest.values().stream().allMatch(fits)
        && !oldest.values().stream().allMatch(fits);
  }

  private void read(
      KafkaConsumer<byte[], byte[]> consumer,
      Map<Integer, Long> from,
      Map<Integer, Long> ends,
      Map<Long, Place> keys) {
    Map<Integer, Long> left = new TreeMap<>();
    from.forEach((part, offset) -> {
      consumer.seek(topic.partition(part), offset);
      left.put(part, Math.min(offset + RECORDS_AT_EACH_END, ends.getOrDefault(part, 0L)));
    });
    consumer.resume(consumer.assignment());
    long deadline = Shift.nowMillis() + MILLIS_AT_EACH_END;
    while (!left.isEmpty() && keys.size() < KEYS_MAX && Shift.nowMillis() < deadline) {
      consumer.poll(POLL).forEach(record -> add(record, keys));
      for (int part : List.copyOf(left.keySet())) {
        if (consumer.position(topic.partition(part)) >= left.getOrDefault(part, 0L)) {
          consumer.pause(List.of(topic.partition(part)));
          left.remove(part);
        }
      }
    }
  }

  private void add(ConsumerRecord<byte[], byte[]> record, Map<Long, Place> keys) {
    byte[] key = record.key();
    if (key == null) {
      return;
    }
    CRC32 crc = new CRC32();
    crc.update(key);
    Place place =
        new Place(
            record.partition(),
            SinkRecords.partitionHash(key) % partitionCount == record.partition(),
            crc.getValue() % partitionCount == record.partition());
    long digest = SinkRecords.digest(key);
    hasKeyInTwoPartitions |=
        !oldest.getOrDefault(digest, place).equals(place)
            || !newest.getOrDefault(digest, place).equals(place);
    keys.put(digest, place);
  }
}
