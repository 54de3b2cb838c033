package dev.dunlin.connect.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.shard.Conflicts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Saves a reader's batches, one at a time. What the cluster refuses is sent again, and holds the
 * reader up.
 */
final class SourceWrites {
  private static final long PAUSE_MILLIS_MIN = 20;
  private static final long PAUSE_MILLIS_MAX = 1_000;
  private static final int TRUNCATE_ROWS = 65_536;

  private record Sent(
      Supplier<CompletableFuture<Database.Saved>> request,
      CompletableFuture<Database.Saved> result) {}

  private final Shift shift;
  private final PartitionEnds ends;
  private final Relation.Table table;
  private final SettledReads reads;
  private final KeyLookup lookup;

  private Optional<Sent> sent = Optional.empty();

  /** The last batch's records, if the shards may leave some out. */
  private List<ConsumerRecord<byte[], byte[]>> stamped = List.of();

  SourceWrites(Shift shift, PartitionEnds ends) {
    this.shift = shift;
    this.ends = ends;
    table = findTable();
    reads = SettledReads.of(shift, table);
    lookup = new KeyLookup(reads);
  }

  Relation.Table table() {
    return table;
  }

  /** Whether the table or the source has changed, so that records may mean something else. */
  boolean isAltered() {
    return !shift.database.catalog().connectors().all().contains(shift.connector)
        || !findTable().equals(table);
  }

  boolean isSettled() {
    return sent.isEmpty() && stamped.isEmpty();
  }

  boolean isBusy() {
    return sent.isPresent() && !sent.get().result().isDone();
  }

  /** A wave, ready to be sent by any reader. {@code end} is the batch's event after it. */
  record Draft(
      Connector source,
      Relation.Table table,
      Batch rejects,
      Mutation.Sourced ahead,
      Mutation.Sourced rows,
      int end) {}

  /** The saving of one batch, as it is now. All earlier batches must be saved. */
  final class Saving {
    private final SourceBatch batch;
    private final boolean winsTies;
    private final boolean beatsTombstones;
    private final OptionalLong settledVersion;
    private final Waves waves;

    Saving(
        SourceBatch batch,
        boolean hasOnePartition,
        boolean isFromDatabase,
        boolean winsTies,
        OptionalLong settledVersion) {
      this.batch = batch;
      this.winsTies = winsTies;
      this.settledVersion = settledVersion;

      // A database may insert a deleted key again, with any revision.
      beatsTombstones =
          isFromDatabase
              && (hasOnePartition || !winsTies)
              && table.options().revision().isPresent();
      waves =
          new Waves(
              shift.connector,
              table,
              shift.database.catalog().names().columnsOf(table).defaults(),
              batch,
              settledVersion.isPresent() ? Optional.of(ends) : Optional.empty(),
              hasOnePartition,
              lookup,
              new RejectedValues(
                  shift.connector, table, batch.events(), SourceWrites.this::rejectsOf),
              new RejectedCorrections(
                  shift.connector, table, lookup, new PassedRecords(shift, shift.connector)::has));
    }

    /**
     * Sends the unsaved events before this one, up to any stall. The last wave may be under way.
     *
     * @return false if the table or the source has been altered, so that the batch must be read
     *     again
     */
    boolean saveThrough(int end) {
      waves.select(batch.savedEvents(), end);
      while (waves.hasNext()) {
        finish();
        if (isAltered()) {
          return false;
        }
        Draft draft = draftOf(waves.next());
        prepare(draft);
        if (!draft.rows().rows().isEmpty()) {
          send(table, draft.rows());
        }
        if (draft.rows().isGuarded() && !haveGuardsHeld()) {
          waves.takeBack();
        }
      }
      return true;
    }

    /** As many of the unsaved events before this one as make one wave. */
    Draft draft(int end) {
      waves.select(batch.savedEvents(), end);
      return draftOf(waves.next(true));
    }

    /** All that may be saved of the batch has been sent. */
    void close() {
      if (settledVersion.isPresent()) {
        stamped =
            batch.events().subList(0, batch.end()).stream().map(SourceBatch.Event::record).toList();
      }
    }

    private Draft draftOf(Waves.Wave wave) {
      int source = shift.connector.id();
      return new Draft(
          shift.connector,
          table,
          wave.rejects(),
          new Mutation.Sourced(
              wave.ahead(), source, false, winsTies, false, settledVersion, beatsTombstones),
          new Mutation.Sourced(
              wave.rows(),
              source,
              true,
              winsTies,
              wave.isGuarded(),
              settledVersion,
              beatsTombstones),
          waves.position());
    }
  }

  /** Saves guarded waves in one version. False if a guard has failed, or they are too large. */
  boolean commit(List<Draft> drafts) {
    // A commit's writes have no order, and a key may have moved between a source's partitions.
    Map<List<Object>, List<Draft>> bySource = new LinkedHashMap<>();
    for (Draft draft : drafts) {
      prepare(draft);
      if (!draft.rows().rows().isEmpty()) {
        bySource
            .computeIfAbsent(List.of(draft.source().id(), draft.table()), _ -> new ArrayList<>())
            .add(draft);
      }
    }
    List<Database.Write> all = new ArrayList<>();
    for (List<Draft> ofSource : bySource.values()) {
      Draft first = ofSource.getFirst();
      Batch rows = Batch.concat(ofSource.stream().map(draft -> draft.rows().rows()).toList());
      all.add(
          new Database.Write(Optional.empty(), first.table(), first.rows().withRows(rows), false));
    }
    if (!all.isEmpty()) {
      Database.Commit commit = new Database.Commit(all, Optional.empty(), false);
      send(() -> shift.database.commit(commit, shift.database.caller()));
    }
    return haveGuardsHeld();
  }

  /** How many of the first of a partition's events some shard has passed. */
  int countPassed(List<SourceBatch.Event> events) {
    PassedRecords passed = new PassedRecords(shift, shift.connector);
    return (int) events.stream().takeWhile(event -> passed.has(event.record())).count();
  }

  /**
   * Bad records go first. Another reader may judge one in another way, and must not find that the
   * shards have passed it while it is in neither table.
   */
  private void prepare(Draft draft) {
    if (!draft.rejects().isEmpty()) {
      list(draft.source(), draft.rejects());
    }
    if (!draft.ahead().rows().isEmpty()) {
      send(draft.table(), draft.ahead());
      finish();
    }
  }

  private void list(Connector source, Batch records) {
    Relation.Table rejects = findRejects(source);
    send(rejects, new Mutation.Insert(AddedColumns.fit(records, rejects), true));
    finish();
    shift.rejects.add(source, records.size());
  }

  private Relation.Table findRejects(Connector source) {
    return (Relation.Table)
        shift.database.catalog().find(source.rejects()).orElseThrow(Violations::dropped);
  }

  /** Returns once the last batch is saved, and the records that the shards left out are listed. */
  void settle() {
    finish();
    if (stamped.isEmpty()) {
      return;
    }
    Map<Integer, Long> rewinds = Offsets.rewindsOf(shift.connector);
    Map<Long, Long> firstPlaces = new TreeMap<>();
    stamped.forEach(record ->
        firstPlaces.putIfAbsent(
            SourceRows.partition(record, rewinds), SourceRows.place(record.offset())));
    SourceRows losers = new SourceRows(shift.connector, table, Optional.empty(), (_, _) -> {});
    losers.rejectLosers(
        stamped,
        shift.await(shift.database.sourceLosers(shift.connector.id(), table.id(), firstPlaces)));
    if (!losers.reasons().isEmpty()) {
      list(shift.connector, losers.sort().rejects());
    }
    stamped = List.of();
  }

  private boolean haveGuardsHeld() {
    try {
      finish();
      return true;
    } catch (SqlException error) {
      if (!Conflicts.isConflict(error)) {
        throw error;
      }
      sent = Optional.empty();
      shift.pause(PAUSE_MILLIS_MIN);
      return false;
    }
  }

  /** Returns once all that was started is saved. */
  void finish() {
    for (long pauseMillis = PAUSE_MILLIS_MIN;
        sent.isPresent();
        pauseMillis = Math.min(2 * pauseMillis, PAUSE_MILLIS_MAX)) {
      Sent last = sent.get();
      try {
        shift.await(last.result());
        sent = Optional.empty();
      } catch (SqlException error) {
        if (!mayPass(error)) {
          throw error;
        }
        // The lag grows meanwhile.
        ends.look();
        shift.heldUp(Outcomes.describe(error));
        shift.pause(pauseMillis);
        send(last.request());
      }
    }
  }

  /**
   * Deletes every row, at one place. A shard that has taken a later row ignores that, so a reader
   * that was left behind deletes nothing new. It would find those rows for ever, but for its look
   * at the progress.
   */
  void truncate(ConsumerRecord<byte[], byte[]> record) {
    long partition = SourceRows.partition(record, Offsets.rewindsOf(shift.connector));
    long offset = record.offset();
    ReadPace pace = new ReadPace(TRUNCATE_ROWS);
    while (shift.saved().getOrDefault(record.partition(), Progress.none(0, 0)).position()
        <= offset) {
      Batch rows =
          pace.read(
              count -> reads.scan(new Query(table.scan(), table.fields(), List.of(), 0, count)));
      if (rows.isEmpty()) {
        return;
      }
      List<Column> places =
          List.of(
              repeated(partition, rows.size()), repeated(SourceRows.place(offset), rows.size()));
      send(
          table,
          new Mutation.Sourced(
              rows.withColumns(Lists.concat(rows.columns(), places)).negate(),
              shift.connector.id(),
              false,
              false));
      finish();
    }
  }

  /**
   * Why deleting all the table's rows at one record would take some that must stay, if it would.
   */
  Optional<String> whyNotEmptied(int partitionCount) {
    if (partitionCount > 1) {
      return Optional.of(
          "The topic has several partitions, and nothing says which of their records came before this one.");
    }
    return table.options().revision().isPresent()
        ? Optional.of("The table has a revision column, so its tombstones could beat later rows.")
        : Optional.empty();
  }

  private List<RejectedValues.Reject> rejectsOf(List<String> keys) {
    Relation.Table rejects = findRejects(shift.connector);
    List<String> names = rejects.fields().stream().map(Field::name).toList();
    int key = names.indexOf("key");
    List<Expr> keyAndChoices = new ArrayList<>(List.of(new Expr.Input(key, Type.TEXT)));
    keys.forEach(text -> keyAndChoices.add(new Expr.Literal(Type.TEXT, text)));
    Expr place =
        Functions.call(
            "strpos",
            List.of(
                new Expr.Input(names.indexOf("reason"), Type.TEXT),
                new Expr.Literal(Type.TEXT, StoredRows.NONE_STORED)));
    Expr foundRow =
        new Expr.Call(Ops.EQUAL, List.of(place, new Expr.Literal(place.type(), 0L)), Type.BOOLEAN);
    Rel ofKeys =
        new Rel.Filter(
            rejects.scan(),
            Ops.and(List.of(new Expr.Call(Ops.IN, keyAndChoices, Type.BOOLEAN), foundRow)));
    Batch rows =
        shift.read(new Query(ofKeys, rejects.fields(), List.of(), 0, RejectedValues.ROWS_MAX));
    return IntStream.range(0, rows.size())
        .mapToObj(rows::row)
        .map(row ->
            new RejectedValues.Reject(
                (String) requireNonNull(row.get(key)),
                (Long) requireNonNull(row.get(names.indexOf("kafka_offset"))),
                (String) row.get(names.indexOf("value"))))
        .toList();
  }

  private void send(Relation.Table to, Mutation mutation) {
    Database.Write write = new Database.Write(Optional.empty(), to, mutation, false);
    send(() -> shift.database.write(write));
  }

  private void send(Supplier<CompletableFuture<Database.Saved>> request) {
    sent = Optional.of(new Sent(request, request.get()));
  }

  private Relation.Table findTable() {
    return (Relation.Table) ConnectorTables.relationOf(shift.connector, shift.database.catalog());
  }

  private static boolean mayPass(SqlException error) {
    return error.state().startsWith("53")
        || List.of(SqlState.UNAVAILABLE, SqlState.OUTCOME_UNKNOWN).contains(error.state());
  }

  private static Column repeated(long value, int count) {
    return new LongColumn(LongStream.generate(() -> value).limit(count).toArray());
  }
}
