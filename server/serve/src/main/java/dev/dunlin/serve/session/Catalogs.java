package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Catalog;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * A node that was voted out has an old catalog, so "does not exist" must be confirmed before it is
 * said.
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

  /** Blocks until the cluster has vouched for this node's catalog, or throws if it cannot. */
  public static Catalog confirmed(Database database) {
    try {
      return database.confirmCatalog().join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof SqlException error ? error : failure;
    }
  }

  /** Whether a newer catalog might not give this error. */
  static boolean mayBeOutdated(SqlException error) {
    return List.of(SqlState.UNDEFINED_TABLE, SqlState.UNDEFINED_COLUMN, SqlState.WRONG_OBJECT_TYPE)
        .contains(error.state());
  }
}
