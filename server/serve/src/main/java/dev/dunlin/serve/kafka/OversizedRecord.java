package dev.dunlin.serve.kafka;

import dev.dunlin.core.Changes;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Relation;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.RecordTooLargeException;

/**
 * A record of a sink that Kafka has refused as too large. The sink cannot resume past it, but once
 * its row has changed, a snapshot is worth a try. The producer gives that failure to the other
 * records of its transaction too, so this goes by the largest.
 */
final class OversizedRecord {
  private long version;
  private byte[] key = {};
  private long bytes;

  /** Earlier records no longer count, since a snapshot passes over them. */
  private long snapshotFrom;

  Callback onRefusal(long ofVersion, ProducerRecord<byte[], byte[]> record, Callback next) {
    byte[] ofKey = record.key();
    long size = ofKey.length + (record.value() == null ? 0L : record.value().length);
    return (where, failure) -> {
      if (failure instanceof RecordTooLargeException) {
        note(ofVersion, ofKey, size);
      }
      next.onCompletion(where, failure);
    };
  }

  /** Whether it comes after the version {@code written}, and a later change has its key. */
  boolean isOutdated(long written, Shift shift, Relation relation) {
    long after;
    byte[] wanted;
    synchronized (this) {
      after = version;
      wanted = key;
      bytes = version <= written ? 0 : bytes;
    }
    if (after <= written) {
      return false;
    }
    long newest = shift.database.status().version();
    SinkRecords records = new SinkRecords(shift.connector, relation, 1, new StandingErrors());
    AtomicBoolean isFound = new AtomicBoolean();
    try (Subscription subscription =
        shift.database.subscribe(relation, OptionalLong.of(after), false, 0)) {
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
        bytes = 0;
      }
    }
    return isFound.get();
  }

  private synchronized void note(long ofVersion, byte[] ofKey, long size) {
    if (ofVersion >= snapshotFrom && size > bytes) {
      bytes = size;
      version = ofVersion;
      key = ofKey;
    }
  }
}
