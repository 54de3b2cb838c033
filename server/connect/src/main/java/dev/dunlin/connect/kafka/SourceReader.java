package dev.dunlin.connect.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.connect.kafka.Gathering.Stop;
import dev.dunlin.connect.kafka.Gathering.Taken;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.plan.connect.FedColumns;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.rows.transaction.Clocks;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;

/**
 * Reads some partitions into a table. One batch is saved while the next is gathered, and none is
 * sent before the last is saved. That is all that {@link Mutation.Sourced} asks.
 */
final class SourceReader {
  private static final long LOOK_MILLIS = 1_000;

  private final Shift shift;
  private final Connector source;
  private final Topic topic;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final PartitionEnds ends;
  private final SourceWrites writes;
  private final NewPartitions newPartitions;
  private final BacklogBarrier backlog;
  private final MovedKeys movedKeys;
  private final PartitionOrder order;
  private final SourceBudget.Account account;
  private final Continuity continuity;
  private final Compaction compaction;
  private final Decoder decoder;
  private final UpstreamTransactions transactions;
  private final Optional<FamilyWrites> familyWrites;

  /** For each partition, how far it has been sent to be saved. */
  private Map<Integer, Position> sent = new TreeMap<>();

  /** For each partition, how far it was saved when this reader began. */
  private final Map<Integer, Long> began = new HashMap<>();

  private int partitionCount;
  private long lookedAtClockMillis;
  private long lookAtMillis = Shift.nowMillis();

  private SourceReader(
      Shift shift,
      Topic topic,
      KafkaConsumer<byte[], byte[]> consumer,
      SourceBudget.Account account,
      TransactionEnds transactionEnds,
      ResentEvents resent) {
    this.shift = shift;
    this.topic = topic;
    this.consumer = consumer;
    this.account = account;
    source = shift.connector;
    ends = new PartitionEnds(shift, topic);
    writes = new SourceWrites(shift, ends);
    decoder = new Decoder(source, writes.table());
    transactions = new UpstreamTransactions(source, transactionEnds, resent, decoder.format);
    familyWrites =
        SourceFamily.admits(source)
            ? Optional.of(new FamilyWrites(shift, writes, transactionEnds, topic.clusterId()))
            : Optional.empty();
    Map<Integer, Long> starts = Offsets.startsOf(source);
    consumer.assign(shift.parts.stream().map(topic::partition).toList());
    for (int part : shift.parts) {
      long start = starts.getOrDefault(part, 0L);
      began.put(part, shift.position(part));
      // A skip keeps the last record, or it would hide that the brokers have lost that one.
      sent.put(
          part,
          new Position(
              Math.max(start, shift.position(part)), shift.lastRecord(part), shift.exposure(part)));
    }
    seek();
    newPartitions = new NewPartitions(shift, topic, ends, writes.table());
    backlog = new BacklogBarrier(shift);
    movedKeys = new MovedKeys(source, writes.table());
    order = new PartitionOrder(shift, topic, writes.table());
    partitionCount = topic.shape().partitions();
    compaction = new Compaction(source, writes.table(), topic, this::reloadAdvice);
    continuity = new Continuity(shift, topic, consumer, account);
  }

  /** Ends by throwing, or if the table or this source's share of memory has changed. */
  static void run(Shift shift) {
    int fetchBytes = fetchBytes(shift);
    if (BacklogScan.isDue(shift.connector)) {
      BacklogScan.runOrWait(shift, fetchBytes);
      return;
    }
    try (Topic topic = new Topic(shift.connector);
        TransactionEnds transactionEnds = new TransactionEnds(shift.connector);
        ResentEvents resent = new ResentEvents(shift);
        SourceBudget.Account account = shift.budget.new Account();
        KafkaConsumer<byte[], byte[]> consumer =
            account.consumer(shift.connector, fetchBytes, Map.of())) {
      SourceReader reader =
          new SourceReader(shift, topic, consumer, account, transactionEnds, resent);
      reader.checkSetUp();
      reader.look();
      reader.resume();
      while (reader.step()) {
        shift.checkRunning();
        if (fetchBytes != fetchBytes(shift)) {
          reader.settle();
          return;
        }
      }
    } catch (OffsetOutOfRangeException beyond) {
      // The next try finds out at which end, and says what to do.
      throw new SqlException(SqlState.VERSION_TOO_OLD, "Kafka does not have the next offset")
          .withDetail(String.valueOf(beyond.getMessage()));
    }
  }

  private static int fetchBytes(Shift shift) {
    return SourceBudget.fetchBytes(shift.database.catalog().connectors());
  }

  private boolean step() {
    decoder.format.forgetLast();
    SourceBatch batch =
        new SourceBatch(
            decoder,
            () -> Clocks.now(shift.database),
            () -> shift.database.clockMicrosFor(writes.table()));
    Optional<SourceFamily> family =
        familyWrites.map(FamilyWrites::family).filter(SourceFamily::spansPartitions);
    account.shareWith(family.map(SourceFamily::partitionCount).orElse(1));
    account.awaitRoom(shift);
    pauseHeldPartitions();
    Gathering gathering = new Gathering(shift, consumer, account, transactions, batch);
    gathering.fill(writes, backlog);
    if (batch.endsInTransaction() && source.partitions() == 1) {
      settle();
      gathering.finishTransaction(family.isPresent());
    }
    Map<Integer, Position> gathered = new TreeMap<>();
    FamilyWrites.Outcome outcome;
    do {
      account.endTurn();
      for (int part : shift.parts) {
        long offset = consumer.position(topic.partition(part));
        gathered.put(part, advance(part, offset, gathering.takenOf(part)));
      }
      if (!gathered.equals(sent) || gathering.stop().isPresent()) {
        // The consumer would read on in a topic that was made anew.
        partitionCount = topic.shape().partitions();
      }
      if (continuity.isInDoubt()) {
        resume();
        lookIfDue();
        settle();
        return true;
      }
      settle();
      // Its next try notes the growth, before it saves a record that may be from after that.
      if (writes.isAltered() || partitionCount > source.partitions()) {
        return false;
      }
      outcome = save(batch, gathering);
    } while (outcome == FamilyWrites.Outcome.MORE);
    if (outcome == FamilyWrites.Outcome.ALTERED) {
      return false;
    }
    if (batch.stall().isPresent()) {
      SourceBatch.Stall stall = batch.stall().get();
      passOnly(batch.events().subList(0, stall.event()), gathered);
      settle();
      if (stall.cause().isPresent()) {
        throw stall.cause().get();
      }
      resume();
      lookIfDue();
      return true;
    }
    sent = gathered;
    gathering
        .stop()
        .ifPresent(at -> {
          settle();
          checkMayPass(at);
          truncate(at.record());
        });
    lookIfDue();
    tellFamily();
    return true;
  }

  private FamilyWrites.Outcome save(SourceBatch batch, Gathering gathering) {
    if (logAny(decoder.doubts.origin.optionsToLog())
        || logAny(FedColumns.with(source, writes.table(), decoder.rows.newlyFedColumns()))) {
      return FamilyWrites.Outcome.ALTERED;
    }
    movedKeys.checkDeletes(batch);
    if (decoder.doubts.takeNeedForFreshCheck()) {
      shift.upstream.reviewAfresh(writes.table());
    }
    account.lastBatchIsSaved();
    SourceWrites.Saving saving =
        writes
        .new Saving(
            batch,
            partitionCount == 1,
            decoder.doubts.isFromDatabase(),
            decoder.rows.stampsAreRevisions,
            order.settledVersion());
    FamilyWrites.Outcome outcome =
        familyWrites
            .filter(_ -> !batch.parts().stream().allMatch(TransactionPart::isFree))
            .filter(joint -> joint.family().spansPartitions())
            .map(joint -> joint.save(batch, saving, gathering, this::lookWhileWaiting))
            .orElseGet(() ->
                saving.saveThrough(batch.end())
                    ? FamilyWrites.Outcome.DONE
                    : FamilyWrites.Outcome.ALTERED);
    if (outcome == FamilyWrites.Outcome.MORE) {
      gathering.takeMore();
    } else if (outcome == FamilyWrites.Outcome.DONE) {
      saving.close();
      account.nextBatch();
      if (!batch.events().isEmpty()) {
        order.rowsWereSent();
      }
    }
    return outcome;
  }

  /** Says whether there was anything to log. The batch is then read again. */
  private boolean logAny(Map<Option, String> learned) {
    if (!learned.isEmpty()) {
      shift.alter(learned);
    }
    return !learned.isEmpty();
  }

  private long lookWhileWaiting() {
    if (Shift.nowMillis() >= lookAtMillis) {
      look();
    }
    pauseHeldPartitions();
    return drainedMillis();
  }

  /** A time at which the partitions had nothing beyond the consumer's position, or 0. */
  private long drainedMillis() {
    return ends.readable().entrySet().stream()
            .allMatch(end -> consumer.position(topic.partition(end.getKey())) >= end.getValue())
        ? lookedAtClockMillis
        : 0;
  }

  /** Call when all that was gathered has been sent. */
  private void tellFamily() {
    familyWrites.ifPresent(joint ->
        joint.notePassed(
            requireNonNull(sent.get(shift.parts.getFirst())).offset(),
            transactions.newest(),
            drainedMillis()));
  }

  /** Only the first events of a batch were sent, and not all that was {@code gathered}. */
  private void passOnly(List<SourceBatch.Event> events, Map<Integer, Position> gathered) {
    Map<Integer, SourceBatch.Event> last = new HashMap<>();
    events.forEach(event -> last.put(event.record().partition(), event));
    last.forEach((part, event) ->
        sent.put(
            part,
            new Position(
                event.record().offset() + 1,
                LastRecord.of(event.record(), event.nextStampMicros()),
                requireNonNull(gathered.get(part)).exposure())));
  }

  /** Reads on after what was sent, if the topic still has that. What was gathered is dropped. */
  private void resume() {
    if (!writes.isSettled()) {
      settle();
    }
    account.releaseAll();
    partitionCount = topic.shape().partitions();
    sent.forEach((part, at) -> decoder.format.restart(part, at.last() != null));
    transactions.restart();
    sent =
        continuity.check(
            sent,
            record -> {
              decoder.format.recall(record);
              transactions.recall(record);
            });
    seek();
    tellFamily();
  }

  private void seek() {
    sent.forEach((part, at) -> {
      consumer.seek(topic.partition(part), at.offset());
      decoder.rows.stamps.setNext(part, at.last() == null ? 0 : at.last().nextStampMicros());
    });
  }

  private Position advance(int part, long offset, Taken taken) {
    Position from = requireNonNull(sent.get(part));
    Compaction.Exposure exposure =
        compaction.check(part, from, offset - from.offset() > taken.count, taken.firstPlaceholder);
    LastRecord last =
        taken.last == null
            ? from.last()
            : LastRecord.of(taken.last, decoder.rows.stamps.next(part));
    return new Position(offset, last, exposure);
  }

  /** A pause follows from the consumer's position alone, so no seek can leave a wrong one. */
  private void pauseHeldPartitions() {
    // Their offsets may lie within a transaction. The stamps still order a key's records.
    if (familyWrites.filter(FamilyWrites::isUrged).isPresent()) {
      newPartitions.release();
      backlog.release();
    }
    consumer.resume(consumer.paused());
    consumer.pause(shift.parts.stream().filter(this::isHeld).map(topic::partition).toList());
  }

  private boolean isHeld(int part) {
    return newPartitions.holds(part)
        || backlog.holds(part, consumer.position(topic.partition(part)));
  }

  private void settle() {
    writes.settle();
    boolean isRunning = !shift.hasStalled() || hasGotOn();
    sent.forEach((part, at) -> {
      if (order.settledVersion().isPresent()) {
        shift.keepPastEnds(part, ends.arrivalsOf(part).textFrom(at.offset()));
      }
      Optional<String> obstacle =
          ends.obstacle(part, at.offset())
              .or(() -> shift.standstill.obstacle(part, at.offset()))
              .or(shift.upstream::warning);
      if (isRunning && obstacle.isEmpty()) {
        shift.reached(part, at, shift.lagAt(part, at.offset()));
      } else {
        shift.stillStalled(part, at, obstacle);
      }
    });
    shift.report();
  }

  /** Until each partition has passed a record, or has none to pass, the same obstacle may come. */
  private boolean hasGotOn() {
    return sent.entrySet().stream()
        .allMatch(at ->
            at.getValue().offset() > began.getOrDefault(at.getKey(), 0L)
                || at.getValue().offset() >= ends.readable().getOrDefault(at.getKey(), 0L)
                || isHeld(at.getKey()));
  }

  /** No later row may be saved until no reader can start before the truncate. */
  private void truncate(ConsumerRecord<byte[], byte[]> record) {
    shift.upstream.noteTruncate(decoder.doubts.lastTruncate());
    writes.truncate(record);
    Taken taken = new Taken();
    taken.add(record, Decoder.Effect.TRUNCATE);
    sent.put(record.partition(), advance(record.partition(), record.offset() + 1, taken));
    settle();
    shift.reportNow();
    seek();
  }

  /** Only a truncate may, and only if it means all the table's rows. */
  private void checkMayPass(Stop stop) {
    if (stop.effect().stall() != null) {
      throw stop.effect().stall();
    }
    ConsumerRecord<byte[], byte[]> record = stop.record();
    Optional<String> obstacle = writes.whyNotEmptied(partitionCount);
    String skip =
        Offsets.skipStatement(
            source, record.partition(), record.offset() + (stop.effect().truncates() ? 1 : 0));
    if (stop.effect().truncates()) {
      // A reject would leave the table with rows that the database no longer has, and go on.
      if (obstacle.isPresent()) {
        throw new SqlException(
                SqlState.NOT_SUPPORTED,
                "the truncate at offset %d of partition %d cannot be applied"
                    .formatted(record.offset(), record.partition()))
            .withDetail(obstacle.get() + " " + truncateAdvice(record, skip));
      }
    } else {
      // Rows that were deleted since the connector lost its place are in no event, and would stay.
      throw new SqlException(
              SqlState.VERSION_TOO_OLD,
              "Debezium has begun another snapshot, which does not say which rows have gone")
          .withDetail(
              obstacle
                      .map(why ->
                          "Do not empty the table. "
                              + why
                              + " Delete only the rows that the database no longer has")
                      .orElse(
                          "If the snapshot is of all its rows, empty the table. If not, delete those that the database no longer has")
                  + ", and go on with "
                  + skip);
    }
  }

  private String truncateAdvice(ConsumerRecord<byte[], byte[]> record, String skip) {
    if (writes.table().options().revision().isEmpty() || decoder.rows.stampsAreRevisions) {
      return "Delete the rows that it means, and go on with " + skip;
    }
    String others =
        partitionCount == 1 ? "" : ", start = '" + Instant.ofEpochMilli(record.timestamp()) + "'";
    return "%s, with start_offsets = '%d:%d'%s. Only if no key comes back with its old revision or a lower one, you can instead delete the rows that it means, and go on with %s"
        .formatted(reloadAdvice(), record.partition(), record.offset() + 1, others, skip);
  }

  private String reloadAdvice() {
    return Reload.advice(source, writes.table(), shift.database.catalog());
  }

  private void lookIfDue() {
    if (Shift.nowMillis() >= lookAtMillis) {
      look();
      watchForStandstill();
    }
  }

  /** A poll says nothing of brokers that are down, or of partitions that were added. */
  private void look() {
    lookAtMillis = Shift.nowMillis() + LOOK_MILLIS;
    partitionCount = topic.shape().partitions();
    lookedAtClockMillis = System.currentTimeMillis();
    ends.look();
    if (partitionCount > source.partitions()) {
      noteGrowth();
    }
    movedKeys.checkTable();
    order.review(writes.isSettled());
    shift.upstream.review(writes.table());
    Map<Integer, Long> starts =
        topic.offsets(shift.parts, OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED);
    starts
        .entrySet()
        .removeIf(start -> start.getValue() <= consumer.position(topic.partition(start.getKey())));
    if (!starts.isEmpty()) {
      throw new SqlException(
              SqlState.VERSION_TOO_OLD, "Kafka no longer has the next records of the topic")
          .withDetail(
              "It now starts at %s. To go on without them, use %s"
                  .formatted(
                      Offsets.text(starts),
                      Offsets.alterStatement(source, Option.START_OFFSETS, Offsets.text(starts))));
    }
    backlog.review();
    newPartitions.review();
    compaction.sawEnds(ends.readable());
  }

  /** An earlier release may have let in what CREATE SOURCE now refuses. */
  private void checkSetUp() {
    ConnectorTables.checkSharing(source, shift.database.catalog());
    new Unchecked(source).checkNames();
    if (source.isDebezium()
        && topic.ends(partitionCount).values().stream().allMatch(end -> end == 0)) {
      UpstreamOrigin.whyUntold(source, topic)
          .ifPresent(untold -> {
            throw new Unchecked(source).stall(List.of(untold));
          });
    }
  }

  private void watchForStandstill() {
    long total =
        shift.parts.stream().anyMatch(this::isHeld)
            ? shift.saved().values().stream().mapToLong(Progress::position).sum()
            : sent.values().stream().mapToLong(Position::offset).sum();
    sent.forEach((part, at) ->
        shift.standstill.look(
            part, at.offset(), ends.readable().getOrDefault(part, 0L), total, isHeld(part)));
  }

  /** Logs the count of partitions. The host then replaces the source's readers. */
  private void noteGrowth() {
    // They are newer than this reader's last look, and so are their tombstones.
    shift.introduce(
        IntStream.range(source.partitions(), partitionCount).boxed().toList(),
        shift.parts.stream()
            .map(shift::exposure)
            .min(Comparator.comparingLong(Compaction.Exposure::safeUntilMillis))
            .orElseThrow());
    Map<Option, String> learned = new TreeMap<>();
    learned.put(Option.PARTITIONS, Integer.toString(partitionCount));
    learned.putAll(movedKeys.optionsForGrowth(partitionCount));
    shift.alter(learned);
  }
}
