package dev.dunlin.connect.kafka;

import dev.dunlin.core.SqlException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Some records on their way to a table, each with what it does or why it is bad. */
final class SourceBatch {
  private static final int RECORDS_MAX = 32_768;

  /**
   * A bad record has an error, and no effect unless that {@linkplain Decoder.Effect#reject says
   * so}.
   *
   * @param targets for a record that could not be decoded, see {@link Decoder#targetsOf}
   * @param nextStampMicros see {@link RecordStamps}
   * @param transaction the same for all events of one of the database's transactions
   */
  record Event(
      ConsumerRecord<byte[], byte[]> record,
      Decoder.Effect effect,
      @Nullable SqlException error,
      List<@Nullable Object[]> targets,
      long nextStampMicros,
      int transaction) {}

  /** The events from this one on may not be saved. With no cause, they are only read again. */
  record Stall(int event, Optional<SqlException> cause) {}

  private final Decoder decoder;
  private final InstantSource clock;
  private final LongSupplier ageClock;
  private final List<Event> events = new ArrayList<>();
  private volatile Optional<Stall> stall = Optional.empty();
  private long clockMicros;

  /** The events that must be in the same version as the one before them. */
  private final BitSet joined = new BitSet();

  /** Empty unless its source keeps transactions whole. */
  private final List<TransactionPart> parts = new ArrayList<>();

  /** While it is an {@link Offer}, another reader may save some of it. */
  private volatile int savedParts;

  private int savedEvents;

  /** The first event of a transaction that may have more. */
  private OptionalInt openTransaction = OptionalInt.empty();

  /** Gives the stall for a reason to tear a transaction. Null if one may be torn. */
  private @Nullable Function<String, SqlException> tearStall;

  /** {@code clock} gives {@code now()} for defaults, and {@code ageClock} {@link #clockMicros}. */
  SourceBatch(Decoder decoder, InstantSource clock, LongSupplier ageClock) {
    this.clock = clock;
    this.decoder = decoder;
    this.ageClock = ageClock;
  }

  /** The time by which the records' ages are judged, as it was when the first one came. */
  long clockMicros() {
    return clockMicros;
  }

  List<Event> events() {
    return events;
  }

  Optional<Stall> stall() {
    return stall;
  }

  void stallAt(int event, SqlException cause) {
    stall = Optional.of(new Stall(event, Optional.of(cause)));
  }

  /** How many events may be saved. */
  int end() {
    return stall.map(Stall::event).orElse(events.size());
  }

  List<TransactionPart> parts() {
    return parts;
  }

  /** The next record is an event of this transaction, or else of none whose end is told. */
  void notePart(ConsumerRecord<byte[], byte[]> record, @Nullable TransactionMark mark) {
    if (parts.isEmpty()
        || !(mark == null ? parts.getLast().isFree() : parts.getLast().isOf(mark))) {
      if (parts.isEmpty() && !events.isEmpty()) {
        parts.add(new TransactionPart(0, record.timestamp()));
      }
      parts.add(new TransactionPart(events.size(), record.timestamp()));
    }
    if (mark != null) {
      parts.getLast().add(mark);
    }
  }

  int savedParts() {
    return savedParts;
  }

  int savedEvents() {
    return savedEvents;
  }

  void noteSaved(int partCount, int eventCount) {
    savedEvents = eventCount;
    if (partCount == parts.size()) {
      endTransaction();
    }
    savedParts = partCount;
  }

  /** Lets the first unsaved part go without the rest of its transaction, or stalls before it. */
  void giveUpFirstPart(String why) {
    if (tearStall != null) {
      stallAt(savedEvents, tearStall.apply(why));
    } else {
      parts.get(savedParts).free();
    }
  }

  /** What is not saved will be read again. */
  void dropUnsaved() {
    stall = Optional.of(new Stall(savedEvents, Optional.empty()));
  }

  /** Does nothing if one is open. */
  void beginTransaction() {
    openTransaction = OptionalInt.of(openTransaction.orElse(events.size()));
  }

  void endTransaction() {
    openTransaction = OptionalInt.empty();
  }

  boolean endsInTransaction() {
    return openTransaction.isPresent();
  }

  /** How many events the open transaction has so far. */
  int openEvents() {
    return events.size() - openTransaction.orElse(events.size());
  }

  /** Leaves the open transaction out. */
  void dropLast(Optional<SqlException> cause) {
    stall = Optional.of(new Stall(openTransaction.orElseThrow(), cause));
    endTransaction();
  }

  void forbidTears(Function<String, SqlException> stallOfReason) {
    tearStall = stallOfReason;
  }

  /** Ends the open transaction too early, or stalls before it. */
  void tearLast(String why) {
    if (tearStall != null) {
      dropLast(Optional.of(tearStall.apply(why)));
    } else {
      parts.getLast().free();
    }
    endTransaction();
  }

  /** Lets the transaction that begins at an event go in parts, or stalls before it. */
  void tear(int event, String why) {
    if (tearStall != null) {
      stallAt(event, tearStall.apply(why));
    } else {
      joined.clear(event, transactionEnd(event));
    }
  }

  int transactionStart(int event) {
    return joined.previousClearBit(event);
  }

  int transactionEnd(int event) {
    return joined.nextClearBit(event + 1);
  }

  boolean hasJoinedEvents(int from, int to) {
    return !joined.get(from, to).isEmpty();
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
    if (events.isEmpty()) {
      clockMicros = ageClock.getAsLong();
    }
    // A row would lose to a tombstone with the same now() for a revision.
    if (events.isEmpty()
        || (decoder.rows.computesRevisions && events.getLast().effect().deleted() != null)) {
      decoder.rows.renewDefaults(clock.instant());
    }
    try {
      Decoder.Effect effect = decoder.decode(record, clockMicros);
      if (effect.deleted() != null || effect.stored() != null) {
        add(record, effect, effect.reject(), List.of());
      }
      return effect;
    } catch (RuntimeException failure) {
      // Even a bug in reading one record makes only that record bad.
      add(record, Decoder.Effect.NONE, SqlException.of(failure), decoder.targetsOf(record));
      return Decoder.Effect.NONE;
    }
  }

  private void add(
      ConsumerRecord<byte[], byte[]> record,
      Decoder.Effect effect,
      @Nullable SqlException error,
      List<@Nullable Object[]> targets) {
    long nextStampMicros = decoder.rows.stamps.next(record.partition());
    int transaction = openTransaction.orElse(events.size());
    joined.set(events.size(), transaction < events.size());
    events.add(new Event(record, effect, error, targets, nextStampMicros, transaction));
  }
}
