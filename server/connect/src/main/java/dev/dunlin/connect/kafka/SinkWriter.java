package dev.dunlin.connect.kafka;

import dev.dunlin.connect.sink.SinkFeed;
import dev.dunlin.connect.sink.SinkLayout;
import dev.dunlin.connect.sink.SinkStatements;
import dev.dunlin.connect.sink.UpgradeGap;
import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.LiveColumns;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.rows.json.JsonCells;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.protocol.Errors;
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

  /** No transaction waits longer for a version, which may have to wait for a large write. */
  private static final long GAP_MILLIS = 200;

  /**
   * The most that brokers allow by default. A dead writer's transaction ends when the next one
   * starts.
   */
  private static final int TRANSACTION_MILLIS_MAX = 900_000;

  private static final int TRANSACTION_MILLIS_MIN = 1_000;

  private final Shift shift;
  private final Topic topic;
  private final KafkaProducer<byte[], byte[]> producer;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Relation relation;
  private final SinkEncoding encoding;
  private final Topic.Shape shape;
  private final int batchBytes;
  private final TopicTail tail;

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
      KafkaConsumer<byte[], byte[]> consumer,
      int batchBytes) {
    this.batchBytes = batchBytes;
    this.shift = shift;
    this.topic = topic;
    this.producer = producer;
    this.consumer = consumer;
    Connector sink = shift.connector;
    Catalog catalog = shift.database.catalog();
    relation = ConnectorTables.relationOf(sink, catalog);
    ConnectorTables.check(sink, catalog);
    JsonCells.checkNoOpColumn(relation.fields());
    encoding = SinkEncoding.of(sink, relation);
    shape = topic.shape();
    tail = new TopicTail(shift, topic, shape.partitions(), producer);
    bookmarkPrefix = sink.id() + " " + shape.id() + " ";
  }

  /**
   * Ends by throwing, or if the relation has other columns now, the topic is another, or this
   * sink's share of memory has changed.
   */
  static void run(Shift shift) {
    String name =
        "dunlin-%016x-%s"
            .formatted(shift.database.status().roster().cluster(), shift.connector.name());
    try (Topic topic = new Topic(shift.connector);
        KafkaConsumer<byte[], byte[]> consumer =
            ClientSettings.consumer(shift.connector, Map.of("group.id", name))) {
      int batchBytes = SinkBudget.batchBytes(shift.database.catalog().connectors());
      shift.checkRunning();
      KafkaProducer<byte[], byte[]> producer = fencingProducer(shift.connector, name, batchBytes);
      try {
        new SinkWriter(shift, topic, producer, consumer, batchBytes).resume();
      } catch (RuntimeException failure) {
        throw OversizedRecord.withAdvice(failure, shift.connector);
      } finally {
        // Given time, it aborts an open transaction.
        producer.close(Duration.ofSeconds(2));
      }
    }
  }

  /** Brokers refuse a longer time for transactions than they allow, and do not say what that is. */
  private static KafkaProducer<byte[], byte[]> fencingProducer(
      Connector sink, String name, int batchBytes) {
    for (int millis = TRANSACTION_MILLIS_MAX; ; millis /= 2) {
      KafkaProducer<byte[], byte[]> producer = producer(sink, name, batchBytes, millis);
      try {
        producer.initTransactions();
        return producer;
      } catch (RuntimeException failure) {
        producer.close(Duration.ZERO);
        if (millis / 2 < TRANSACTION_MILLIS_MIN
            || !Outcomes.describe(failure, sink)
                .contains(Errors.INVALID_TRANSACTION_TIMEOUT.message())) {
          throw failure;
        }
      }
    }
  }

  private static KafkaProducer<byte[], byte[]> producer(
      Connector sink, String name, int batchBytes, int transactionMillis) {
    Map<String, Object> settings = ClientSettings.of(sink);
    settings.put("transactional.id", name);
    settings.put("transaction.timeout.ms", transactionMillis);
    settings.put("max.block.ms", 3 * ClientSettings.PATIENCE_MILLIS);
    settings.put("delivery.timeout.ms", 3 * ClientSettings.PATIENCE_MILLIS);
    settings.put("retry.backoff.ms", 10);
    settings.put("batch.size", batchBytes);
    settings.put("compression.type", "lz4");
    settings.put("send.buffer.bytes", -1);
    settings.put("buffer.memory", (long) SinkBudget.BUFFER_BYTES);
    settings.put("max.request.size", SinkBudget.BUFFER_BYTES);
    return AnswerLimit.on(
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer()));
  }

  private void resume() {
    shift.oversized.beginTry();
    Bookmark bookmark = readBookmark();
    Set<Integer> lost = tail.start(bookmark);
    Optional<StandingErrors> errors = StandingErrors.parse(bookmark.errors());
    boolean isSameLayout =
        List.of(
                SinkRecords.layout(shift.connector, relation, encoding),
                SinkRecords.layoutOfFormat7(shift.connector, relation, encoding))
            .contains(bookmark.layout());
    if (lost.isEmpty()
        && errors.isPresent()
        && isSameLayout
        && followAfter(
            bookmark.version(),
            new SinkRecords(
                shift.connector, relation, encoding, bookmark.partitionCount(), errors.get()))) {
      return;
    }
    long start = SinkStatements.startVersion(shift.connector);
    if (start > 0
        && bookmark.version() == 0
        // Otherwise it is not new, and has lost its bookmark.
        && shift.reportedVersion() <= start
        && followAfter(
            start,
            new SinkRecords(
                shift.connector,
                relation,
                encoding,
                Math.min(shift.connector.partitions(), shape.partitions()),
                new StandingErrors()))) {
      return;
    }
    // A suspended view fails here, before the whole topic is read in vain.
    var _ =
        shift.read(new Query(relation.scan(), relation.fields(), List.of(), 0, 1).keepingErrors());
    try (TopicKeys old = new TopicKeys(shift)) {
      if (SinkRecords.areEvents(shift.connector)) {
        IntStream.range(0, shape.partitions()).forEach(old.incomplete()::add);
        if (start > 0 && bookmark.layout().isEmpty()) {
          old.readCommittedVersion(topic, shape.partitions());
        }
      } else {
        old.read(topic, shape.partitions());
        old.checkAllBeginWith(encoding.keyPrefix());
        if (!isSameLayout) {
          old.separateOtherForms(encoding, shape.partitions());
        }
      }
      old.incomplete().addAll(lost);
      int preferred =
          bookmark.partitionCount() > 0 ? bookmark.partitionCount() : shift.connector.partitions();
      // A key stays in its partition even if the topic grows.
      int partitionCount = old.partitionCount(Math.clamp(preferred, 1, shape.partitions()));
      SinkRecords records =
          new SinkRecords(
              shift.connector, relation, encoding, partitionCount, new StandingErrors());
      long written = lastWritten(bookmark, old);
      if (followFromSwitch(written, records, old)) {
        return;
      }
      SinkRecords missed =
          new SinkRecords(
              shift.connector,
              relation,
              encoding,
              partitionCount,
              errors.orElseGet(StandingErrors::new));
      // The snapshot must be later than any version in the topic, and than its first tombstones.
      try (Subscription subscription =
          LiveColumns.of(
              relation,
              shift.database.subscribe(relation, OptionalLong.empty(), true, written + 2))) {
        Changes first = take(subscription.next());
        UpgradeGap.check(written, first.version(), relation, shift);
        writeMissed(written, first.version(), missed, old);
        writeAfter(writeSnapshot(first, subscription, records, old), subscription, records);
      }
    }
  }

  /**
   * A sink that wants each change owes those after this version. If its bookmark is lost or in
   * doubt, the topic's records tell. Those of a later version than this cluster's are another's.
   */
  private long lastWritten(Bookmark bookmark, TopicKeys old) {
    long start = SinkStatements.startVersion(shift.connector);
    if (start == 0 || !bookmark.layout().isEmpty()) {
      return bookmark.version();
    }
    long newest = shift.database.status().version();
    long inTopic = old.committedVersion() <= newest ? old.committedVersion() : 0;
    return Math.max(
        Math.max(start, bookmark.version()), Math.max(shift.reportedVersion(), inTopic));
  }

  /**
   * No earlier writer can move it now. But a broker that was killed may have lost the end of that
   * one's transaction, and then holds its bookmark back until this writer has ended another.
   */
  private Bookmark readBookmark() {
    Set<TopicPartition> partitions =
        IntStream.range(0, shape.partitions())
            .mapToObj(topic::partition)
            .collect(Collectors.toSet());
    // This throws if the group's broker is only down or busy.
    var earlier = topic.settledOffsets(consumer.groupMetadata().groupId());
    try {
      return Bookmark.read(consumer.committed(partitions), bookmarkPrefix);
    } catch (TimeoutException _) {
      var _ = topic.settledOffsets(consumer.groupMetadata().groupId());
      return Bookmark.read(earlier, bookmarkPrefix).inDoubt();
    }
  }

  /** Says false if the changes after that version are not to be had. */
  private boolean followAfter(long version, SinkRecords records) {
    try (Subscription subscription =
        LiveColumns.of(
            relation, shift.database.subscribe(relation, OptionalLong.of(version), false, 0))) {
      Changes changes;
      try {
        if (shift.oversized.isOutdated(version, shift, relation, encoding)) {
          return false;
        }
        changes = take(subscription.next());
      } catch (SqlException error) {
        if (SinkStatements.needsSnapshot(error, shift, relation, version)) {
          return false;
        }
        throw error;
      }
      write(changes, records, _ -> {});
      writeAfter(changes, subscription, records);
      return true;
    }
  }

  /** Says false unless the snapshot of {@link SinkStatements#owedSwitch} is to be had. */
  private boolean followFromSwitch(long after, SinkRecords records, TopicKeys old) {
    OptionalLong switched = SinkStatements.owedSwitch(after, relation, shift);
    if (switched.isEmpty() || shift.oversized.isOutdated(after, shift, relation, encoding)) {
      return false;
    }
    try (Subscription subscription = shift.database.subscribe(relation, switched, true, 0)) {
      Changes first;
      try {
        first = take(subscription.next());
      } catch (SqlException error) {
        if (SinkStatements.needsSnapshot(error, shift, relation, after)) {
          return false;
        }
        throw error;
      }
      writeAfter(writeSnapshot(first, subscription, records, old), subscription, records);
      return true;
    }
  }

  private void writeMissed(long after, long snapshotVersion, SinkRecords records, TopicKeys old) {
    long gapEnd = Math.min(SinkStatements.acceptedGapEnd(shift.connector), snapshotVersion);
    try (SinkFeed missed = SinkFeed.missed(after, relation, shift).orElse(null)) {
      if (missed == null) {
        return;
      }
      if (after >= gapEnd || !shift.oversized.isOutdated(after, shift, relation, encoding)) {
        while (missed.nextVersion() < snapshotVersion) {
          write(missed.take(), records, old::add);
        }
        return;
      }
    }
    // The row may have changed long after the gap was accepted.
    writeMissed(gapEnd, snapshotVersion, records, old);
  }

  /** Makes the topic say what the snapshot does, whatever it said before. Gives the last part. */
  private Changes writeSnapshot(
      Changes first, Subscription subscription, SinkRecords records, TopicKeys old) {
    // The snapshot of a switch may follow the topic's last version at once.
    long early =
        Math.min(first.version(), Math.max(first.version() - 1, old.committedVersion() + 1));
    begin();
    shift.sinkBudget.write(
        shift,
        producer,
        () ->
            old.forEachOfOtherForm(
                (partition, key) -> send(records.tombstone(partition, key, early, first), early)));
    old.incomplete().forEach(partition -> send(records.reset(partition, first), first.version()));
    Changes changes = first;
    write(changes, records, old::keep);
    while (!changes.complete()) {
      changes = take(subscription.next());
      write(changes, records, old::keep);
    }
    shift.sinkBudget.write(
        shift,
        producer,
        () ->
            old.forEachLeft((partition, key) ->
                send(records.tombstone(partition, key, first.version(), first), first.version())));
    return changes;
  }

  private void writeAfter(Changes written, Subscription subscription, SinkRecords records) {
    Changes changes = written;
    while (true) {
      CompletableFuture<Changes> next = subscription.next();
      if (changes.complete()) {
        boolean isDue =
            isOpen
                ? changes.version() >= lastVersionToTake || !Outcomes.await(next, GAP_MILLIS)
                : Shift.nowMillis() - committedAtMillis > IDLE_COMMIT_MILLIS;
        if (isDue && (!commit(changes.version(), records) || hasOtherShare())) {
          return;
        }
      }
      shift.checkRunning();
      shift.report();
      try {
        changes = take(next);
      } catch (SqlException | SinkLayout.Changed end) {
        if (changes.complete()) {
          // The next start then meets a gap at once, or not at all.
          var _ = commit(changes.version(), records);
        }
        if (end instanceof SqlException error
            && (isGap(error) || error.state().equals(SqlState.OVERLOADED))) {
          return;
        }
        throw end;
      }
      write(changes, records, _ -> {});
    }
  }

  private Changes take(Future<Changes> next) {
    Changes changes = shift.await(next);
    SinkLayout.check(shift.connector, relation, shift.database.catalog());
    return changes;
  }

  private boolean hasOtherShare() {
    return batchBytes != SinkBudget.batchBytes(shift.database.catalog().connectors());
  }

  private void write(
      Changes changes, SinkRecords records, Consumer<ProducerRecord<byte[], byte[]>> seen) {
    Runnable sends =
        () ->
            records.of(
                changes,
                record -> {
                  begin();
                  seen.accept(record);
                  send(record, changes.version());
                });
    shift.sinkBudget.write(shift, producer, sends);
  }

  private void send(ProducerRecord<byte[], byte[]> record, long version) {
    Callback noteWritten = tail.onWritten(version, record.value() == null);
    Future<?> sent =
        producer.send(record, shift.oversized.onRefusal(version, record.key(), noteWritten));
    shift.noteWork();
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
  private boolean commit(long version, SinkRecords records) {
    boolean hadRecords = isOpen;
    begin();
    producer.flush();
    Bookmark bookmark =
        new Bookmark(
            version,
            SinkRecords.layout(shift.connector, relation, encoding),
            records.partitionCount,
            records.errors.text(),
            tail.check());
    producer.sendOffsetsToTransaction(
        bookmark.offsets(topic, bookmarkPrefix), consumer.groupMetadata());
    producer.commitTransaction();
    isOpen = false;
    committedAtMillis = Shift.nowMillis();
    if (hadRecords) {
      shift.reached(0, Position.of(version), shift.versionsSince(version));
    } else {
      shift.reached(0, Position.of(shift.position(0)), 0);
    }
    return topic.shape().id().equals(shape.id());
  }

  private static boolean isGap(SqlException error) {
    return List.of(SqlState.VERSION_TOO_OLD, SqlState.DATATYPE_MISMATCH).contains(error.state());
  }
}
