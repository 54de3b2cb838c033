package dev.dunlin.engine.api;

import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Query;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What the shards gave a query at one version. It waits on this node's disk, to be finished a few
 * shards at a time.
 */
public interface Pages {
  /** In the order of the ring. */
  List<Shard> shards();

  /**
   * Finishes the query over these shards' rows of its table, and all rows of its other relations.
   * It reads the disk on the caller's thread.
   *
   * @param query the one that was read, or one that differs from it only in constants, and keeps no
   *     more rows
   */
  CompletableFuture<Database.Answer> finish(Query query, List<Shard> shards);
}
