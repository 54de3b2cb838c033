package dev.dunlin.connect.sink;

import static java.util.Objects.requireNonNull;

import dev.dunlin.connect.subscription.ConnectorTransaction;
import dev.dunlin.connect.subscription.ReaderHost;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.connect.HistoryTables;
import dev.dunlin.plan.connect.Option;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One transaction on the {@link HistoryTables} of a sink. */
final class HistoryCommit implements AutoCloseable {
  /** The last version with recorded changes, its time, and the sink that recorded it. */
  record Position(long sink, long version, long micros) {
    static final Position NONE = new Position(0, 0, 0);
  }

  /** A row of the state table: what the view has under one key, or the copies of a keyless row. */
  static final class Entry {
    final String id;
    final @Nullable String key;
    @Nullable String row;
    long copies;

    /** The last snapshot that had it, and how many copies that has had so far. */
    long seenVersion;

    long seenCopies;

    Entry(String id, @Nullable String key) {
      this.id = id;
      this.key = key;
    }

    private Entry(List<@Nullable Object> cells) {
      this((String) requireNonNull(cells.get(0)), (String) cells.get(1));
      row = (String) cells.get(2);
      copies = (Long) requireNonNull(cells.get(3));
      seenVersion = (Long) requireNonNull(cells.get(4));
      seenCopies = (Long) requireNonNull(cells.get(5));
    }
  }

  /** Begins the id of the position's row. That has no copies, and so counts for no view. */
  private static final String POSITION = "position";

  /** A commit fails if one of its rows passes the retention while it is being saved. */
  private static final long EXPIRY_MARGIN_MICROS_MAX = 60 * Timestamps.SECOND;

  final Relation.Table history;
  private final Relation.Table state;
  private final ReaderHost host;
  private final ConnectorTransaction transaction;

  HistoryCommit(ReaderHost host) {
    this.host = host;
    String name = host.connector().option(Option.INTO).orElseThrow();
    Catalog catalog = host.database().catalog();
    history = (Relation.Table) catalog.find(name).orElseThrow(Violations::dropped);
    state =
        (Relation.Table)
            catalog.find(name + HistoryTables.STATE_SUFFIX).orElseThrow(Violations::dropped);
    transaction = new ConnectorTransaction(host);
  }

  /** If there is a position, the commit fails unless it is then still the one that is read here. */
  Position takePosition() {
    Entry saved = take(List.of(POSITION)).get(POSITION);
    return saved == null
        ? Position.NONE
        : new Position(
            Long.parseLong(requireNonNull(saved.key)), saved.seenVersion, saved.seenCopies);
  }

  void expect(Position position) {
    if (!takePosition().equals(position)) {
      throw new SqlException(SqlState.OUTDATED_PLAN, "another node has moved the position on");
    }
  }

  /** Removes some entries, and gives those that there were. */
  Map<String, Entry> take(Collection<String> ids) {
    BatchBuilder keys = new BatchBuilder(state.types(), ids.size());
    ids.forEach(id -> keys.add(1, id, null, null, null, null, null));
    Map<String, Entry> found = new HashMap<>();
    transaction.remove(
        state, keys.build(), rows -> entriesOf(rows).forEach(entry -> found.put(entry.id, entry)));
    return found;
  }

  void put(Collection<Entry> entries) {
    BatchBuilder rows = new BatchBuilder(state.types(), entries.size());
    entries.forEach(each ->
        rows.add(1, each.id, each.key, each.row, each.copies, each.seenVersion, each.seenCopies));
    transaction.put(state, rows.build());
  }

  /** Gives all entries as this transaction has left them so far, in parts. */
  void forEachEntry(Consumer<List<Entry>> out) {
    transaction.scan(
        state,
        IntStream.range(0, state.fields().size()).boxed().toList(),
        rows -> out.accept(entriesOf(rows)));
  }

  /** Leaves out the rows of a writer that is so late that they would expire at once. */
  void append(Batch rows) {
    long nowMicros = host.database().clockMicrosFor(history);
    transaction.put(
        history,
        history
            .options()
            .retention()
            .map(kept -> {
              long soon = nowMicros + Math.min(kept.micros() / 2, EXPIRY_MARGIN_MICROS_MAX);
              return rows.where(row -> !kept.isTooOld(rows.row(row).toArray(), soon));
            })
            .orElse(rows));
  }

  void save(Position expected, Position next) {
    Entry position = new Entry(POSITION, Long.toString(next.sink()));
    position.seenVersion = next.version();
    position.seenCopies = next.micros();
    put(List.of(position));
    if (expected.equals(Position.NONE)) {
      // Taking a missing row guards nothing, so the put may have read another writer's position.
      try (HistoryCommit later = new HistoryCommit(host)) {
        later.expect(expected);
      }
    }
    transaction.commit();
  }

  private static List<Entry> entriesOf(Batch rows) {
    return IntStream.range(0, rows.size()).mapToObj(row -> new Entry(rows.row(row))).toList();
  }

  @Override
  public void close() {
    transaction.close();
  }
}
