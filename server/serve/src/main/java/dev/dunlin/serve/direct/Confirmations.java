package dev.dunlin.serve.direct;

import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Catalog;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has the cluster vouch for this node's catalog, for the calls of one connection. Those that come
 * while an answer is awaited share the next one. Any thread may call.
 */
final class Confirmations {
  private final Database database;
  private CompletableFuture<?> last = CompletableFuture.completedFuture(null);

  /** The one that has not been asked for yet. */
  private @Nullable CompletableFuture<Catalog> waiting;

  Confirmations(Database database) {
    this.database = database;
  }

  /** A catalog that was current at some moment after this call. */
  synchronized CompletableFuture<Catalog> next() {
    if (waiting != null) {
      return waiting;
    }
    CompletableFuture<Catalog> next = new CompletableFuture<>();
    CompletableFuture<?> before = last;
    waiting = next;
    last = next;
    var _ = before.whenComplete((_, _) -> ask(next));
    return next;
  }

  private synchronized void ask(CompletableFuture<Catalog> answer) {
    waiting = null;
    var _ =
        database
            .confirmCatalog()
            .whenComplete((catalog, failure) -> {
              if (failure == null) {
                answer.complete(catalog);
              } else {
                answer.completeExceptionally(failure);
              }
            });
  }
}
