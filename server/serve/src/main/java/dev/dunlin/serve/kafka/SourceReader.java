package dev.dunlin.serve.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import dev.dunlin.plan.connect.Option;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.jspecify.annotations.Nullable;

/**
 * Reads some partitions into a table. One batch is saved while the next is gathered, and none is
 * sent before the last is saved. That is all that {@link Mutation.Sourced} asks.
 */
final class SourceReader {
  private static final long LOOK_MILLIS = 1_000;
  private static final Duration IDLE_POLL = Duration.ofMillis(100);
  private static final Duration BUSY_POLL = Duration.ofMillis(1);

  private final Shift shift;
  private final Connector source;
  private final Topic topic;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final SourceWrites writes;
  private final NewPartitions newPartitions;
  private final Decoder decoder;

  /** For each partition, the offset after what has been sent to be saved. */
  private Map<Integer, Long> sent = new TreeMap<>();

  private Map<Integer, Long> ends = Map.of();
  private int partitionCount;
  private long lookAtMillis = Shift.nowMillis();

  private SourceReader(Shift shift, Topic topic, KafkaConsumer<byte[], byte[]> consumer) {
    this.shift = shift;
    this.topic = topic;
    this.consumer = consumer;
    source = shift.connector;
    writes = new SourceWrites(shift);
    decoder = new Decoder(source, writes.table());
    Map<Integer, Long> starts = Offsets.startsOf(source);
    consumer.assign(shift.parts.stream().map(topic::partition).toList());
    for (int part : shift.parts) {
      sent.put(part, Math.max(shift.position(part), starts.getOrDefault(part, 0L)));
    }
    sent.forEach((part, offset) -> consumer.seek(topic.partition(part), offset));
    newPartitions = new NewPartitions(shift, topic, consumer, writes.table());
  }

  /** Ends by throwing, or if the table has been altered. */
  static void run(Shift shift) {
    try (Topic topic = new Topic(shift.connector);
        KafkaConsumer<byte[], byte[]> consumer =
            ClientSettings.consumer(shift.connector, Map.of())) {
      SourceReader reader = new SourceReader(shift, topic, consumer);
      reader.look();
      while (reader.step()) {
        shift.checkRunning();
      }
    } catch (OffsetOutOfRangeException beyond) {
      throw lost(beyond.getMessage());
    }
  }

  private boolean step() {
    SourceBatch batch = new SourceBatch(source, writes.table(), decoder);
    Optional<ConsumerRecord<byte[], byte[]>> truncate = gather(batch);
    Map<Integer, Long> gathered = new TreeMap<>();
    shift.parts.forEach(part -> gathered.put(part, consumer.position(topic.partition(part))));
    truncate.ifPresent(record -> gathered.put(record.partition(), record.offset()));
    if (!gathered.equals(sent) || truncate.isPresent()) {
      // The consumer would read on in a topic that was made anew.
      partitionCount = topic.shape().partitions();
    }
    settle();
    if (writes.isTableAltered()) {
      return false;
    }
    writes.start(batch);
    sent = gathered;
    truncate.ifPresent(this::truncate);
    if (Shift.nowMillis() >= lookAtMillis) {
      look();
    }
    return true;
  }

  /** Stops before a record that truncates the table, and gives it. */
  private Optional<ConsumerRecord<byte[], byte[]>> gather(SourceBatch batch) {
    Duration wait = writes.isSettled() ? IDLE_POLL : BUSY_POLL;
    while (!batch.isFull()) {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(wait);
      for (ConsumerRecord<byte[], byte[]> record : records) {
        if (batch.add(record, partitionCount).truncates()) {
          return Optional.of(record);
        }
      }
      if (records.isEmpty() && !writes.isBusy()) {
        break;
      }
      wait = writes.isBusy() ? BUSY_POLL : Duration.ZERO;
      shift.checkRunning();
    }
    return Optional.empty();
  }

  private void settle() {
    writes.finish();
    sent.forEach((part, offset) ->
        shift.reached(part, offset, Math.max(0, ends.getOrDefault(part, 0L) - offset)));
    shift.report();
  }

  /** No later row may be saved until no reader can start before the truncate. */
  private void truncate(ConsumerRecord<byte[], byte[]> record) {
    settle();
    writes.truncate(record.partition(), record.offset());
    sent.put(record.partition(), record.offset() + 1);
    settle();
    shift.reportNow();
    consumer.seek(topic.partition(record.partition()), record.offset() + 1);
  }

  /** A poll says nothing of brokers that are down, or of partitions that were added. */
  private void look() {
    lookAtMillis = Shift.nowMillis() + LOOK_MILLIS;
    partitionCount = topic.shape().partitions();
    if (partitionCount > source.partitions()) {
      shift.await(
          shift.database.define(
              new Definition.ChangeConnector(
                  new ConnectorChange.Alter(
                      source.kind(),
                      source.name(),
                      source.id(),
                      Map.of(Option.PARTITIONS, Integer.toString(partitionCount))))));
    }
    Map<Integer, Long> starts =
        topic.offsets(shift.parts, OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED);
    starts
        .entrySet()
        .removeIf(start -> start.getValue() <= consumer.position(topic.partition(start.getKey())));
    if (!starts.isEmpty()) {
      throw lost("It now starts at " + Offsets.text(starts) + ".");
    }
    ends = topic.offsets(shift.parts, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
    newPartitions.review(ends);
  }

  private static SqlException lost(@Nullable String what) {
    return new SqlException(
            SqlState.VERSION_TOO_OLD, "Kafka no longer has the next records of the topic")
        .withDetail(
            what
                + " To go on without them, use ALTER SOURCE ... SET (start_offsets = 'partition:offset').");
  }
}
