package dev.dunlin.connect.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/** What the brokers say of a connector's topic. Each call asks them, and fails if they are down. */
final class Topic implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(100);

  private final Connector connector;
  private final Admin admin;

  record Shape(String id, int partitions) {}

  Topic(Connector connector) {
    this.connector = connector;
    Knock.check(connector);
    Map<String, Object> settings = ClientSettings.of(connector);
    settings.put("default.api.timeout.ms", ClientSettings.PATIENCE_MILLIS);
    admin = AnswerLimit.on(Admin.create(settings));
  }

  /** Throws if the topic is gone, or is another than the one whose offsets the connector has. */
  Shape shape() {
    TopicDescription found;
    try {
      found =
          Outcomes.of(
              requireNonNull(
                  admin
                      .describeTopics(List.of(connector.topic()))
                      .topicNameValues()
                      .get(connector.topic())));
    } catch (UnknownTopicOrPartitionException _) {
      throw new SqlException(
          SqlState.CONNECTION_FAILURE, "topic \"%s\" does not exist".formatted(connector.topic()));
    }
    String id = found.topicId().toString();
    if (!connector.option(Option.TOPIC_ID).orElse(id).equals(id)) {
      throw new SqlException(
              SqlState.CONNECTION_FAILURE,
              "topic \"%s\" was made anew, so the saved offsets are not its own"
                  .formatted(connector.topic()))
          .withDetail("To read the new topic, drop the source and create it again.");
    }
    return new Shape(id, found.partitions().size());
  }

  /** Whether the brokers have another topic of this name, which this user may know of. */
  boolean hasSibling(String name) {
    try {
      return !Outcomes.of(admin.describeTopics(List.of(name)).allTopicNames()).isEmpty();
    } catch (UnknownTopicOrPartitionException | AuthorizationException _) {
      return false;
    }
  }

  String clusterId() {
    return String.valueOf(Outcomes.of(admin.describeCluster().clusterId()));
  }

  /** How long it keeps tombstones, if it is compacted and this user may know. */
  OptionalLong tombstoneRetentionMillis() {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, connector.topic());
    try {
      Config settings =
          requireNonNull(Outcomes.of(admin.describeConfigs(List.of(resource)).all()).get(resource));
      return settings.get("cleanup.policy").value().contains("compact")
          ? OptionalLong.of(Long.parseLong(settings.get("delete.retention.ms").value()))
          : OptionalLong.empty();
    } catch (AuthorizationException _) {
      return OptionalLong.empty();
    }
  }

  /** Whether a producer has lately ended a transaction there, or this user may not know. */
  boolean mayHaveTransactions(int number) {
    try {
      return Outcomes.of(
              admin
                  .describeProducers(List.of(partition(number)))
                  .partitionResult(partition(number)))
          .activeProducers()
          .stream()
          .anyMatch(producer -> producer.coordinatorEpoch().isPresent());
    } catch (AuthorizationException | UnsupportedVersionException _) {
      return true;
    }
  }

  /** A group's offsets for this topic, without those of transactions that have not ended. */
  Map<TopicPartition, OffsetAndMetadata> settledOffsets(String group) {
    Map<TopicPartition, OffsetAndMetadata> offsets =
        new HashMap<>(
            Outcomes.of(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata()));
    offsets.keySet().removeIf(partition -> !partition.topic().equals(connector.topic()));
    return offsets;
  }

  TopicPartition partition(int number) {
    return new TopicPartition(connector.topic(), number);
  }

  /** The first offset that Kafka still has, for each of the first partitions. */
  Map<Integer, Long> starts(int count) {
    return offsets(
        IntStream.range(0, count).boxed().toList(),
        OffsetSpec.earliest(),
        IsolationLevel.READ_UNCOMMITTED);
  }

  /** The offset after the last record, whether or not its transaction has ended. */
  Map<Integer, Long> ends(int count) {
    return offsets(
        IntStream.range(0, count).boxed().toList(),
        OffsetSpec.latest(),
        IsolationLevel.READ_UNCOMMITTED);
  }

  /** The offset of the first record whose transaction is still open, or else the end. */
  Map<Integer, Long> readableEnds(int count) {
    return offsets(
        IntStream.range(0, count).boxed().toList(),
        OffsetSpec.latest(),
        IsolationLevel.READ_COMMITTED);
  }

  Map<Integer, Long> offsets(List<Integer> partitions, OffsetSpec which, IsolationLevel isolation) {
    Map<Integer, Long> offsets = new TreeMap<>();
    Outcomes.of(
            admin
                .listOffsets(
                    partitions.stream().collect(Collectors.toMap(this::partition, _ -> which)),
                    new ListOffsetsOptions(isolation))
                .all())
        .forEach((partition, found) -> offsets.put(partition.partition(), found.offset()));
    return offsets;
  }

  /**
   * Looks at the record at one offset of each of some partitions, if there is one. The consumer
   * must be assigned to them, and is left at any offsets.
   */
  <T> Map<Integer, T> readAt(
      KafkaConsumer<byte[], byte[]> consumer,
      Map<Integer, Long> offsets,
      Function<Duration, ConsumerRecords<byte[], byte[]>> poll,
      Function<ConsumerRecord<byte[], byte[]>, T> look) {
    Set<TopicPartition> paused = consumer.paused();
    consumer.pause(consumer.assignment());
    offsets.forEach((part, offset) -> {
      consumer.seek(partition(part), offset);
      consumer.resume(List.of(partition(part)));
    });
    Map<Integer, T> found = new HashMap<>();
    Map<Integer, Long> left = new TreeMap<>(offsets);
    while (!left.isEmpty()) {
      var records = poll.apply(POLL);
      for (ConsumerRecord<byte[], byte[]> record : records) {
        if (record.offset() == left.getOrDefault(record.partition(), -1L)) {
          found.put(record.partition(), look.apply(record));
        }
      }
      if (records.isEmpty()) {
        // Throws if the brokers are down.
        var _ = shape();
      }
      for (int part : List.copyOf(left.keySet())) {
        if (consumer.position(partition(part)) > left.getOrDefault(part, 0L)) {
          consumer.pause(List.of(partition(part)));
          left.remove(part);
        }
      }
    }
    consumer.resume(consumer.assignment());
    consumer.pause(paused);
    return found;
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
