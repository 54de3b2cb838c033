package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.access.Schemas;
import dev.dunlin.sql.Statement;
import dev.dunlin.sql.syntax.Names;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A node that was voted out has an old catalog until it finds that out. A request that asks the
 * shards cannot succeed meanwhile. Any other answer that rests on the catalog must be confirmed.
 */
public final class Catalogs {
  private static final long PAUSE_STEP_MILLIS = 20;
  private static final long PAUSE_MILLIS_MAX = 500;

  private Catalogs() {}

  /** Waits before a statement that met another definition is bound again: longer each time. */
  static void awaitChange(Session session, int attempt) throws IOException {
    session.waiter().checkCanceled();
    long pauseMillis = Math.min(attempt * PAUSE_STEP_MILLIS, PAUSE_MILLIS_MAX);
    session
        .waiter()
        .await(
            new CompletableFuture<Boolean>()
                .completeOnTimeout(true, pauseMillis, TimeUnit.MILLISECONDS)
                .thenCompose(_ -> session.database().confirmCatalog()));
  }

  /** Blocks until the catalog has all that was defined before the client's request came. */
  public static Catalog caughtUp(Database database, boolean isForWrite) {
    var _ = Waiter.outcome(database.catchUp(isForWrite));
    return database.catalog();
  }

  /** Blocks until the cluster has vouched for this node's catalog, or throws if it cannot. */
  public static Catalog confirmed(Database database) {
    return outcome(database.confirmCatalog());
  }

  public static Catalog outcome(CompletableFuture<Catalog> confirming) {
    return Waiter.outcome(confirming);
  }

  /** The node's catalog. One that has none, since it owns no shard, waits for a while. */
  static Catalog current(Database database) {
    try {
      return database.catalog();
    } catch (SqlException _) {
      return confirmed(database);
    }
  }

  /** A relation's full name, as a URL has it, in SQL. A name in public may have a dot too. */
  public static String sqlName(String fullName, Database database) {
    if (!fullName.contains(".")) {
      return Names.quoteIfNeeded(fullName);
    }
    Schemas schemas = current(database).access().schemas();
    if (schemas.holding(fullName).isEmpty()) {
      schemas = confirmed(database).access().schemas();
    }
    return schemas
            .holding(fullName)
            .map(schema -> Names.quoteIfNeeded(schema.name()) + ".")
            .orElse("")
        + Names.quoteIfNeeded(schemas.bareName(fullName));
  }

  /** Whether a newer catalog might not give this error of binding. */
  static boolean mayBeOutdated(SqlException error) {
    return !List.of(SqlState.UNAVAILABLE, SqlState.CANCELED, SqlState.CONNECTION_FAILURE)
        .contains(error.state());
  }

  /** Whether a statement that names a relation could succeed with no shard's answer. */
  static boolean mayAskNoShard(Statement statement, boolean namesPlainView) {
    return switch (statement) {
      case Statement.Select select -> !Reads.asksShards(select.query());
      case Statement.Declare declare -> mayAskNoShard(declare.source(), namesPlainView);
      case Statement.CopyOut copy -> mayAskNoShard(copy.source(), namesPlainView);
      case Statement.Write write ->
          write
              .rows()
              .map(query -> namesPlainView && !Reads.asksShards(query))
              .orElse(write.mutation().rows().isEmpty());
      // A subscription would wait for the node's return, and then keep the old columns.
      case Statement.Subscribe _, Statement.ExplainView _, Statement.ExplainPlan _ -> true;
      default -> false;
    };
  }
}
