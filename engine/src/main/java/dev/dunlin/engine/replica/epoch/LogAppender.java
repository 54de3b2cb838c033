package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.log.InputLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Appends writes to the logs of a node's shards, and closes their epochs.
 *
 * <p>An epoch that is set aside, for expiry or to move the time of views, takes no write. It closes
 * at once, and writes wait here while it is open.
 */
final class LogAppender {
  private final CatalogHistory catalogHistory;
  private final InputLog log;
  private final Expiry expiry;
  private final Map<ShardId, List<byte[]>> held = new HashMap<>();

  LogAppender(CatalogHistory catalogHistory, InputLog log, Expiry expiry) {
    this.catalogHistory = catalogHistory;
    this.log = log;
    this.expiry = expiry;
  }

  boolean isSetAside(long epoch) {
    return catalogHistory.epochCatalog().isSetAside(epoch);
  }

  /** Logs a piece of a write, in the open epoch or else in the next. */
  void append(ShardId shard, byte[] piece) {
    if (isSetAside(log.openEpoch(shard)) || held.containsKey(shard)) {
      held.computeIfAbsent(shard, _ -> new ArrayList<>()).add(piece);
      return;
    }
    expiry.beforeWrite(shard);
    log.append(shard, piece);
  }

  /**
   * Closes a shard's open epoch, and says whether the next has writes already.
   *
   * @param unfinished how many epochs this node has yet to finish, with this one
   */
  boolean closeEpoch(ShardId shard, long unfinished) {
    expiry.beforeClose(shard, unfinished);
    log.closeEpoch(shard);
    List<byte[]> waited = held.remove(shard);
    if (waited != null) {
      waited.forEach(piece -> append(shard, piece));
    }
    return waited != null;
  }
}
