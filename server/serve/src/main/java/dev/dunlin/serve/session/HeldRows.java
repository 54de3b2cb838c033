package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.engine.api.Database;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps other writers off some rows, for a statement whose rows keep changing between its search
 * and its write. It {@linkplain Database#stage stages} that write as if it were large.
 */
final class HeldRows implements AutoCloseable {
  private final Database database;
  private final Relation.Table table;
  private final Database.Staging staging;

  HeldRows(Database database, Relation.Table table) {
    this.database = database;
    this.table = table;
    staging =
        Writes.outcome(database.stage(List.of(table.id()), Optional.empty(), database.caller()));
  }

  /** Takes the rows of a search. Throws a conflict if an older write holds one. */
  void hold(Batch found) {
    Batch keys = AddedColumns.first(found, RowIds.stored(table).fields().size());
    Database.Write nothing =
        new Database.Write(Optional.empty(), table, new Mutation.Delete(keys, Ops.FALSE), false);
    Database.Commit trial =
        new Database.Commit(
            List.of(nothing), Optional.empty(), Optional.empty(), true, Optional.of(staging));
    var _ = Writes.outcome(database.commit(trial, database.caller()));
  }

  CompletableFuture<Database.Saved> save(Database.Write write) {
    Database.Saved rows = Writes.outcome(database.write(write.into(staging)));
    return database
        .commit(Database.Commit.of(staging, Optional.empty(), Optional.empty()), database.caller())
        .thenApply(sealed -> rows.atLeastAt(sealed.version()));
  }

  @Override
  public void close() {
    var _ = Writes.outcome(database.unstage(staging));
  }
}
