package dev.dunlin.connect.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.connect.upstream.Check;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.connect.Connector;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Tells a batch where the transactions of Debezium's database end, in one partition. One ends
 * before the first event of a later one, or where {@link TransactionEnds} says. The events that
 * Connect repeats after a crash are {@linkplain ResentEvents skipped}. Those that only look like
 * repeats count as one transaction, which ends with the newest one before them.
 */
final class UpstreamTransactions {
  /** For an end that nothing tells. Debezium pauses for 500 ms between its own batches. */
  private static final long QUIET_MILLIS = 1_000;

  static final long PATIENCE_MILLIS = 10_000;

  private final Connector source;
  private final TransactionEnds ends;
  private final ResentEvents resent;
  private final Decoder.Format format;
  private final boolean isDebezium;
  private final boolean isActive;
  private final boolean mayTear;

  /** Of the record that was last {@linkplain #meet met}. */
  private Optional<TransactionMark> met = Optional.empty();

  /** The last event that was taken of the newest transaction. */
  private @Nullable TransactionMark newest;

  private boolean isMetResent;
  private boolean isRepeating;
  private long takenAtMillis;

  UpstreamTransactions(
      Connector source, TransactionEnds ends, ResentEvents resent, Decoder.Format format) {
    this.resent = resent;
    this.source = source;
    this.ends = ends;
    this.format = format;
    isDebezium = source.format().equals("debezium");
    isActive = SourceFamily.admits(source);
    mayTear = new Unchecked(source).has(Check.TRANSACTIONS);
  }

  /** Reading begins again at an earlier place. */
  void restart() {
    resent.restart();
    newest = null;
  }

  /** Reading goes on after this record. */
  void recall(ConsumerRecord<byte[], byte[]> record) {
    if (isActive) {
      newest =
          (record.value() == null ? resent.eventBefore(record) : format.markOf(record))
              .orElse(null);
    }
  }

  /** Looks at the next record, and ends the batch's transaction if that is of a later one. */
  void meet(ConsumerRecord<byte[], byte[]> record, SourceBatch batch) {
    Optional<TransactionMark> event = format.markOf(record);
    isMetResent = isDebezium && resent.isResent(record, event);
    met = event.filter(_ -> isActive);
    if (!isMetResent && met.filter(mark -> !isOfNewest(mark) && !isRepeat(mark)).isPresent()) {
      batch.endTransaction();
    }
  }

  /** Call before the batch gets the record that was met. False if it must not get it. */
  boolean take(ConsumerRecord<byte[], byte[]> record, SourceBatch batch) {
    if (isMetResent) {
      // A connector that starts within a transaction may count its events anew.
      newest = met.filter(mark -> newest != null && mark.hasPlaceOf(newest)).orElse(newest);
      startWaiting();
      return false;
    }
    met.ifPresent(mark -> {
      isRepeating = isRepeat(mark);
      newest = isRepeating ? newest : mark;
      batch.notePart(record, !mark.id().isEmpty() && mark.order() > 0 ? newest : null);
      startWaiting();
      if (!mark.id().isEmpty() && (mark.order() > 0 || source.partitions() == 1)) {
        batch.beginTransaction();
      }
      if (!mayTear && mark.order() > 0) {
        batch.forbidTears(this::stall);
      }
    });
    return true;
  }

  @Nullable TransactionMark newest() {
    return newest;
  }

  void startWaiting() {
    takenAtMillis = Shift.nowMillis();
  }

  /** The topic has no more records for now, and the batch's last transaction is open. */
  void lookForEnd(SourceBatch batch, boolean needsAllEnds) {
    TransactionMark mark = requireNonNull(newest);
    long quietMillis = Shift.nowMillis() - takenAtMillis;
    List<TransactionPart> parts = batch.parts();
    // A connector that has started again may have sent another end, with another count.
    parts.getLast().end = ends.known(mark).orElse(parts.getLast().end);
    boolean isTold = mark.order() > 0 && ends.find(needsAllEnds ? parts : List.of(parts.getLast()));
    TransactionEnds.End end = parts.getLast().end;
    if (end != null && !isRepeating && end.count() == mark.order()) {
      batch.endTransaction();
    } else if (quietMillis >= (isTold ? PATIENCE_MILLIS : QUIET_MILLIS)) {
      tear(
          batch,
          isTold
              ? "the rest of it has not come, and the connector may have stopped"
              : "the topic \"%s\" cannot be read".formatted(TransactionEnds.topicOf(mark)));
    }
  }

  /** Gives up on the batch's last transaction, which stalls the source unless that is accepted. */
  void tear(SourceBatch batch, String why) {
    batch.tearLast(why);
    if (isRepeating) {
      newest = null;
    }
  }

  private boolean isOfNewest(TransactionMark mark) {
    return newest != null && newest.id().equals(mark.id());
  }

  private boolean isRepeat(TransactionMark mark) {
    return newest != null && !mark.id().isEmpty() && !isOfNewest(mark) && mark.isBefore(newest);
  }

  private SqlException stall(String why) {
    return new Unchecked(source)
        .stall(
            List.of(
                Check.TRANSACTIONS.found(
                    "the database's next transaction cannot be saved whole: " + why,
                    "None of it shows.")));
  }
}
