package dev.dunlin.connect.kafka;

import dev.dunlin.connect.sink.SinkStatements;
import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.LiveColumns;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.common.errors.RecordTooLargeException;

/**
 * A record of a sink that Kafka has refused as too large. The sink cannot resume past it, but once
 * its row has changed, a snapshot is worth a try. The producer gives that failure to the other
 * records of its transaction too, but only afterwards.
 */
final class OversizedRecord {
  private long version;
  private byte[] key = {};

  /** Whether the present try has met no refusal yet. */
  private boolean isFirst = true;

  /** Earlier records no longer count, since a snapshot passes over them. */
  private long snapshotFrom;

  /** The last try's producer is closed. */
  synchronized void beginTry() {
    isFirst = true;
  }

  Callback onRefusal(long ofVersion, byte[] ofKey, Callback next) {
    return (where, failure) -> {
      if (failure instanceof RecordTooLargeException) {
        note(ofVersion, ofKey);
      }
      next.onCompletion(where, failure);
    };
  }

  /** A try's failure. If that is such a refusal, it says how the sink can go on. */
  static RuntimeException withAdvice(RuntimeException failure, Connector sink) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof RecordTooLargeException) {
        SqlException refusal =
            new SqlException(SqlState.LIMIT_EXCEEDED, Outcomes.describe(cause, sink))
                .withDetail("Raise the topic's limit, or change or delete the row.");
        return SinkStatements.startVersion(sink) == 0
            ? refusal
            : SinkStatements.withGapAdvice(refusal, sink);
      }
    }
    return failure;
  }

  /**
   * Whether it comes after the version {@code written}, a later change has its key, and the sink
   * may skip the changes in between.
   */
  boolean isOutdated(long written, Shift shift, Relation relation, SinkEncoding encoding) {
    long after;
    byte[] wanted;
    synchronized (this) {
      after = version;
      wanted = key;
    }
    if (after <= written || !SinkStatements.maySkip(shift.connector, written)) {
      return false;
    }
    long newest = shift.database.status().version();
    SinkRecords records =
        new SinkRecords(shift.connector, relation, encoding, 1, new StandingErrors());
    AtomicBoolean isFound = new AtomicBoolean();
    try (Subscription subscription =
        LiveColumns.of(
            relation, shift.database.subscribe(relation, OptionalLong.of(after), false, 0))) {
      Changes changes;
      do {
        shift.checkRunning();
        changes = shift.await(subscription.next());
        records.of(
            changes, record -> isFound.compareAndSet(false, Arrays.equals(record.key(), wanted)));
      } while (!isFound.get() && !(changes.complete() && changes.version() >= newest));
    }
    if (isFound.get()) {
      synchronized (this) {
        snapshotFrom = newest;
      }
    }
    return isFound.get();
  }

  private synchronized void note(long ofVersion, byte[] ofKey) {
    if (isFirst && ofVersion >= snapshotFrom) {
      version = ofVersion;
      key = ofKey;
    }
    isFirst = false;
  }
}
