package dev.dunlin.connect.kafka;

import dev.dunlin.connect.upstream.Check;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.rows.json.JsonRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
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

  private static final int POLL_RECORDS = 32;

  /** A key's hash has the end of its record's offset in these bits. */
  private static final long OFFSET_MASK = (1 << 20) - 1;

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

  /** A row that an event has stored, with its revision if the event has one. */
  record Stored(Moment moment, @Nullable Long revision) {}

  /** Finds the rows of one batch's keys. It reads each stretch once, however often it is asked. */
  final class Search {
    private final Set<List<@Nullable Object>> keys;
    private final long[] wanted;
    private final Map<List<@Nullable Object>, Stored> held = new HashMap<>();
    private int searchedGeneration = generation;
    private int searchedCount;

    Search(Set<List<@Nullable Object>> keys) {
      this.keys = keys;
      wanted = keys.stream().mapToLong(RivalHistory::hashOf).sorted().toArray();
    }

    /** Those of the keys whose last saved event stores a row. */
    Map<List<@Nullable Object>, Stored> rows() {
      if (searchedGeneration != generation) {
        searchedGeneration = generation;
        searchedCount = 0;
        held.clear();
      }
      scan(stretches.subList(searchedCount, stretches.size()), wanted, this::apply);
      searchedCount = stretches.size();
      return held;
    }

    private void apply(ConsumerRecord<byte[], byte[]> record) {
      boolean truncates =
          read(
              record,
              (changed, spelling) -> {
                if (spelling != null && keys.contains(changed)) {
                  held.put(changed, new Stored(Moment.of(envelope, record), revisionOf(spelling)));
                } else {
                  held.remove(changed);
                }
              });
      if (truncates) {
        held.clear();
      }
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

  /** How often the stretches have been forgotten. */
  private int generation;

  /** The latest event that it has found saved. */
  private @Nullable TransactionMark latest;

  /** The rival's reader at the last look. A new one may not know all that was saved. */
  private Rendezvous.@Nullable Reader seenReader;

  private long seenTurns;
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
   * Whether the rival may have stored a row since a moment. If so, a {@link Search} tells.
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
      long turns = reader == null ? 0 : reader.turns;
      look(moment, isBacklog);
      hasLooked = true;
      seenTurns = turns;
      seenReader = reader;
    }
    return since != null && moment.mayYieldTo(latest);
  }

  /**
   * For a reader's own partition: takes all events from an offset on, saved or not, as far as Kafka
   * has them.
   */
  void readFrom(long offset, Moment moment) {
    try (Topic topic = new Topic(rival);
        TopicCursor cursor = newCursor()) {
      long from = Math.max(offset, cursor.start());
      if (stretches.isEmpty() || end <= from || stretches.getFirst().from() > from) {
        forget();
        end = from;
      }
      long topicEnd = endOf(topic);
      readOn(cursor, moment, topicEnd, topicEnd);
    }
  }

  /** Gives a key's records in their order, and maybe some others. */
  void forEachOf(List<@Nullable Object> cells, Consumer<ConsumerRecord<byte[], byte[]>> out) {
    scan(stretches, new long[] {hashOf(cells)}, out);
  }

  private void scan(
      List<Stretch> some, long[] wanted, Consumer<ConsumerRecord<byte[], byte[]>> out) {
    List<Stretch> candidates =
        some.stream()
            .filter(stretch -> stretch.hashes() == null || hitsIn(stretch, wanted).length > 0)
            .toList();
    if (candidates.isEmpty()) {
      return;
    }
    try (TopicCursor cursor = newCursor()) {
      long position = -1;
      for (Stretch stretch : candidates) {
        if (stretch.from() != position) {
          cursor.seek(stretch.from());
        }
        long[] hits = hitsIn(stretch, wanted);
        ConsumerRecord<byte[], byte[]> record;
        while ((record = cursor.next(stretch.to())) != null) {
          if (stretch.hashes() == null
              || Arrays.binarySearch(hits, record.offset() & OFFSET_MASK) >= 0) {
            out.accept(record);
          }
        }
        position = stretch.to();
      }
    }
  }

  /** The ends of the offsets of the records that may have a wanted key, in order. */
  private static long[] hitsIn(Stretch stretch, long[] wanted) {
    return Arrays.stream(Objects.requireNonNullElse(stretch.hashes(), new long[0]))
        .filter(hash -> Arrays.binarySearch(wanted, hash & ~OFFSET_MASK) >= 0)
        .map(hash -> hash & OFFSET_MASK)
        .sorted()
        .toArray();
  }

  private TopicCursor newCursor() {
    return new TopicCursor(shift, rival, partition.number(), POLL_RECORDS);
  }

  private long endOf(Topic topic) {
    return topic.readableEnds(topic.shape().partitions()).getOrDefault(partition.number(), 0L);
  }

  private boolean tellsOfMore(Rendezvous.Reader reader, Moment moment) {
    if (!reader.cluster.equals(cluster)) {
      return false;
    }
    if (reader.turns != seenTurns && moment.mayYieldTo(reader.tried)) {
      return true;
    }
    TransactionMark told = reader.saved;
    return told != null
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

  private static long hashOf(List<@Nullable Object> cells) {
    long hash = 0;
    for (Object cell : cells) {
      hash = Hashing.combine(hash, Objects.hashCode(cell));
    }
    return hash & ~OFFSET_MASK;
  }

  private void forget() {
    stretches.clear();
    generation++;
    hashCount = 0;
    since = null;
  }

  private void look(Moment moment, boolean isBacklog) {
    try (Topic topic = new Topic(rival);
        TopicCursor cursor = newCursor()) {
      if (!topic.clusterId().equals(cluster)) {
        return;
      }
      int part = partition.number();
      long topicEnd = endOf(topic);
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

  /**
   * Steps back from an offset until it is before all that matters to a moment, or where the rival
   * began.
   */
  private long offsetBefore(
      TopicCursor cursor, Moment moment, long from, long topicEnd, boolean isBacklog) {
    long began = Offsets.firstOf(rival, partition.number());
    long start = Math.max(cursor.start(), began);
    for (long step = 2; ; step *= 2) {
      long offset = Math.max(start, from - step);
      cursor.seek(offset);
      ConsumerRecord<byte[], byte[]> found = cursor.nextEvent(topicEnd);
      if (found != null && Moment.of(envelope, found).isClearlyBefore(moment)) {
        return offset;
      }
      if (offset == start) {
        if (isBacklog && start > began) {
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
        long offsetEnd = record.offset() & OFFSET_MASK;
        truncates |= read(record, (changed, _) -> hashes.add(hashOf(changed) | offsetEnd));
        if (mark != null && (latest == null || !(mark.isBlank() || mark.precedes(latest)))) {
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

  /**
   * Gives each key that a record changes, with the spelling if it stores a row. True for a
   * truncate.
   */
  private boolean read(
      ConsumerRecord<byte[], byte[]> record,
      BiConsumer<List<@Nullable Object>, JsonRow.@Nullable Spelling> out) {
    try {
      if (record.value() != null) {
        JsonRow.Spelling spelling = envelope.open(record.value(), event::read);
        if (event.op().equals("t")) {
          return true;
        }
        boolean hasOldKey = table.primaryKey().stream().allMatch(event.before::has);
        if (hasOldKey) {
          out.accept(keyOf(event.before, spelling), null);
        }
        if (!event.after.isEmpty()) {
          out.accept(keyOf(event.after, spelling), spelling);
        }
        if (hasOldKey || !event.op().equals("d")) {
          return false;
        }
      }
      key.clear();
      out.accept(keyOf(key, keyEnvelope.open(Decoder.requireKey(record), key::read)), null);
    } catch (SqlException _) {
      // It is among the rival's rejects.
    }
    return false;
  }

  /** That of the row which was read last. */
  private @Nullable Long revisionOf(JsonRow.Spelling spelling) {
    int column = table.options().revision().orElse(-1);
    return column >= 0
            && !rows.isStamped(column)
            && event.after.has(column)
            && rows.cell(event.after, column, spelling) instanceof Long revision
        ? revision
        : null;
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
