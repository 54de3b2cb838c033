package dev.dunlin.rows.transaction;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.engine.api.Database;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A trial commit that changes nothing, and waits while a large write holds one of its keys. */
public final class KeyProbe {
  private KeyProbe() {}

  /** Probes the keys of these stored rows. */
  public static CompletableFuture<Database.Saved> of(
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
}
