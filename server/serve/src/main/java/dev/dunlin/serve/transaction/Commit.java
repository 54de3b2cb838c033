package dev.dunlin.serve.transaction;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.shard.Conflicts;
import dev.dunlin.engine.shard.KnownRows;
import dev.dunlin.plan.Mutation.CompareAndSet;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.serve.room.ClientMemory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;

/**
 * Saves a workspace, in <em>parts</em>: one compare-and-set for each table, or several for a large
 * one. The shards try each part before they log it, which checks the first. All the others are
 * checked here before that is sent. A row that changes later still is left alone by its shard, and
 * the outcome is then "in part".
 */
public final class Commit {
  private static final long PART_BYTES = 16 << 20;

  /** Once some parts are saved, giving up on an overloaded cluster is worse than waiting for it. */
  private static final int TRIES_MAX = 150;

  private static final Duration PAUSE = Duration.ofMillis(200);

  /** Writes to the cluster. */
  public interface Saver {
    /** Returns how many rows it has saved, or did when it first had this name. */
    long save(Optional<WriteId> id, Relation.Table table, CompareAndSet part);
  }

  private final List<Draft> drafts;
  private final Database database;
  private final ClientMemory memory;
  private final Optional<WriteId> name;
  private final SavedRows saved;
  private final Saver saver;
  private int partCount;
  private long savedRows;

  public Commit(
      Workspace workspace,
      Database database,
      ClientMemory memory,
      Optional<WriteId> name,
      SavedRows saved,
      Saver saver) {
    // The repeat of a named one may find rows in a table where the first try found none.
    drafts =
        workspace.drafts().stream().filter(draft -> name.isPresent() || !draft.isEmpty()).toList();
    this.database = database;
    this.memory = memory;
    this.name = name;
    this.saved = saved;
    this.saver = saver;
  }

  /** Throws 40003 if some of it may be saved. After any other error none is. */
  public void run() {
    for (Draft draft : drafts) {
      draft.follow(
          (Relation.Table)
              database.catalog().find(draft.table().id()).orElseThrow(Violations::dropped));
    }
    Optional<SqlException> obstacle = check();
    try {
      forEachPart((draft, part) ->
          save(draft, obstacle.isPresent() && savedRows == 0 ? doomed(part) : part));
    } catch (SqlException error) {
      if (savedRows == 0) {
        throw obstacle.filter(_ -> Conflicts.isConflict(error)).orElse(error);
      }
      throw error.state().equals(SqlState.OUTCOME_UNKNOWN)
          ? error
          : Violations.unknownOutcome(error.getMessage()).withDetail(error.detail());
    }
  }

  /**
   * An earlier try under the same name may be saved, or on its way, and only the shards know. So a
   * named commit does not fail here. It is sent in a form that they refuse unless it is a repeat.
   */
  private Optional<SqlException> check() {
    try {
      forEachPart((draft, part) -> {
        if (partCount > 0) {
          check(draft, part);
        }
      });
      return Optional.empty();
    } catch (SqlException error) {
      if (name.isPresent()
          && (Conflicts.isConflict(error) || error.state().equals(SqlState.CHECK_VIOLATION))) {
        return Optional.of(error);
      }
      throw error;
    }
  }

  private void check(Draft draft, CompareAndSet part) {
    Relation.Table stored = draft.stored();
    Conflicts.checkAge(part, stored, database.clockMicros());
    long[] expectations = part.expectations().values();
    // Nobody else can take the id of a new row.
    CompareAndSet contested =
        new CompareAndSet(
            part.rows()
                .where(row ->
                    draft.table().key().isPresent() || expectations[row] != CompareAndSet.NO_ROW));
    Conflicts.check(
        contested,
        stored,
        new KnownRows(stored.primaryKey(), saved.withKeysOf(contested.puts(), draft.table())));
  }

  private static CompareAndSet doomed(CompareAndSet part) {
    return CompareAndSet.of(
        part.puts(), Entries.all(CompareAndSet.IMPOSSIBLE, part.rows()), part.read());
  }

  private void save(Draft draft, CompareAndSet part) {
    Optional<WriteId> id =
        name.map(given ->
            new WriteId("table " + partCount + " of " + given.producer(), given.sequence()));
    for (int tries = 1; ; tries++) {
      try {
        savedRows += saver.save(id, draft.table(), part);
        return;
      } catch (SqlException error) {
        if (savedRows == 0 || tries == TRIES_MAX || !error.state().equals(SqlState.OVERLOADED)) {
          throw error;
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }

  /** A repeat could be cut in other places, so under a name each table is one part. */
  private void forEachPart(BiConsumer<Draft, CompareAndSet> action) {
    partCount = 0;
    for (Draft draft : drafts) {
      try (ClientMemory.Share share = memory.open("the COMMIT of this transaction")) {
        List<Batch> rows = new ArrayList<>();
        long[] bytes = {0};
        Runnable finishPart =
            () -> {
              CompareAndSet part = new CompareAndSet(Batch.concat(rows));
              rows.clear();
              bytes[0] = 0;
              action.accept(draft, part);
              partCount++;
            };
        rows.add(Entries.toChange(Entries.ofNew(Batch.empty(draft.stored().types()))).rows());
        draft.scan(change -> {
          if (name.isEmpty() && bytes[0] > PART_BYTES) {
            finishPart.run();
          }
          rows.add(change.rows());
          bytes[0] += RowBytes.of(change.rows());
          if (name.isPresent()) {
            share.take(RowBytes.onHeap(change.rows()));
          }
        });
        finishPart.run();
      }
    }
  }
}
