package dev.dunlin.serve.kafka;

import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Writes a relation's changes to a topic, in transactions of whole versions. Each also commits a
 * <em>bookmark</em> with its last version, so the topic itself says where to resume. Every writer
 * of a sink has one transactional id, and the brokers fence all but the last to start.
 */
final class SinkWriter {
  /**
   * With no changes the bookmark still moves, so that it stays among the versions that shards keep.
   */
  private static final long IDLE_COMMIT_MILLIS = 2_000;

  /**
   * The most that brokers allow by default. A dead writer's transaction ends when the next one
   * starts.
   */
  private static final int TRANSACTION_MILLIS = 900_000;

  private static final int BUFFER_BYTES = 8 << 20;

  private final Shift shift;
  private final Topic topic;
  private final KafkaProducer<byte[], byte[]> producer;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Relation relation;
  private final Topic.Shape shape;
  private final SinkRecords records;

  /** A bookmark counts only for this sink and this topic. */
  private final String bookmarkPrefix;

  private boolean isOpen;

  /** The open transaction ends with the newest version that there was when it began. */
  private long lastVersionToTake;

  private long committedAtMillis = Shift.nowMillis();

  private SinkWriter(
      Shift shift,
      Topic topic,
      KafkaProducer<byte[], byte[]> producer,
      KafkaConsumer<byte[], byte[]> consumer) {
    this.shift = shift;
    this.topic = topic;
    this.producer = producer;
    this.consumer = consumer;
    Connector sink = shift.connector;
    Catalog catalog = shift.database.catalog();
    if (catalog.connectors().isDropped(sink.id())) {
      throw Violations.dropped();
    }
    ConnectorTables.check(sink, catalog);
    relation = catalog.find(sink.relation()).orElseThrow();
    shape = topic.shape();
    // A key stays in its partition even if the topic grows.
    records = new SinkRecords(sink, relation, Math.clamp(sink.partitions(), 1, shape.partitions()));
    bookmarkPrefix = sink.id() + " " + shape.id() + " ";
  }

  /** Ends by throwing, or if the relation has other columns now, or the topic is another. */
  static void run(Shift shift) {
    String name =
        "dunlin-%016x-%s"
            .formatted(shift.database.status().roster().cluster(), shift.connector.name());
    try (Topic topic = new Topic(shift.connector);
        KafkaConsumer<byte[], byte[]> consumer =
            ClientSettings.consumer(shift.connector, Map.of("group.id", name))) {
      KafkaProducer<byte[], byte[]> producer = producer(shift.connector, name);
      try {
        new SinkWriter(shift, topic, producer, consumer).resume();
      } finally {
        // Given time, it aborts an open transaction.
        producer.close(Duration.ofSeconds(2));
      }
    }
  }

  private static KafkaProducer<byte[], byte[]> producer(Connector sink, String name) {
    Map<String, Object> settings = ClientSettings.of(sink);
    settings.put("transactional.id", name);
    settings.put("transaction.timeout.ms", TRANSACTION_MILLIS);
    settings.put("max.block.ms", 3 * ClientSettings.PATIENCE_MILLIS);
    settings.put("delivery.timeout.ms", 3 * ClientSettings.PATIENCE_MILLIS);
    settings.put("retry.backoff.ms", 10);
    settings.put("batch.size", 128 << 10);
    settings.put("compression.type", "lz4");
    settings.put("send.buffer.bytes", -1);
    settings.put("buffer.memory", (long) BUFFER_BYTES);
    settings.put("max.request.size", BUFFER_BYTES);
    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  private void resume() {
    shift.checkRunning();
    producer.initTransactions();
    // No earlier writer can move the bookmark now.
    OffsetAndMetadata bookmark =
        consumer.committed(Set.of(topic.partition(0))).get(topic.partition(0));
    OptionalLong after =
        bookmark != null && bookmark.metadata().startsWith(bookmarkPrefix)
            ? OptionalLong.of(
                Long.parseLong(bookmark.metadata().substring(bookmarkPrefix.length())))
            : OptionalLong.empty();
    if (after.isEmpty() || !follow(after, 0, Optional.empty())) {
      // The snapshot must be later than any version in the topic.
      var _ =
          follow(
              OptionalLong.empty(),
              after.orElse(0) + 1,
              Optional.of(new TopicKeys(shift, topic, consumer, shape.partitions())));
    }
  }

  /** Says false if the changes after that version are not to be had. */
  private boolean follow(OptionalLong after, long versionMin, Optional<TopicKeys> inTopic) {
    try (Subscription subscription =
        shift.database.subscribe(relation, after, inTopic.isPresent(), versionMin)) {
      Changes changes;
      try {
        changes = shift.await(subscription.next());
      } catch (SqlException error) {
        if (after.isPresent() && isGap(error)) {
          return false;
        }
        throw error;
      }
      if (inTopic.isPresent()) {
        changes = writeSnapshot(changes, subscription, inTopic.get());
      } else {
        write(changes, _ -> {});
      }
      writeAfter(changes, subscription);
      return true;
    }
  }

  /** Makes the topic say what the snapshot does, whatever it said before. Gives the last part. */
  private Changes writeSnapshot(Changes first, Subscription subscription, TopicKeys old) {
    begin();
    old.incomplete().forEach(partition -> send(records.reset(partition, first)));
    Changes changes = first;
    write(changes, old::keep);
    while (!changes.complete()) {
      changes = shift.await(subscription.next());
      write(changes, old::keep);
    }
    old.forEachLeft((partition, key) -> send(records.tombstone(partition, key, first)));
    return changes;
  }

  private void writeAfter(Changes written, Subscription subscription) {
    Changes changes = written;
    while (true) {
      CompletableFuture<Changes> next = subscription.next();
      if (changes.complete()) {
        boolean isDue =
            isOpen
                ? changes.version() >= lastVersionToTake
                : Shift.nowMillis() - committedAtMillis > IDLE_COMMIT_MILLIS;
        if (isDue && !commit(changes.version())) {
          return;
        }
      }
      shift.checkRunning();
      shift.report();
      try {
        changes = shift.await(next);
      } catch (SqlException error) {
        if (changes.complete()) {
          // The next start then meets a gap at once, or not at all.
          var _ = commit(changes.version());
        }
        if (isGap(error) || error.state().equals(SqlState.OVERLOADED)) {
          return;
        }
        throw error;
      }
      write(changes, _ -> {});
    }
  }

  private void write(Changes changes, Consumer<ProducerRecord<byte[], byte[]>> seen) {
    records.of(
        changes,
        record -> {
          begin();
          seen.accept(record);
          send(record);
        });
  }

  private void send(ProducerRecord<byte[], byte[]> record) {
    Future<?> sent = producer.send(record);
    // A send that fails at once has waited for room, and so would each one after it.
    if (sent.isDone()) {
      Outcomes.of(sent);
    }
  }

  private void begin() {
    if (!isOpen) {
      producer.beginTransaction();
      isOpen = true;
      lastVersionToTake = shift.database.status().version();
    }
  }

  /** Says false if the topic was made anew. It throws if any record of the transaction failed. */
  private boolean commit(long version) {
    boolean hadRecords = isOpen;
    begin();
    producer.sendOffsetsToTransaction(
        Map.of(topic.partition(0), new OffsetAndMetadata(0, bookmarkPrefix + version)),
        consumer.groupMetadata());
    producer.commitTransaction();
    isOpen = false;
    committedAtMillis = Shift.nowMillis();
    if (hadRecords) {
      shift.reached(0, version, null, Math.max(0, shift.database.status().version() - version));
    } else {
      shift.reached(0, shift.position(0), null, 0);
    }
    return topic.shape().id().equals(shape.id());
  }

  private static boolean isGap(SqlException error) {
    return List.of(SqlState.VERSION_TOO_OLD, SqlState.DATATYPE_MISMATCH).contains(error.state());
  }
}
