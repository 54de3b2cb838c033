package dev.dunlin.serve.kafka;

import dev.dunlin.core.Hashing;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.serve.json.JsonRow;
import dev.dunlin.serve.upstream.Check;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * What one partition of a {@linkplain RivalSources rival} has saved since some moment. No row says
 * which source wrote it, so this reads the rival's topic, as far as the shards have passed that.
 */
final class RivalHistory {
  private static final int STRETCH_RECORDS = 1_024;

  /** Of 8 bytes each. The stretches beyond them are read for each batch. */
  private static final long HASHES_MAX = Runtime.getRuntime().maxMemory() >> 9;

  /** When an event happened. A tombstone has no mark. */
  record Moment(@Nullable TransactionMark mark, long recordMillis) {
    /** How much later than its transaction's other records a tombstone may be sent. */
    private static final long TOMBSTONE_MILLIS = 1_000;

    static Moment of(Envelope envelope, ConsumerRecord<byte[], byte[]> record) {
      return new Moment(
          TransactionMark.of(envelope, record.value()).orElse(null), record.timestamp());
    }

    /** Whether its event must leave the row alone that the other's has stored in another table. */
    boolean yieldsTo(Moment other) {
      TransactionMark stored = other.mark;
      if (mark == null || stored == null) {
        return recordMillis <= other.recordMillis + TOMBSTONE_MILLIS;
      }
      // A database that was restored has earlier places again.
      return mark.isNoLaterThan(stored)
          && !(mark.hasPlace() && stored.hasPlace() && mark.commitMillis() > stored.commitMillis());
    }

    /** Whether it may yield to an event with this mark, or to one before that. */
    boolean mayYieldTo(@Nullable TransactionMark other) {
      return other != null && (mark == null || mark.isNoLaterThan(other));
    }

    /**
     * Whether no earlier record of its partition matters to the other, even if this is a repeat.
     */
    boolean isClearlyBefore(Moment other) {
      return mark != null
          && (other.mark == null
              ? recordMillis + TOMBSTONE_MILLIS < other.recordMillis
              : recordMillis <= other.recordMillis && !other.mayYieldTo(mark));
    }
  }

  /** Some records, with the hashes of their keys if those are known. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Stretch(long from, long to, long @Nullable [] hashes) {}

  private final Shift shift;
  private final Relation.Table table;
  private final String cluster;
  private final Connector rival;
  private final SourceFamily.Partition partition;
  private final RowMaker rows;
  private final Envelope envelope;
  private final Envelope keyEnvelope;
  private final ChangeEvent event;
  private final JsonRow key;

  /** Together they have all saved events that matter from {@link #since} on. */
  private final List<Stretch> stretches = new ArrayList<>();

  private @Nullable Moment since;
  private long end;
  private long hashCount;

  /** The latest event that it has found saved. */
  private @Nullable TransactionMark latest;

  /** The rival's reader at the last look. A new one may not know all that was saved. */
  private Rendezvous.@Nullable Reader seenReader;

  private boolean hasLooked;

  RivalHistory(
      Shift shift,
      Relation.Table table,
      String cluster,
      Connector rival,
      SourceFamily.Partition partition) {
    this.shift = shift;
    this.table = table;
    this.cluster = cluster;
    this.rival = rival;
    this.partition = partition;
    rows = new RowMaker(rival, table);
    envelope = new Envelope(rival);
    keyEnvelope = new Envelope(rival);
    event = new ChangeEvent(table.fields());
    key = new JsonRow(table.fields());
  }

  boolean isOf(Connector source) {
    return rival.equals(source);
  }

  /**
   * Whether the rival may have stored a row since a moment. If so, {@link #rowsOf} tells.
   *
   * @param isBacklog whether the moment's event is from before its source was created
   */
  @SuppressWarnings("ReferenceEquality") // Each start of a reader has its own.
  boolean hasSavedSince(Moment moment, boolean isBacklog) {
    Rendezvous.Reader reader = shift.rendezvous.of(rival).readers.get(partition);
    if (!moment.mayYieldTo(latest) || (since != null && isEarlier(moment, since))) {
      forget();
    }
    if (!hasLooked
        || reader != seenReader
        || (reader != null && tellsOfMore(reader, moment))
        || (since == null && moment.mayYieldTo(latest))) {
      look(moment, isBacklog);
      hasLooked = true;
      seenReader = reader;
    }
    return since != null && moment.mayYieldTo(latest);
  }

  /** Those of some keys whose last saved event stores a row, each with the moment of that. */
  Map<List<@Nullable Object>, Moment> rowsOf(Set<List<@Nullable Object>> keys) {
    long[] wanted = keys.stream().mapToLong(RivalHistory::hashOf).sorted().toArray();
    List<Stretch> candidates =
        stretches.stream().filter(stretch -> mayHaveAny(stretch, wanted)).toList();
    Map<List<@Nullable Object>, Moment> held = new HashMap<>();
    if (candidates.isEmpty()) {
      return held;
    }
    try (TopicCursor cursor = new TopicCursor(shift, rival, partition.number())) {
      for (Stretch stretch : candidates) {
        cursor.seek(stretch.from());
        ConsumerRecord<byte[], byte[]> next;
        while ((next = cursor.next(stretch.to())) != null) {
          ConsumerRecord<byte[], byte[]> record = next;
          boolean truncates =
              read(
                  record,
                  (changed, stores) -> {
                    if (stores && keys.contains(changed)) {
                      held.put(changed, Moment.of(envelope, record));
                    } else {
                      held.remove(changed);
                    }
                  });
          if (truncates) {
            held.clear();
          }
        }
      }
    }
    return held;
  }

  private boolean tellsOfMore(Rendezvous.Reader reader, Moment moment) {
    TransactionMark told = reader.saved;
    return told != null
        && reader.cluster.equals(cluster)
        && moment.mayYieldTo(told)
        && (since == null
            || latest == null
            || (told.id().isEmpty() ? reader.progress > 2 * end : latest.precedes(told)));
  }

  private static boolean isEarlier(Moment moment, Moment other) {
    TransactionMark mark = moment.mark();
    TransactionMark otherMark = other.mark();
    return (mark == null || otherMark == null)
        ? moment.recordMillis() < other.recordMillis()
        : mark.precedes(otherMark);
  }

  private static boolean mayHaveAny(Stretch stretch, long[] wanted) {
    long[] hashes = stretch.hashes();
    return hashes == null
        || Arrays.stream(hashes).anyMatch(hash -> Arrays.binarySearch(wanted, hash) >= 0);
  }

  private static long hashOf(List<@Nullable Object> cells) {
    long hash = 0;
    for (Object cell : cells) {
      hash = Hashing.combine(hash, Objects.hashCode(cell));
    }
    return hash;
  }

  private void forget() {
    stretches.clear();
    hashCount = 0;
    since = null;
  }

  private void look(Moment moment, boolean isBacklog) {
    try (Topic topic = new Topic(rival);
        TopicCursor cursor = new TopicCursor(shift, rival, partition.number())) {
      if (!topic.clusterId().equals(cluster)) {
        return;
      }
      int part = partition.number();
      long topicEnd = topic.readableEnds(topic.shape().partitions()).getOrDefault(part, 0L);
      long reported =
          Math.min(
              topicEnd, shift.savedOf(rival).getOrDefault(part, Progress.none(0, 0)).position());
      if (since == null) {
        end = offsetBefore(cursor, moment, reported, topicEnd, isBacklog);
        since = moment;
      }
      readOn(cursor, moment, reported, topicEnd);
    } catch (KafkaException failure) {
      giveUp(failure);
    } catch (SqlException error) {
      if (!error.state().equals(SqlState.CONNECTION_FAILURE)) {
        throw error;
      }
      giveUp(error);
    }
  }

  private void giveUp(RuntimeException failure) {
    forget();
    doubt("that one's topic cannot be read: " + Outcomes.describe(failure, rival));
  }

  /** Steps back from an offset until it is before all that matters to a moment. */
  private long offsetBefore(
      TopicCursor cursor, Moment moment, long from, long topicEnd, boolean isBacklog) {
    long start = cursor.start();
    for (long step = 2; ; step *= 2) {
      long offset = Math.max(start, from - step);
      cursor.seek(offset);
      ConsumerRecord<byte[], byte[]> found = cursor.nextEvent(topicEnd);
      if (found != null && Moment.of(envelope, found).isClearlyBefore(moment)) {
        return offset;
      }
      if (offset == start) {
        if (isBacklog && start > Offsets.startsOf(rival).getOrDefault(partition.number(), 0L)) {
          doubt("Kafka no longer has its events of that time");
        }
        return start;
      }
    }
  }

  /**
   * Adds the records that are saved, as all before {@code reported} are. So it does a later
   * snapshot's rows, which wait for no other source, and so may be saved at any time.
   */
  private void readOn(TopicCursor cursor, Moment moment, long reported, long topicEnd) {
    PassedRecords passed = new PassedRecords(shift, rival);
    cursor.seek(end);
    int count = STRETCH_RECORDS;
    while (count == STRETCH_RECORDS) {
      LongStream.Builder hashes = LongStream.builder();
      boolean truncates = false;
      long from = end;
      ConsumerRecord<byte[], byte[]> record;
      for (count = 0;
          count < STRETCH_RECORDS && (record = cursor.next(topicEnd)) != null;
          count++) {
        TransactionMark mark = Moment.of(envelope, record).mark();
        boolean isOfLaterSnapshot = mark != null && mark.id().isEmpty() && moment.mayYieldTo(mark);
        if (record.offset() >= reported && !isOfLaterSnapshot && !passed.has(record)) {
          break;
        }
        truncates |= read(record, (changed, _) -> hashes.add(hashOf(changed)));
        if (mark != null && (latest == null || !mark.precedes(latest))) {
          latest = mark;
        }
        end = record.offset() + 1;
      }
      hashCount += count;
      if (count > 0) {
        stretches.add(
            new Stretch(
                from,
                end,
                (truncates || hashCount > HASHES_MAX) ? null : hashes.build().toArray()));
      }
    }
  }

  /** Gives each key that a record changes, and whether it stores a row. True for a truncate. */
  private boolean read(
      ConsumerRecord<byte[], byte[]> record, BiConsumer<List<@Nullable Object>, Boolean> out) {
    try {
      if (record.value() != null) {
        JsonRow.Spelling spelling = envelope.open(record.value(), event::read);
        if (event.op().equals("t")) {
          return true;
        }
        boolean hasOldKey = table.primaryKey().stream().allMatch(event.before::has);
        if (hasOldKey) {
          out.accept(keyOf(event.before, spelling), false);
        }
        if (!event.after.isEmpty()) {
          out.accept(keyOf(event.after, spelling), true);
        }
        if (hasOldKey || !event.op().equals("d")) {
          return false;
        }
      }
      key.clear();
      out.accept(keyOf(key, keyEnvelope.open(Decoder.requireKey(record), key::read)), false);
    } catch (SqlException _) {
      // It is among the rival's rejects.
    }
    return false;
  }

  private List<@Nullable Object> keyOf(JsonRow given, JsonRow.Spelling spelling) {
    List<@Nullable Object> cells = new ArrayList<>();
    table.primaryKey().forEach(c -> cells.add(rows.cell(given, c, spelling)));
    return cells;
  }

  private void doubt(String why) {
    Unchecked unchecked = new Unchecked(shift.connector);
    if (!unchecked.has(Check.MOVES)) {
      throw unchecked.stall(
          List.of(
              Check.MOVES.found(
                  "its next events could undo later ones that \"%s\" has saved in its table, and %s"
                      .formatted(rival.name(), why),
                  "If no row has moved between their tables, they do no harm. Otherwise give this source a table of its own.")));
    }
  }
}
