package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.transaction.KeyProbe;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps other writers off some rows, for a statement whose rows keep changing between its search
 * and its write. A {@linkplain Database#stage stage} holds their keys.
 */
final class HeldRows implements AutoCloseable {
  private final Database database;
  private final Relation.Table table;
  private final Database.Staging staging;

  HeldRows(Database database, Relation.Table table, Optional<WriteId> name) {
    this.database = database;
    this.table = table;
    staging = Writes.outcome(database.stage(List.of(table), name, database.caller()));
  }

  /** Takes the rows of a search. Throws a conflict if an older write holds one. */
  void hold(Batch found) {
    var _ = Writes.outcome(KeyProbe.of(database, table, found, Optional.of(staging)));
  }

  CompletableFuture<Database.Saved> save(Database.Write write) {
    return database.write(write.heldBy(staging));
  }

  @Override
  public void close() {
    var _ = Writes.outcome(database.unstage(staging));
  }
}
