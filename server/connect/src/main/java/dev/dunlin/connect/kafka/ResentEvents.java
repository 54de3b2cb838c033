package dev.dunlin.connect.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.rows.json.JsonRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Recognises the events of one partition that Connect sends again after a crash, so that they can
 * be skipped.
 *
 * <p>A place in the database's log only raises the suspicion: another database has the same places,
 * and the first sending may have had a gap. The proof is the event's <em>original</em>, an equal
 * event at an earlier offset which the source has read. Skipping begins where the places step back,
 * and lasts while the events follow each other as their originals do. So once an event is applied,
 * all later ones of its sending are too.
 */
final class ResentEvents implements AutoCloseable {
  /** Commits are not quite in the order of their times. */
  private static final long SKEW_MILLIS = 1_000;

  private static final Set<String> CHANGE_FIELDS = Set.of("op", "before", "after");
  private static final long NONE = -1;

  private final Shift shift;
  private final Envelope envelope;

  /** While events are skipped, it is just after the last one's original. */
  private @Nullable TopicCursor originals;

  /** Null if reading has begun since the last event. */
  private @Nullable TransactionMark previous;

  private byte @Nullable [] previousKey;
  private long judgedOffset = NONE;

  /** Every record from here on has been skipped. */
  private long skippedFrom = NONE;

  /** No record of this stretch was skipped, which saves a search when one is read again. */
  private long newFrom = Long.MAX_VALUE;

  private long newThrough = NONE;

  ResentEvents(Shift shift) {
    this.shift = shift;
    envelope = new Envelope(shift.connector);
  }

  /** Reading begins again at an earlier place. */
  void restart() {
    previous = null;
    judgedOffset = NONE;
    skippedFrom = NONE;
  }

  /** Takes each record in turn, and the last one any number of times. */
  boolean isResent(ConsumerRecord<byte[], byte[]> record, Optional<TransactionMark> mark) {
    long offset = record.offset();
    if (offset != judgedOffset) {
      if (previous == null && (offset < newFrom || offset > newThrough)) {
        mark.filter(TransactionMark::hasPlace).ifPresent(first -> catchUp(record, first));
      }
      judge(record, mark);
      judgedOffset = offset;
      newFrom = skippedFrom == NONE ? Math.min(newFrom, offset) : Long.MAX_VALUE;
      newThrough = offset;
    }
    return skippedFrom != NONE;
  }

  /** The last event before a tombstone, which names no transaction. Empty if Kafka has none. */
  Optional<TransactionMark> eventBefore(ConsumerRecord<byte[], byte[]> tombstone) {
    try (TopicCursor cursor = new TopicCursor(shift, tombstone.partition())) {
      long start = cursor.start();
      ConsumerRecord<byte[], byte[]> last = null;
      for (long end = tombstone.offset(), step = 2;
          last == null && end > start;
          end -= step, step *= 2) {
        cursor.seek(Math.max(start, end - step));
        ConsumerRecord<byte[], byte[]> next;
        while ((next = cursor.nextEvent(end)) != null) {
          last = next;
        }
      }
      return Optional.ofNullable(last).flatMap(this::markOf);
    }
  }

  @Override
  public void close() {
    if (originals != null) {
      originals.close();
      originals = null;
    }
  }

  /** Reading may have begun among repeats. If so, this judges all that came since the original. */
  private void catchUp(ConsumerRecord<byte[], byte[]> record, TransactionMark mark) {
    List<Long> copies = findCopies(record, mark, record.offset());
    if (copies.isEmpty()) {
      return;
    }
    try (TopicCursor earlier = new TopicCursor(shift, record.partition())) {
      earlier.seek(copies.getFirst());
      ConsumerRecord<byte[], byte[]> next;
      while ((next = earlier.next(record.offset())) != null) {
        judge(next, markOf(next));
      }
    }
  }

  private void judge(ConsumerRecord<byte[], byte[]> record, Optional<TransactionMark> mark) {
    boolean skips =
        record.value() == null
            ? skippedFrom != NONE && Arrays.equals(record.key(), previousKey)
            : mark.filter(event -> event.hasPlace() && hasOriginal(record, event)).isPresent();
    if (!skips) {
      skippedFrom = NONE;
      close();
    } else if (skippedFrom == NONE) {
      skippedFrom = record.offset();
    }
    previous = mark.filter(event -> event.hasPlace() || previous == null).orElse(previous);
    previousKey = record.key();
  }

  private boolean hasOriginal(ConsumerRecord<byte[], byte[]> record, TransactionMark mark) {
    if (skippedFrom != NONE) {
      ConsumerRecord<byte[], byte[]> next = requireNonNull(originals).nextEvent(skippedFrom);
      if (next != null && isCopy(next, record, mark)) {
        return true;
      }
    }
    if (previous == null || !mark.stepsBackFrom(previous)) {
      return false;
    }
    List<Long> copies =
        findCopies(record, mark, skippedFrom == NONE ? record.offset() : skippedFrom);
    if (!copies.isEmpty()) {
      requireNonNull(originals).seek(copies.getLast() + 1);
    }
    return !copies.isEmpty();
  }

  /** The offsets of the equal events before an offset. */
  private List<Long> findCopies(
      ConsumerRecord<byte[], byte[]> record, TransactionMark mark, long before) {
    long start = Offsets.startsOf(shift.connector).getOrDefault(record.partition(), 0L);
    if (before <= start) {
      return List.of();
    }
    TopicCursor cursor = originals == null ? new TopicCursor(shift, record.partition()) : originals;
    originals = cursor;
    cursor.seek(offsetBefore(cursor, mark, Math.max(start, cursor.start()), before));
    List<Long> copies = new ArrayList<>();
    ConsumerRecord<byte[], byte[]> next;
    while ((next = cursor.next(before)) != null) {
      if (isCopy(next, record, mark)) {
        copies.add(next.offset());
      }
    }
    return copies;
  }

  /**
   * An offset before an event's first sending. Kafka's timestamps are of another clock, so they
   * only give a first guess.
   */
  private long offsetBefore(TopicCursor cursor, TransactionMark mark, long start, long end) {
    long commitMillis = mark.commitMillis() - SKEW_MILLIS;
    long offset = Math.min(cursor.offsetAt(commitMillis).orElse(end), end) - 2;
    for (long step = 16; offset > start; offset -= step, step *= 2) {
      cursor.seek(offset);
      if (Optional.ofNullable(cursor.nextEvent(end))
          .flatMap(this::markOf)
          .filter(found -> !found.hasPlace() || found.commitMillis() < commitMillis)
          .filter(found -> !mark.hasEarlierPlaceThan(found))
          .isPresent()) {
        return offset;
      }
    }
    return start;
  }

  private boolean isCopy(
      ConsumerRecord<byte[], byte[]> other,
      ConsumerRecord<byte[], byte[]> record,
      TransactionMark mark) {
    return Arrays.equals(other.key(), record.key())
        && markOf(other).filter(mark::hasPlaceOf).isPresent()
        && changeOf(other).equals(changeOf(record));
  }

  /** What is the same in each sending of an event. */
  private List<String> changeOf(ConsumerRecord<byte[], byte[]> record) {
    List<String> fields = new ArrayList<>();
    var _ =
        envelope.open(
            record.value(),
            parser -> {
              for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                if (CHANGE_FIELDS.contains(name)) {
                  fields.add(JsonRow.copy(parser));
                } else {
                  parser.skipChildren();
                }
              }
            });
    return fields;
  }

  private Optional<TransactionMark> markOf(ConsumerRecord<byte[], byte[]> record) {
    return TransactionMark.of(envelope, record.value());
  }
}
