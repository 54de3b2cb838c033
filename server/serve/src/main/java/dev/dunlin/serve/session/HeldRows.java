package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps other writers off some rows, for a statement whose rows keep changing between its search
 * and its write. A {@linkplain Database#stage stage} holds their keys.
 */
public final class HeldRows implements AutoCloseable {
  private final Database database;
  private final Relation.Table table;
  private final Database.Staging staging;

  HeldRows(Database database, Relation.Table table, Optional<WriteId> name) {
    this.database = database;
    this.table = table;
    staging = Writes.outcome(database.stage(List.of(table), name, database.caller()));
  }

  /** A trial that changes nothing, and waits while a large write has a key of these stored rows. */
  public static CompletableFuture<Database.Saved> probe(
      Database database, Relation.Table table, Batch rows, Optional<Database.Staging> own) {
    Relation.Table stored = RowIds.stored(table);
    List<Column> cells = new ArrayList<>(Batch.nulls(stored.types(), rows.size()));
    stored.primaryKey().forEach(c -> cells.set(c, rows.column(c)));
    Mutation nothing = new Mutation.Delete(Batch.inserts(cells, rows.size()), Ops.FALSE);
    Database.Commit trial =
        new Database.Commit(
            List.of(new Database.Write(Optional.empty(), table, nothing, false)),
            Optional.empty(),
            Optional.empty(),
            true,
            own);
    return database.commit(trial, database.caller());
  }

  /** Takes the rows of a search. Throws a conflict if an older write holds one. */
  void hold(Batch found) {
    var _ = Writes.outcome(probe(database, table, found, Optional.of(staging)));
  }

  CompletableFuture<Database.Saved> save(Database.Write write) {
    return database.write(write.heldBy(staging));
  }

  @Override
  public void close() {
    var _ = Writes.outcome(database.unstage(staging));
  }
}
