package dev.dunlin.connect.subscription;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.transaction.Commit;
import dev.dunlin.rows.transaction.PendingColumns;
import dev.dunlin.rows.transaction.SavedRows;
import dev.dunlin.rows.transaction.Workspace;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A connector's writes to its own tables, of any size, which are saved as those of a SQL
 * transaction are. The commit fails if another has changed one of their rows.
 */
public final class ConnectorTransaction implements AutoCloseable, SavedRows.Reader {
  /** Only a table with no key makes use of it. */
  private static final WriteId NO_ID = new WriteId("subscription", 0);

  private final ReaderHost host;
  private final Database database;
  private final Workspace workspace;

  public ConnectorTransaction(ReaderHost host) {
    this.host = host;
    database = host.database();
    workspace = new Workspace(database, host.memory());
  }

  public void put(Relation.Table table, Batch rows) {
    write(table, new Mutation.Put(rows), _ -> {});
  }

  /** Hands over the rows that the keys had, in steps. */
  public void remove(Relation.Table table, Batch keys, Consumer<Batch> out) {
    write(table, new Mutation.Delete(keys, Ops.TRUE), out);
  }

  private void write(Relation.Table table, Mutation change, Consumer<Batch> out) {
    if (!change.rows().isEmpty()) {
      var _ = workspace.write(table, change, NO_ID, new SavedRows(this, false), out);
    }
  }

  /** Gives a table's rows as they are with its writes so far. Only some columns have values. */
  public void scan(Relation.Table table, List<Integer> places, Consumer<Batch> out) {
    List<Expr> wanted = new ArrayList<>(Ops.identity(table.types()));
    for (int c = 0; c < wanted.size(); c++) {
      if (!places.contains(c)) {
        wanted.set(c, new Expr.Literal(table.types().get(c), null));
      }
    }
    Rel rows = new Rel.Project(table.scan(), wanted);
    Query all =
        workspace.overlaid(
            new Query(rows, table.fields(), List.of(), 0, Long.MAX_VALUE),
            new PendingColumns(database.catalog(), Map.of()),
            Instant::now);
    Database.Answer answer = host.await(database.readAnySize(all, 0, false));
    try (Spool more = answer.more().orElseGet(database::newSpool)) {
      if (answer.stale()) {
        throw new SqlException(SqlState.UNAVAILABLE, "the cluster is behind its writes");
      }
      out.accept(answer.rows());
      while (more.hasNext()) {
        out.accept(more.next());
      }
    }
  }

  public void commit() {
    Commit.Waiting waiting = host::await;
    new Commit(database, waiting, _ -> {})
        .run(workspace, host.memory(), Optional.empty(), Optional.empty());
  }

  @Override
  public Batch read(Query query, Relation.Table table, Batch keys, boolean fresh) {
    return host.read(query);
  }

  @Override
  public List<Batch> tombstones(RelationId table, Batch keys) {
    return host.await(database.tombstones(table, keys));
  }

  @Override
  public void close() {
    workspace.close();
  }
}
