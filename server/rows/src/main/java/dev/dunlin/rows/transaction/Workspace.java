package dev.dunlin.rows.transaction;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.gateway.CheckedWrites;
import dev.dunlin.engine.machine.shard.DryRun;
import dev.dunlin.engine.machine.shard.KnownRows;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Mutation.CompareAndSet;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.rows.room.ClientMemory;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The writes of one transaction, which wait for its {@link Commit}. Each runs at once, by the
 * shards' own logic, over the saved rows and the transaction's earlier changes. What does not fit
 * in memory goes to disk.
 */
public final class Workspace implements AutoCloseable {
  private static final int FIRST_STEP_ROWS = 4096;
  private static final int FIRST_STEP_KEYS = 128;
  private static final int STEP_ROWS_MAX = 16_384;

  /**
   * A step makes several copies of its rows, so those may take this part of what may be unsaved.
   */
  private static final int STEP_PART = 4;

  /**
   * {@code rows} are those that were written or removed, as users see them, if they were wanted.
   */
  public record Written(long rowCount, Batch rows) {}

  private final Map<RelationId, Draft> drafts = new LinkedHashMap<>();
  private final Database database;
  private final ClientMemory.Share share;
  private final ClientMemory memory;
  private final UndoLog undoLog;
  private long heldBytes;
  private boolean keepsUndo;

  public Workspace(Database database, ClientMemory memory) {
    this.database = database;
    share = memory.open("this transaction");
    undoLog = new UndoLog(memory.disk());
    this.memory = memory;
  }

  public boolean hasChanges() {
    return !drafts.values().stream().allMatch(Draft::isEmpty);
  }

  /**
   * Runs a write, or throws and changes nothing. Only a load of many rows may leave some, and its
   * error ends the transaction. New rows of a table with no key get their ids from {@code id}.
   */
  public Written write(
      Relation.Table table, Mutation asBound, WriteId id, SavedRows saved, boolean returning) {
    List<Batch> returned = new ArrayList<>(List.of(Batch.empty(table.types())));
    try (ClientMemory.Share result = memory.open("this result")) {
      Consumer<Batch> keep =
          touched -> {
            if (returning) {
              result.take(RowBytes.onHeap(touched));
              returned.add(touched);
            }
          };
      long rowCount = write(table, asBound, id, saved, keep);
      return new Written(rowCount, Batch.concat(returned));
    }
  }

  /**
   * The same, but it hands over the touched rows in steps of bounded size, and gives their count.
   */
  public long write(
      Relation.Table table, Mutation asBound, WriteId id, SavedRows saved, Consumer<Batch> out) {
    share.grow(0);
    Mutation mutation = CheckedWrites.stored(table, asBound, id);
    Draft draft = drafts.computeIfAbsent(table.id(), _ -> new Draft(table, memory));
    draft.follow(table);
    boolean hadSavepoints = keepsUndo;
    int start = undoLog.size();
    try {
      long rowCount = writeInSteps(draft, table, mutation, saved, out);
      draft.noteColumnsOf(asBound, table);
      return rowCount;
    } catch (SqlException error) {
      rollBackTo(start);
      throw error;
    } finally {
      if (!hadSavepoints) {
        forgetSavepoints();
      }
    }
  }

  private long writeInSteps(
      Draft draft, Relation.Table table, Mutation mutation, SavedRows saved, Consumer<Batch> out) {
    Batch all = mutation.rows();
    long stepBytesMax = memory.transactionBytesMax() / STEP_PART;
    long rowCount = 0;
    // Keys alone do not tell how wide their rows are.
    int stepRows =
        mutation instanceof Mutation.Update || mutation instanceof Mutation.Delete
            ? FIRST_STEP_KEYS
            : FIRST_STEP_ROWS;
    for (int from = 0; from < all.size(); ) {
      Batch most = all.slice(from, Math.min(all.size(), from + stepRows));
      int to = from + RowBytes.endOfRun(most, 0, stepBytesMax);
      Mutation step = mutation.withRows(all.slice(from, to));
      Optional<Batch> before = entriesBefore(draft, table, step, saved, stepBytesMax);
      if (before.isEmpty()) {
        stepRows = Math.ceilDiv(to - from, 4);
        continue;
      }
      // A later step may fail. That ends a large load, so it is spared the cost of undoing.
      boolean isLoad = all.size() > FIRST_STEP_ROWS && mutation.expressions().isEmpty();
      keepsUndo |= to < all.size() && !isLoad;
      Batch touched;
      try {
        touched = apply(draft, step, before.get());
      } catch (SqlException error) {
        // The key may have been freed since a stale read. Only this step runs again, since the
        // earlier ones would meet their own rows.
        if (error.state().equals(SqlState.UNIQUE_VIOLATION) && saved.endStaleReads()) {
          continue;
        }
        throw error;
      }
      rowCount += touched.size();
      out.accept(touched);
      if (RowBytes.of(before.get()) < stepBytesMax / 2) {
        stepRows = Math.min(2 * stepRows, STEP_ROWS_MAX);
      }
      from = to;
    }
    return rowCount;
  }

  /** What the keys of a step hold, as {@link Entries}. Empty if that is too much for one step. */
  private Optional<Batch> entriesBefore(
      Draft draft, Relation.Table table, Mutation step, SavedRows saved, long bytesMax) {
    boolean hasNewIds = table.key().isEmpty() && step instanceof Mutation.Put;
    // Joined values follow the columns, and must not be taken for one that has been added since.
    Batch rows = AddedColumns.first(step.rows(), RowIds.stored(table).fields().size());
    Batch keys = hasNewIds ? rows.slice(0, 0) : rows;
    KnownRows.Found own = draft.lookup(keys);
    Batch found;
    try {
      found = saved.withKeysOf(own.missingOf(keys), draft.table());
    } catch (SqlException error) {
      if (keys.size() > 1
          && List.of(SqlState.LIMIT_EXCEEDED, SqlState.OUT_OF_MEMORY).contains(error.state())) {
        return Optional.empty();
      }
      throw error;
    }
    return keys.size() > 1 && RowBytes.of(own.stored()) + 2 * RowBytes.of(found) > bytesMax
        ? Optional.empty()
        : Optional.of(
            Batch.concat(
                List.of(
                    own.stored(),
                    Entries.ofStored(found),
                    Entries.ofNew(buried(draft, step, own.missingOf(keys), found, saved)))));
  }

  /** The saved tombstones of those keys that have no row. An UPDATE passes over such keys. */
  private static Batch buried(
      Draft draft, Mutation step, Batch keys, Batch found, SavedRows saved) {
    Relation.Table stored = draft.stored();
    return stored.options().revision().isEmpty() || step instanceof Mutation.Update
        ? Batch.empty(stored.types())
        : saved.tombstonesOf(
            new KnownRows(stored.primaryKey(), found).lookup(keys).missingOf(keys), stored);
  }

  /** Returns the rows that it wrote or removed, as users see them. */
  private Batch apply(Draft draft, Mutation step, Batch before) {
    DryRun.Result result =
        DryRun.of(
            draft.table(),
            Entries.toChange(before).puts(),
            step,
            database.clockMicros(),
            database.catalog().level());
    Batch changes = draft.put(entriesAfter(before, result.puts(), draft.stored()));
    if (keepsUndo) {
      undoLog.add(draft, changes);
    }
    spill();
    Batch touched = Batch.inserts(result.touched().columns(), result.touched().size());
    return RowIds.hide(AddedColumns.first(touched, step.width()), draft.stored());
  }

  /** A key goes on expecting the row that was read when it was first changed. */
  private static Batch entriesAfter(Batch before, Batch puts, Relation.Table stored) {
    KnownRows known = new KnownRows(Entries.key(stored), before);
    Batch asNew = Entries.ofNew(puts);
    KnownRows.Found found = known.lookup(asNew);
    CompareAndSet earlier = Entries.toChange(found.stored());
    Batch again = puts.gather(found.places(), 0, found.places().length);
    return Batch.concat(
        List.of(
            found.missingOf(asNew),
            Entries.of(CompareAndSet.of(again, earlier.expectations(), earlier.read()))));
  }

  private void spill() {
    if (drafts.values().stream().mapToLong(Draft::unsavedBytes).sum()
        > memory.transactionBytesMax()) {
      Collections.max(drafts.values(), Comparator.comparingLong(Draft::unsavedBytes)).spill();
    }
    long bytes = drafts.values().stream().mapToLong(Draft::bytes).sum();
    share.growAnyway(bytes + undoLog.bytes() - heldBytes);
    heldBytes = bytes + undoLog.bytes();
  }

  /** The query as the transaction, which began at {@code start}, sees it. */
  public Query overlaid(Query query, PendingColumns columns, InstantSource start) {
    Catalog catalog = columns.catalog();
    Map<RelationId, Draft> changed = new HashMap<>();
    for (Draft draft : drafts.values()) {
      if (!draft.isEmpty()
          && catalog.find(draft.table().id()).orElse(null) instanceof Relation.Table table) {
        draft.follow(table);
        changed.put(table.id(), draft);
      }
    }
    return new OverlayPlanner(changed, columns, start).plan(query);
  }

  /** Gives a point for {@link #rollBackTo}, which lasts until {@link #forgetSavepoints}. */
  public int savepoint() {
    keepsUndo = true;
    return undoLog.size();
  }

  public void rollBackTo(int savepoint) {
    while (undoLog.size() > savepoint) {
      undoLog.undoLast();
      spill();
    }
  }

  public void forgetSavepoints() {
    keepsUndo = false;
    undoLog.clear();
  }

  /** The changes to a table that the transaction itself drops go with it. */
  public void discard(Predicate<RelationId> isDropped) {
    drafts.values().stream()
        .filter(draft -> isDropped.test(draft.table().id()))
        .forEach(Draft::discard);
  }

  /** Takes back the columns that were added to a table since it was like this. */
  public void narrow(Relation.Table table) {
    Optional.ofNullable(drafts.get(table.id())).ifPresent(draft -> draft.fitTo(table));
  }

  public Set<RelationId> changedTables() {
    return drafts.values().stream()
        .filter(draft -> !draft.isEmpty())
        .map(draft -> draft.table().id())
        .collect(Collectors.toSet());
  }

  List<Draft> drafts() {
    return drafts.values().stream().filter(draft -> !draft.isDiscarded()).toList();
  }

  @Override
  public void close() {
    drafts.values().forEach(Draft::discard);
    undoLog.clear();

    share.close();
  }
}
