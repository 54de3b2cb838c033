package dev.dunlin.connect.kafka;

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
  private boolean isFull;
  private Optional<Stop> stop = Optional.empty();
  private ConsumerRecords<byte[], byte[]> more = ConsumerRecords.empty();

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
          isFull = !account.hasRoom();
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
    isFull = batch.isFull() || !account.hasRoom();
  }

  /** Whether the batch had no room for all that there was. */
  boolean isFull() {
    return isFull;
  }

  /**
   * Takes the rest of the batch's last transaction, in a topic of one partition. The last batch
   * must be saved.
   *
   * @param waitsForOthers whether the batch will wait for other readers, which need room too
   */
  void finishTransaction(boolean waitsForOthers) {
    account.lastBatchIsSaved();
    if (waitsForOthers && !account.hasRoom() && batch.openEvents() < batch.events().size()) {
      batch.dropLast(Optional.empty());
      return;
    }
    account.stretch();
    transactions.startWaiting();
    while (batch.endsInTransaction() && makeRoom()) {
      shift.checkRunning();
      ConsumerRecords<byte[], byte[]> records = account.poll(consumer, TRANSACTION_POLL);
      takeRest(records);
      if (records.isEmpty()) {
        transactions.lookForEnd(batch, waitsForOthers);
      }
    }
  }

  /**
   * With several partitions, only all readers together can tell where a transaction ends. This says
   * whether {@link #takeMore} has work, and leaves the batch alone.
   */
  boolean pollForMore() {
    account.stretch();
    more = account.poll(consumer, TRANSACTION_POLL);
    return !more.isEmpty();
  }

  void takeMore() {
    if (batch.endsInTransaction() && batch.stall().isEmpty()) {
      takeRest(more);
      while (batch.endsInTransaction() && !more.isEmpty() && makeRoom()) {
        more = account.poll(consumer, Duration.ZERO);
        takeRest(more);
      }
    } else {
      putBack(more);
    }
    more = ConsumerRecords.empty();
  }

  private void takeRest(ConsumerRecords<byte[], byte[]> records) {
    for (ConsumerRecord<byte[], byte[]> record : records) {
      transactions.meet(record, batch);
      if (!batch.endsInTransaction() || !take(record) || account.isOverdrawn()) {
        putBack(records);
        return;
      }
    }
  }

  /** False if the open transaction gets none, and has been dropped or torn. */
  private boolean makeRoom() {
    if (account.hasRoom()) {
      return true;
    }
    if (account.awaitTurn(shift)) {
      transactions.startWaiting();
      return true;
    }
    if (!account.isTooLarge() || batch.openEvents() < batch.events().size()) {
      // It may fit in this reader's turn, or in a batch of its own.
      batch.dropLast(Optional.empty());
    } else {
      transactions.tear(batch, "it is too large for the memory that this node has for records");
    }
    return false;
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
