package dev.dunlin.engine.replica.epoch;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.engine.replica.shadow.Spares;
import dev.dunlin.log.InputLog;
import dev.dunlin.overlay.Ring;
import java.util.HashMap;
import java.util.Map;

/**
 * Begins a routing term: tells all owners what this node's shards have, once their logs are open.
 * The reports of all shards together give the {@link ResumePoint}.
 */
final class Handshake {
  /** The reports travel on the trees, as this epoch of a route of their own. */
  private static final long EPOCH = 1;

  private final Ring ring;
  private final LocalShards localShards;
  private final Spares spares;
  private final InputLog log;
  private final ShardWorker.ExchangeSender exchangeSender;
  private final Map<ShardId, Long> surveyedCuts = new HashMap<>();
  private final Map<ShardId, Long> lastCuts = new HashMap<>();
  private final Map<ShardId, Long> openEpochs = new HashMap<>();

  Handshake(
      Ring ring,
      LocalShards localShards,
      Spares spares,
      InputLog log,
      ShardWorker.ExchangeSender exchangeSender) {
    this.ring = ring;
    this.localShards = localShards;
    this.spares = spares;
    this.log = log;
    this.exchangeSender = exchangeSender;
  }

  /** The shard's holders know of no safe cut past this one, and have no delta past the last. */
  void surveyed(ShardId shard, long safeCut, long lastCut) {
    lastCuts.merge(shard, lastCut, Math::max);
    surveyedCuts.merge(shard, safeCut, Math::max);
  }

  /** The epoch that was open in a shard's log when it reported. */
  long openEpoch(ShardId shard) {
    return requireNonNull(openEpochs.get(shard));
  }

  /** Whether its logs are open, and the holders have said which checkpoints they have. */
  boolean isReady() {
    return log.isOpen()
        && (!ring.roster().isActive() || surveyedCuts.size() >= localShards.owned().size());
  }

  /** The highest cut that this node has evidence was safe. Call once it {@link #isReady}. */
  long safeCutOf(LocalShard localShard) {
    ShardId id = localShard.id();
    return Math.max(
        Math.max(localShards.catalogHistory().safeCut(), localShard.loadTarget()),
        Math.max(surveyedCuts.getOrDefault(id, 0L), log.trimmedThrough(id)));
  }

  /** Reports, unless it has, or some shard is not ready to. */
  void advance() {
    if (!openEpochs.isEmpty() || !isReady()) {
      return;
    }
    CatalogHistory catalogHistory = localShards.catalogHistory();
    for (LocalShard localShard : localShards.owned()) {
      ShardId id = localShard.id();
      openEpochs.put(id, log.openEpoch(id));

      // A delta of epochs that some log has yet to close is from before a restore, and would take
      // the place of new inputs. A new history drops it.
      long lastCut = ring.roster().histories().isPending() ? 0 : lastCuts.getOrDefault(id, 0L);
      exchangeSender.send(
          id,
          Routes.HANDSHAKE,
          EPOCH,
          ResumePoint.report(
              ring.indexOf(ring.shard(id).first()),
              safeCutOf(localShard),
              localShard.finished(),
              catalogHistory.current(),
              openEpoch(id),
              lastCut,
              log.lastInputEpoch(id),
              spares.heardThrough(id)));
    }
  }
}
