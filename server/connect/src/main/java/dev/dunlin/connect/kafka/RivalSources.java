package dev.dunlin.connect.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.connect.kafka.RivalHistory.Moment;
import dev.dunlin.connect.kafka.RivalHistory.Stored;
import dev.dunlin.connect.kafka.SourceFamily.Member;
import dev.dunlin.connect.kafka.SourceFamily.Partition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Connectors;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a source's old events off the rows that a <em>rival</em> has stored since. That is a source
 * which brings another table of the same connector into the same one. {@link Whereabouts} saves
 * their transactions in order, but a new source begins in the past, and a record may come late.
 *
 * <p>An event loses its effect on a key if the rival's last saved event of that key stores a row,
 * and is later or of the same transaction. Its shard then does not pass it, so the next reader
 * judges it again. A row with a higher revision stays, unless its own table goes on to delete it.
 */
final class RivalSources {
  private final Shift shift;
  private final Relation.Table table;
  private final Topic topic;
  private final Envelope envelope;
  private final Map<Partition, RivalHistory> histories = new HashMap<>();

  /** The events of its own partition that are yet to be saved. */
  private @Nullable RivalHistory upcoming;

  /** All events of its own partition. */
  private @Nullable RivalHistory past;

  RivalSources(Shift shift, Relation.Table table, Topic topic) {
    this.shift = shift;
    this.table = table;
    this.topic = topic;
    envelope = new Envelope(shift.connector);
  }

  /** Judges one batch, which may be saved in many steps, but gets no more events. */
  final class Judge {
    private final SourceBatch batch;
    private final Set<List<@Nullable Object>> keys = new HashSet<>();
    private final Map<RivalHistory, RivalHistory.Search> searches = new HashMap<>();
    private RivalHistory.@Nullable Search ownSearch;
    private boolean hasReadPast;

    Judge(SourceBatch batch) {
      this.batch = batch;
    }

    /**
     * Call just before these events are saved. Throws if Kafka cannot tell what a rival has saved.
     */
    void withdrawOutdated(int from, int to) {
      List<RivalHistory> rivals = from < to && table.key().isPresent() ? rivals() : List.of();
      if (rivals.isEmpty()) {
        return;
      }
      Moment first = momentOf(batch.events().get(from).record());
      boolean isBacklog = first.recordMillis() < SourceFamily.joinedMillisOf(shift.connector);
      // Other databases' transactions do not wait for each other, so any live one could be behind.
      if (!isBacklog && first.mark() != null && first.mark().lsn() == 0) {
        return;
      }
      for (RivalHistory rival :
          rivals.stream().filter(each -> each.hasSavedSince(first, isBacklog)).toList()) {
        Map<List<@Nullable Object>, Stored> held =
            searches.computeIfAbsent(rival, _ -> rival.new Search(keys())).rows();
        for (int at = from; at < to && !held.isEmpty(); at++) {
          withdraw(at, held);
        }
      }
    }

    private Set<List<@Nullable Object>> keys() {
      if (keys.isEmpty()) {
        for (SourceBatch.Event event : batch.events()) {
          Stream.of(event.effect().deleted(), event.effect().stored())
              .filter(Objects::nonNull)
              .forEach(row -> keys.add(StoredRows.keyOf(table, row)));
        }
      }
      return keys;
    }

    private void withdraw(int at, Map<List<@Nullable Object>, Stored> held) {
      SourceBatch.Event event = batch.events().get(at);
      Decoder.Effect effect = event.effect();
      boolean losesDelete = laterRow(event, effect.deleted(), held).isPresent();
      boolean losesRow =
          laterRow(event, effect.stored(), held)
              .filter(later -> !outranks(requireNonNull(effect.stored()), later))
              .isPresent();
      if (losesDelete || losesRow) {
        batch.replaceEffect(at, effect.without(losesDelete, losesRow));
      }
      if (losesDelete
          && !losesRow
          && effect.needs().movesTo() != null
          && shift.connector.partitions() == 1) {
        completeMove(effect, event.record(), effect.stored() == null ? at + 1 : at);
      }
    }

    /** The old key's row is a rival's, so the values that a move leaves out come from the topic. */
    private void completeMove(
        Decoder.Effect move, ConsumerRecord<byte[], byte[]> record, int createAt) {
      Decoder.Effect create =
          createAt < batch.events().size()
              ? batch.events().get(createAt).effect()
              : Decoder.Effect.NONE;
      @Nullable Object[] row = create.stored();
      if (row == null
          || create.needs().unsent().isEmpty()
          || !StoredRows.keyOf(table, row)
              .equals(StoredRows.keyOf(table, requireNonNull(move.needs().movesTo())))) {
        return;
      }
      past = past == null ? historyOf(record) : past;
      if (!hasReadPast) {
        past.readFrom(0, momentOf(record));
        hasReadPast = true;
      }
      List<@Nullable Object> oldKey = StoredRows.keyOf(table, requireNonNull(move.deleted()));
      SentValues values =
          new SentValues(shift.connector, table, oldKey, record.offset(), batch.clockMicros());
      past.forEachOf(oldKey, values::take);
      batch.replaceEffect(createAt, values.complete(create));
    }

    private Optional<Stored> laterRow(
        SourceBatch.Event event,
        @Nullable Object @Nullable [] row,
        Map<List<@Nullable Object>, Stored> held) {
      return Optional.ofNullable(row == null ? null : held.get(StoredRows.keyOf(table, row)))
          .filter(stored -> momentOf(event.record()).yieldsTo(stored.moment()));
    }

    /** A row that has moved may have begun anew with a lower revision, so that is no conflict. */
    private boolean outranks(@Nullable Object[] row, Stored later) {
      Long revision = later.revision();
      return revision != null
          && row[table.options().revision().orElseThrow()] instanceof Long own
          && own > revision
          && keptRows().containsKey(StoredRows.keyOf(table, row));
    }

    /** The batch's keys that its own table still has at the end of the topic. */
    private Map<List<@Nullable Object>, Stored> keptRows() {
      if (ownSearch == null) {
        ConsumerRecord<byte[], byte[]> first = batch.events().getFirst().record();
        upcoming = upcoming == null ? historyOf(first) : upcoming;
        upcoming.readFrom(first.offset(), momentOf(first));
        ownSearch = upcoming.new Search(keys());
      }
      return ownSearch.rows();
    }
  }

  private RivalHistory historyOf(ConsumerRecord<byte[], byte[]> ownRecord) {
    Partition own = new Partition(shift.connector.id(), ownRecord.partition());
    return new RivalHistory(shift, table, topic.clusterId(), shift.connector, own);
  }

  private Moment momentOf(ConsumerRecord<byte[], byte[]> record) {
    return Moment.of(envelope, record);
  }

  private List<RivalHistory> rivals() {
    Connectors connectors = shift.database.catalog().connectors();
    Map<Partition, RivalHistory> present = new HashMap<>();
    for (Member member : SourceFamily.of(shift.connector, connectors).members()) {
      if (member.sharesKeysWith(Member.of(shift.connector))) {
        Connector rival =
            connectors.all().stream()
                .filter(each -> each.id() == member.id())
                .findFirst()
                .orElseThrow();
        for (Partition partition : member.partitions()) {
          RivalHistory known = histories.get(partition);
          present.put(
              partition,
              known != null && known.isOf(rival)
                  ? known
                  : new RivalHistory(shift, table, topic.clusterId(), rival, partition));
        }
      }
    }
    histories.clear();
    histories.putAll(present);
    return List.copyOf(present.values());
  }
}
