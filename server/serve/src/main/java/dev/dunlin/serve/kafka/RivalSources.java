package dev.dunlin.serve.kafka;

import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Connectors;
import dev.dunlin.serve.kafka.RivalHistory.Moment;
import dev.dunlin.serve.kafka.SourceFamily.Member;
import dev.dunlin.serve.kafka.SourceFamily.Partition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 * judges it again.
 */
final class RivalSources {
  private final Shift shift;
  private final Relation.Table table;
  private final Topic topic;
  private final Envelope envelope;
  private final Map<Partition, RivalHistory> histories = new HashMap<>();

  RivalSources(Shift shift, Relation.Table table, Topic topic) {
    this.shift = shift;
    this.table = table;
    this.topic = topic;
    envelope = new Envelope(shift.connector);
  }

  /**
   * Call just before these events are saved. Throws if Kafka cannot tell what a rival has saved.
   */
  void withdrawOutdated(SourceBatch batch, int from, int to) {
    List<RivalHistory> rivals = from < to && table.key().isPresent() ? rivals() : List.of();
    if (rivals.isEmpty()) {
      return;
    }
    List<SourceBatch.Event> events = batch.events().subList(from, to);
    Moment first = momentOf(events.getFirst().record());
    boolean isBacklog = first.recordMillis() < SourceFamily.joinedMillisOf(shift.connector);
    // Other databases' transactions do not wait for each other, so any live one could be behind.
    if (!isBacklog && first.mark() != null && first.mark().lsn() == 0) {
      return;
    }
    List<RivalHistory> ahead =
        rivals.stream().filter(rival -> rival.hasSavedSince(first, isBacklog)).toList();
    if (ahead.isEmpty()) {
      return;
    }
    Set<List<@Nullable Object>> keys = new HashSet<>();
    for (SourceBatch.Event event : events) {
      Stream.of(event.effect().deleted(), event.effect().stored())
          .filter(Objects::nonNull)
          .forEach(row -> keys.add(StoredRows.keyOf(table, row)));
    }
    for (RivalHistory rival : ahead) {
      Map<List<@Nullable Object>, Moment> held = rival.rowsOf(keys);
      for (int at = from; at < to && !held.isEmpty(); at++) {
        withdraw(batch, at, held);
      }
    }
  }

  private void withdraw(SourceBatch batch, int at, Map<List<@Nullable Object>, Moment> held) {
    SourceBatch.Event event = batch.events().get(at);
    Decoder.Effect effect = event.effect();
    boolean losesDelete = isOutdated(event, effect.deleted(), held);
    boolean losesRow = isOutdated(event, effect.stored(), held);
    if (losesDelete || losesRow) {
      batch.replaceEffect(at, effect.without(losesDelete, losesRow));
    }
  }

  private boolean isOutdated(
      SourceBatch.Event event,
      @Nullable Object @Nullable [] row,
      Map<List<@Nullable Object>, Moment> held) {
    Moment stored = row == null ? null : held.get(StoredRows.keyOf(table, row));
    return stored != null && momentOf(event.record()).yieldsTo(stored);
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
