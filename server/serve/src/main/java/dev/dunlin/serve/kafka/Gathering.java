package dev.dunlin.serve.kafka;

import dev.dunlin.core.SqlException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Polls for the records of one batch, and leaves the consumer at the first that it has not taken.
 */
final class Gathering {
  private static final int MOVE_POLLS = 3;
  private static final Duration IDLE_POLL = Duration.ofMillis(100);
  private static final Duration BUSY_POLL = Duration.ofMillis(1);
  private static final Duration TRANSACTION_POLL = Duration.ofMillis(5);

  private final Shift shift;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final SourceBudget.Account account;
  private final UpstreamTransactions transactions;
  private final SourceBatch batch;
  private final Map<Integer, Taken> taken = new HashMap<>();
  private Optional<Stop> stop = Optional.empty();

  Gathering(
      Shift shift,
      KafkaConsumer<byte[], byte[]> consumer,
      SourceBudget.Account account,
      UpstreamTransactions transactions,
      SourceBatch batch) {
    this.shift = shift;
    this.consumer = consumer;
    this.account = account;
    this.transactions = transactions;
    this.batch = batch;
  }

  /** The record before which it has stopped, since that concerns the whole table. */
  Optional<Stop> stop() {
    return stop;
  }

  Taken takenOf(int part) {
    return taken.computeIfAbsent(part, _ -> new Taken());
  }

  /** Takes what there is, and what comes while the last batch is being saved. */
  void fill(SourceWrites writes, BacklogBarrier backlog) {
    Duration wait = writes.isSettled() ? IDLE_POLL : BUSY_POLL;
    // If it can, a batch does not end between the delete and the create of a change of key.
    int extraPolls = 0;
    while ((!batch.isFull() && account.hasRoom())
        || (batch.endsInMove() && extraPolls++ < MOVE_POLLS)) {
      ConsumerRecords<byte[], byte[]> records = account.poll(consumer, wait);
      for (ConsumerRecord<byte[], byte[]> record : records) {
        transactions.meet(record, batch);
        if (backlog.holds(record.partition(), record.offset())
            || !take(record)
            || (account.isOverdrawn() && !batch.endsInMove())) {
          putBack(records);
          return;
        }
      }
      if (records.isEmpty()
          && !writes.isBusy()
          && (!batch.endsInMove() || extraPolls++ >= MOVE_POLLS)) {
        break;
      }
      wait = batch.endsInMove() ? IDLE_POLL : writes.isBusy() ? BUSY_POLL : Duration.ZERO;
      shift.checkRunning();
    }
  }

  /** Takes the rest of the batch's last transaction. The last batch must be saved. */
  void finishTransaction() {
    account.stretch();
    transactions.startWaiting();
    while (batch.endsInTransaction()) {
      shift.checkRunning();
      if (!account.hasRoom()) {
        if (!account.awaitTurn(shift)) {
          break;
        }
        transactions.startWaiting();
      }
      ConsumerRecords<byte[], byte[]> records = account.poll(consumer, TRANSACTION_POLL);
      for (ConsumerRecord<byte[], byte[]> record : records) {
        transactions.meet(record, batch);
        if (!batch.endsInTransaction() || !take(record) || account.isOverdrawn()) {
          putBack(records);
          break;
        }
      }
      if (records.isEmpty()) {
        transactions.lookForEnd(batch);
      }
    }
    if (!batch.endsInTransaction()) {
      return;
    }
    if (!account.isTooLarge() || batch.openEvents() < batch.events().size()) {
      // It may fit in this reader's turn, or in a batch of its own.
      batch.dropLast(Optional.empty());
    } else {
      transactions.tear(batch, "it is too large for the memory that this node has for records");
    }
  }

  /** False if it must stop before the record. */
  private boolean take(ConsumerRecord<byte[], byte[]> record) {
    if (!transactions.take(record, batch)) {
      takenOf(record.partition()).add(record, Decoder.Effect.NONE);
      account.skipped(record);
      return true;
    }
    Decoder.Effect effect = batch.add(record);
    if (effect.stops()) {
      stop = Optional.of(new Stop(record, effect));
      if (batch.endsInTransaction()) {
        interruptTransaction(effect.stall());
      }
      return false;
    }
    takenOf(record.partition()).add(record, effect);
    account.decoded(record, effect);
    return true;
  }

  private void interruptTransaction(@Nullable SqlException stall) {
    if (stall == null) {
      transactions.tear(batch, "it has a truncate, which takes several versions");
    } else if (RenamedFields.isStall(stall) && batch.openEvents() > 0) {
      // Its earlier events may need the column's present name.
      transactions.tear(batch, "one of its events has a column's former name");
    } else {
      batch.dropLast(Optional.of(stall));
    }
  }

  /** Moves the consumer back to each partition's first record that was not taken. */
  private void putBack(ConsumerRecords<byte[], byte[]> records) {
    for (TopicPartition partition : records.partitions()) {
      ConsumerRecord<byte[], byte[]> last = takenOf(partition.partition()).last;
      records.records(partition).stream()
          .filter(record -> last == null || record.offset() > last.offset())
          .findFirst()
          .ifPresent(record -> consumer.seek(partition, record.offset()));
    }
  }

  record Stop(ConsumerRecord<byte[], byte[]> record, Decoder.Effect effect) {}

  /** A batch's records of one partition. */
  static final class Taken {
    long count;
    long firstPlaceholder = Long.MAX_VALUE;
    @Nullable ConsumerRecord<byte[], byte[]> last;

    void add(ConsumerRecord<byte[], byte[]> record, Decoder.Effect effect) {
      if (!effect.needs().unsent().isEmpty()) {
        firstPlaceholder = Math.min(firstPlaceholder, record.offset());
      }
      count++;
      last = record;
    }
  }
}
