package dev.dunlin.engine.api;

import dev.dunlin.core.Changes;
import java.util.concurrent.CompletableFuture;

/** A stream of a relation's changes, in whole versions that only go up. */
public interface Subscription extends AutoCloseable {
  /**
   * The next changes, which have no rows if they only report progress. Call again once the future
   * is done. It fails if the relation is dropped, or if the subscriber has fallen too far behind.
   */
  CompletableFuture<Changes> next();

  /**
   * Mere progress then ends a wait at most this often, so a quiet relation seldom wakes its reader.
   */
  default void reportProgressEvery(long millis) {}

  /**
   * A row in error then shows none of its cells, and so stands alone. Call it before the first
   * {@link #next}.
   */
  void hideFailedRows();

  @Override
  void close();
}
