package dev.dunlin.serve.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.Bytes;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;

/** The keys that a sink has left in its topic with a value, for a snapshot to be compared with. */
final class TopicKeys {
  private record Key(int partition, Bytes bytes) {}

  private final Set<Key> keys = new HashSet<>();
  private final List<Integer> incomplete;

  /** Reads the whole topic. */
  TopicKeys(Shift shift, Topic topic, KafkaConsumer<byte[], byte[]> consumer, int partitionCount) {
    Map<Integer, Long> starts = topic.starts(partitionCount);
    Map<Integer, Long> ends = topic.ends(partitionCount);
    incomplete =
        starts.entrySet().stream()
            .filter(start -> start.getValue() > 0)
            .map(Map.Entry::getKey)
            .toList();
    consumer.assign(starts.keySet().stream().map(topic::partition).toList());
    starts.forEach((partition, start) -> consumer.seek(topic.partition(partition), start));
    byte[] name = shift.connector.name().getBytes(UTF_8);
    while (ends.entrySet().stream()
        .anyMatch(end -> consumer.position(topic.partition(end.getKey())) < end.getValue())) {
      shift.checkRunning();
      ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofMillis(200));
      if (records.isEmpty()) {
        // Throws if the brokers are down.
        var _ = topic.shape();
      }
      for (ConsumerRecord<byte[], byte[]> record : records) {
        Header sink = record.headers().lastHeader(SinkRecords.SINK);
        if (sink != null && Arrays.equals(sink.value(), name) && record.key() != null) {
          Key key = new Key(record.partition(), new Bytes(record.key()));
          var _ = record.value() == null ? keys.remove(key) : keys.add(key);
        }
      }
    }
    consumer.unsubscribe();
  }

  /** The partitions that have lost records, whose keys a consumer may still hold. */
  List<Integer> incomplete() {
    return incomplete;
  }

  /** The snapshot has this record's key. */
  void keep(ProducerRecord<byte[], byte[]> record) {
    keys.remove(new Key(record.partition(), new Bytes(record.key())));
  }

  /** Gives up those that the snapshot does not have. */
  void forEachLeft(BiConsumer<Integer, byte[]> out) {
    keys.forEach(key -> out.accept(key.partition(), key.bytes().array()));
    keys.clear();
  }
}
