package dev.dunlin.serve.transaction;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.gateway.CheckedWrites;
import dev.dunlin.engine.shard.DryRun;
import dev.dunlin.engine.shard.KnownRows;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Mutation.CompareAndSet;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.serve.room.ClientMemory;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The writes of one transaction, which wait for its {@link Commit}. Each runs at once, by the
 * shards' own logic, over the saved rows and the transaction's earlier changes. What does not fit
 * in memory goes to disk.
 */
public final class Workspace implements AutoCloseable {
  private static final int ROWS_PER_STEP = 16_384;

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
   * Runs a write, or throws and changes nothing. Returns the rows that it wrote or removed, as
   * users see them. New rows of a table with no key get their ids from {@code id}.
   */
  public Batch write(Relation.Table table, Mutation asBound, WriteId id, SavedRows saved) {
    share.grow(0);
    Mutation mutation = CheckedWrites.stored(table, asBound, id);
    Draft draft = drafts.computeIfAbsent(table.id(), _ -> new Draft(table, memory));
    draft.follow(table);

    boolean hasNewIds = table.key().isEmpty() && mutation instanceof Mutation.Put;
    // Joined values follow the columns, and must not be taken for one that has been added since.
    Batch rows = AddedColumns.first(mutation.rows(), RowIds.stored(table).fields().size());
    Batch keys = hasNewIds ? rows.slice(0, 0) : rows;
    KnownRows.Found own = draft.lookup(keys);
    Batch before =
        Batch.concat(
            List.of(
                own.stored(),
                Entries.ofStored(saved.withKeysOf(Entries.missing(keys, own), draft.table()))));
    DryRun.Result result =
        DryRun.of(draft.table(), Entries.toChange(before).puts(), mutation, database.clockMicros());
    put(draft, entriesAfter(before, result.puts(), draft.stored()));
    Batch touched = Batch.inserts(result.touched().columns(), result.touched().size());
    return RowIds.hide(AddedColumns.first(touched, mutation.width()), draft.stored());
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
            Entries.missing(asNew, found),
            Entries.of(CompareAndSet.of(again, earlier.expectations(), earlier.read()))));
  }

  private void put(Draft draft, Batch entries) {
    for (int from = 0; from < entries.size(); from += ROWS_PER_STEP) {
      Batch some = entries.slice(from, Math.min(entries.size(), from + ROWS_PER_STEP));
      Batch changes = draft.put(some);
      if (keepsUndo) {
        undoLog.add(draft, changes);
      }

      spill();
    }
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

  /** The query as the transaction sees it. */
  public Query overlaid(Query query) {
    Catalog catalog = database.catalog();
    Map<RelationId, Draft> changed = new HashMap<>();
    for (Draft draft : drafts.values()) {
      if (!draft.isEmpty()
          && catalog.find(draft.table().id()).orElse(null) instanceof Relation.Table table) {
        draft.follow(table);
        changed.put(table.id(), draft);
      }
    }
    return changed.isEmpty() ? query : new OverlayPlanner(changed, catalog).plan(query);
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
