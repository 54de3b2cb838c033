package dev.dunlin.connect.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.ColumnHistory;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.plan.connect.FormerDefaults;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a batch into <em>waves</em>, each of which is made once the one before is saved. Most
 * batches are one wave. A wave ends when the stored rows that it needs fill its share of memory,
 * before a {@linkplain RejectedCorrections rejected correction}, and around a <em>move</em>: a
 * change of key that takes values of the old row along. It has only whole {@linkplain
 * UpstreamTransactions transactions}, and is then saved in one version.
 *
 * <p>A reader may die when only some shards have a wave, and the next one then finds the table in
 * that state. Two rules keep a move right. Its new row is saved ahead of the wave, so the values
 * are always under one of the two keys. And no other event of its wave has either key, so the old
 * key gets another row only once the new key's shard has passed the move. A wave of whole
 * transactions needs no row ahead, unless it lacks the move's create or that is bad.
 */
final class Waves {
  /**
   * {@code ahead} is to be saved first, without passing its places: moves' new rows, and the marks
   * of bad records. It has no guards.
   */
  record Wave(Batch ahead, Batch rows, boolean isGuarded, Batch rejects) {}

  /** A move's new row. {@code create} is the wave's record that stores it, if it has one. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Copy(
      @Nullable Object @Nullable [] row,
      ConsumerRecord<byte[], byte[]> record,
      Optional<ConsumerRecord<byte[], byte[]>> create) {}

  /** A conflict does not say whether a wave was too large. */
  static final int TRIES_MAX = 5;

  static final String FAILS_WHOLE =
      "it is too large for one version, or others keep changing its rows";

  private final Connector source;
  private final Relation.Table table;
  private final List<ColumnHistory.Former> olderDefaults;
  private final SourceBatch batch;
  private final Optional<PartitionEnds> stamps;
  private final List<SourceBatch.Event> events;
  private final RejectedCorrections corrections;
  private final StoredRows.Lookup lookup;
  private final RejectedValues rejected;
  private final boolean needsStoredRows;

  /** With several partitions, nothing orders the old key's events with the new key's. */
  private final boolean hasOnePartition;

  private int next;
  private int firstOfWave;

  /** The wave that is being made may not have this event. */
  private int end;

  private int selectedEnd = Integer.MAX_VALUE;
  private int eventsMax = Integer.MAX_VALUE;

  /** By its first event, how often a transaction has failed as a wave by itself. */
  private final Map<Integer, Integer> failures = new HashMap<>();

  Waves(
      Connector source,
      Relation.Table table,
      List<ColumnHistory.Former> olderDefaults,
      SourceBatch batch,
      Optional<PartitionEnds> stamps,
      boolean hasOnePartition,
      StoredRows.Lookup lookup,
      RejectedValues rejected,
      RejectedCorrections corrections) {
    this.batch = batch;
    this.stamps = stamps;
    this.corrections = corrections;
    this.rejected = rejected;
    this.source = source;
    this.table = table;
    this.olderDefaults = olderDefaults;
    this.hasOnePartition = hasOnePartition;
    this.lookup = lookup;
    events = batch.events();
    needsStoredRows = events.stream().anyMatch(event -> event.effect().needsStoredRow());
  }

  /** From now on, its waves have only these of the batch's events. */
  void select(int from, int to) {
    next = from;
    selectedEnd = to;
  }

  /** The event after the last wave's. */
  int position() {
    return next;
  }

  boolean hasNext() {
    return next < lastEnd();
  }

  private int lastEnd() {
    return Math.min(selectedEnd, batch.end());
  }

  /**
   * Takes back the last wave, since a row that it was made from has changed, or it was too large to
   * be whole. The rest of the batch goes in smaller ones.
   */
  void takeBack() {
    if (batch.hasJoinedEvents(firstOfWave, next)
        && batch.transactionEnd(firstOfWave) == next
        && failures.merge(firstOfWave, 1, Integer::sum) == TRIES_MAX) {
      batch.tear(firstOfWave, FAILS_WHOLE);
    }
    eventsMax = Math.ceilDiv(next - firstOfWave, 2);
    next = firstOfWave;
  }

  /** It is empty if the batch {@linkplain SourceBatch#stall stalls} at its first event. */
  Wave next() {
    return next(false);
  }

  /** The same. One that is to be committed with others is always guarded. */
  Wave next(boolean isJoint) {
    firstOfWave = next;
    end = lastEnd();
    while (true) {
      SourceRows rows = new SourceRows(source, table, stamps, rejected::add);
      if (isJoint) {
        rows.keepWhole();
      }
      SourceRows ahead = new SourceRows(source, table, stamps, (_, _) -> {});
      SourceRows.Sorted sorted = make(rows, ahead);
      int whole = batch.transactionStart(next);
      if (whole < next) {
        if (whole == firstOfWave) {
          batch.tear(whole, "its events need too many stored rows, or rows that it changes itself");
        }
        end = whole == firstOfWave ? lastEnd() : whole;
        next = firstOfWave;
        continue;
      }
      OptionalInt correction =
          corrections.findFirst(
              events.subList(firstOfWave, next), rows.reasons(), batch.clockMicros(), ahead::mark);
      if (correction.isEmpty()) {
        // A bad row that would go ahead is rejected with its own record.
        return new Wave(ahead.sort().rows(), sorted.rows(), sorted.isGuarded(), sorted.rejects());
      }
      next = firstOfWave;
      int bad = firstOfWave + correction.getAsInt();
      end = batch.transactionStart(bad);
      if (end == firstOfWave) {
        ConsumerRecord<byte[], byte[]> record = events.get(bad).record();
        batch.stallAt(end, corrections.stallAt(record, requireNonNull(rows.reasons().get(record))));
      }
    }
  }

  private SourceRows.Sorted make(SourceRows rows, SourceRows ahead) {
    List<Copy> copies = new ArrayList<>();
    if (needsStoredRows) {
      FormerDefaults defaults = new FormerDefaults(source, table, olderDefaults);
      takeWithStoredRows(copies, rows, new StoredRows(table, defaults));
    } else {
      next = limit();
      events.subList(firstOfWave, next).forEach(event -> add(event, rows, null));
    }
    boolean isWhole = batch.hasJoinedEvents(firstOfWave, next);
    if (isWhole) {
      rows.keepWhole();
    }
    SourceRows.Sorted sorted = rows.sort();
    for (Copy copy : copies) {
      if (!isWhole || copy.create().map(rows.reasons()::containsKey).orElse(true)) {
        ahead.add(copy.row(), 1, copy.record(), null);
      }
    }
    return sorted;
  }

  /** Where the wave ends at the latest. It has room for one transaction at least. */
  private int limit() {
    int wanted = batch.transactionStart(firstOfWave + Math.min(eventsMax, end - firstOfWave));
    return Math.min(end, Math.max(wanted, batch.transactionEnd(firstOfWave)));
  }

  private void takeWithStoredRows(List<Copy> copies, SourceRows rows, StoredRows stored) {
    // For each key, the columns that its last event has left out.
    Map<List<@Nullable Object>, List<Integer>> touched = new HashMap<>();
    Set<List<@Nullable Object>> moved = new HashSet<>();
    int limit = limit();
    while (next < limit && !stored.isFull()) {
      Decoder.Effect effect = events.get(next).effect();
      boolean isMove = isMove(next);
      List<List<@Nullable Object>> keys = keysOf(next);
      List<Integer> omitted = effect.needs().omitted();
      // An earlier row may yet be rejected or lose, so this one cannot be judged by its values.
      boolean restsOnUnsaved = false;
      for (List<@Nullable Object> key : keys) {
        restsOnUnsaved |=
            !omitted.isEmpty()
                && !stored.isGone(key)
                && !touched.getOrDefault(key, omitted).equals(omitted);
      }
      if (restsOnUnsaved
          || (next > firstOfWave
              && keys.stream().anyMatch((isMove ? touched.keySet() : moved)::contains))) {
        return;
      }
      if (wantsRows(next) && !stored.knows(keys)) {
        stored.add(lookup, count -> wantedKeys(count, stored));
      }
      keys.forEach(key -> touched.put(key, omitted));
      if (isMove) {
        moved.addAll(keys);
        takeMove(effect, copies, rows, stored);
      } else {
        take(rows, stored);
      }
    }
  }

  private void takeMove(
      Decoder.Effect effect, List<Copy> copies, SourceRows rows, StoredRows stored) {
    ConsumerRecord<byte[], byte[]> record = events.get(next).record();
    @Nullable Object[] to = requireNonNull(effect.needs().movesTo());
    boolean hasCreate = effect.stored() == null && createAfter(next).isPresent();
    Optional<Decoder.Effect> create =
        effect.stored() != null ? Optional.of(effect) : createAfter(next);
    boolean isOutdated =
        create.isPresent()
            ? rejected.hasAny(record, create.get().needs().unsent())
            : rejected.hasLargeValue(record);
    boolean isCopied =
        !isOutdated && stored.copy(effect, ConnectorTables.timestampColumn(source, table));
    take(rows, stored);
    if (hasCreate) {
      take(rows, stored);
    }
    if (isCopied) {
      copies.add(new Copy(stored.row(to), record, create.map(_ -> events.get(next - 1).record())));
    }
  }

  private void take(SourceRows rows, StoredRows stored) {
    SourceBatch.Event event = events.get(next++);
    try {
      rejected.check(event.record(), event.effect().needs().unsent());
      add(event, rows, stored.apply(event.effect()));
    } catch (SqlException error) {
      rows.reject(event.record(), error);
    }
  }

  private static void add(SourceBatch.Event event, SourceRows rows, @Nullable String guard) {
    if (event.error() != null) {
      rows.reject(event.record(), event.error());
    }
    rows.add(event.effect().deleted(), -1, event.record(), null);
    rows.add(event.effect().stored(), 1, event.record(), guard);
  }

  /** A delete whose create is yet to come may turn out to be one. */
  private boolean isMove(int at) {
    Decoder.Effect effect = events.get(at).effect();
    return hasOnePartition
        && effect.needs().movesTo() != null
        && (effect.stored() != null
            || createAfter(at).map(create -> !create.needs().unsent().isEmpty()).orElse(true));
  }

  private Optional<Decoder.Effect> createAfter(int at) {
    @Nullable Object[] to = requireNonNull(events.get(at).effect().needs().movesTo());
    return events.subList(at + 1, end).stream()
        .map(SourceBatch.Event::effect)
        .findFirst()
        .filter(create ->
            create.deleted() == null
                && create.stored() != null
                && keyOf(create.stored()).equals(keyOf(to)));
  }

  /** With a revision column, any row may lose to the stored one, which later events then find. */
  private boolean wantsRows(int at) {
    Decoder.Needs needs = events.get(at).effect().needs();
    return table.options().revision().isPresent()
        || !needs.unsent().isEmpty()
        || !needs.omitted().isEmpty()
        || needs.expected() != null
        || isMove(at);
  }

  /** The unknown keys of as many of the next events. */
  private Collection<List<@Nullable Object>> wantedKeys(int count, StoredRows stored) {
    return IntStream.range(next, end)
        .filter(this::wantsRows)
        .limit(count)
        .boxed()
        .flatMap(at -> keysOf(at).stream())
        .filter(key -> !stored.knows(List.of(key)))
        .distinct()
        .toList();
  }

  private List<List<@Nullable Object>> keysOf(int at) {
    Decoder.Effect effect = events.get(at).effect();
    List<List<@Nullable Object>> keys = new ArrayList<>();
    if (effect.deleted() != null) {
      keys.add(keyOf(effect.deleted()));
    }
    if (effect.stored() != null) {
      keys.add(keyOf(effect.stored()));
    }
    if (isMove(at)) {
      keys.add(keyOf(requireNonNull(effect.needs().movesTo())));
    }
    return keys;
  }

  private List<@Nullable Object> keyOf(@Nullable Object[] row) {
    return StoredRows.keyOf(table, row);
  }
}
