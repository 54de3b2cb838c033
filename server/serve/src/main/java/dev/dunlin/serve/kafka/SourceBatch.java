package dev.dunlin.serve.kafka;

import dev.dunlin.core.SqlException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Some records on their way to a table, each with what it does or why it is bad. */
final class SourceBatch {
  private static final int RECORDS_MAX = 32_768;

  /** A bad record has an error, and no effect. */
  record Event(
      ConsumerRecord<byte[], byte[]> record, Decoder.Effect effect, @Nullable SqlException error) {}

  private final Decoder decoder;
  private final InstantSource clock;
  private final List<Event> events = new ArrayList<>();

  SourceBatch(Decoder decoder, InstantSource clock) {
    this.clock = clock;
    this.decoder = decoder;
  }

  List<Event> events() {
    return events;
  }

  boolean isFull() {
    return events.size() >= RECORDS_MAX;
  }

  /** Whether it has the delete of a change of key, and not yet the create. */
  boolean endsInMove() {
    return !events.isEmpty()
        && events.getLast().effect().stored() == null
        && events.getLast().effect().needs().movesTo() != null;
  }

  /** A record that {@link Decoder.Effect#stops} is left to the caller. */
  Decoder.Effect add(ConsumerRecord<byte[], byte[]> record) {
    // A row would lose to a tombstone with the same now() for a revision.
    if (events.isEmpty()
        || (decoder.rows.computesRevisions && events.getLast().effect().deleted() != null)) {
      decoder.rows.renewDefaults(clock.instant());
    }
    try {
      Decoder.Effect effect = decoder.decode(record);
      if (effect.deleted() != null || effect.stored() != null) {
        events.add(new Event(record, effect, null));
      }
      return effect;
    } catch (RuntimeException failure) {
      // Even a bug in reading one record must not hold up its partition.
      events.add(new Event(record, Decoder.Effect.NONE, SqlException.of(failure)));
      return Decoder.Effect.NONE;
    }
  }
}
