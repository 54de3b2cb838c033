package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.log.Entry;
import dev.dunlin.log.InputLog;
import dev.dunlin.overlay.Shard;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides who should lead the logs of the shards that a node runs, in one routing term.
 *
 * <pre>
 * the owner leads   as usual
 * a spare leads     the owner's close was overdue ({@link StandIn}). The spare only closes epochs,
 *                   and requests wait for the owner
 * the owner again   it has caught up ({@link TakeBack}), or a roster has named another
 * </pre>
 */
public final class Takeovers {
  private final InputLog log;
  private final NodeId self;
  private final LocalShards localShards;
  private final StandIn standIn;
  private final Map<ShardId, TakeBack> takeBacks = new HashMap<>();

  /** The last epoch that some other shard is known to have closed. */
  private long closedElsewhere;

  /** The same of a spare's own shard. */
  private long closedHere;

  public Takeovers(InputLog log, NodeId self, LocalShards localShards, int shardCount) {
    this.log = log;
    this.self = self;
    this.localShards = localShards;
    standIn = new StandIn(log, self, shardCount);
  }

  /** Whether this node owns a shard whose spares keep having to close the epochs for it. */
  boolean isOftenDeposed() {
    return takeBacks.values().stream().anyMatch(TakeBack::isChronic);
  }

  void heardOf(long epoch) {
    closedElsewhere = Math.max(closedElsewhere, epoch);
  }

  void committed(Entry entry) {
    if (entry instanceof Entry.Close) {
      closedHere = entry.epoch();
      standIn.closed(closedHere);
    }
  }

  /** For a spare that could send all its shard's parts. Says when to call again. */
  long advanceAsSpare(Shard shard, boolean isOnlySpare, long nowMillis) {
    long current = localShards.catalogHistory().current();
    return closedElsewhere >= current && closedHere == current - 1
        ? standIn.await(shard, isOnlySpare, current, nowMillis)
        : Long.MAX_VALUE;
  }

  /** Call after any close that is due. Says when to call again. */
  long advanceAsOwner(Pace pace) {
    long current = localShards.catalogHistory().current();
    long dueAtMillis = Long.MAX_VALUE;
    for (LocalShard localShard : localShards.owned()) {
      boolean isKeepingUp = !pace.isBehind(current - localShard.finished());
      TakeBack takeBack =
          takeBacks.computeIfAbsent(localShard.id(), id -> new TakeBack(log, self, id));
      dueAtMillis =
          Math.min(
              dueAtMillis,
              takeBack.advance(current, closedElsewhere, isKeepingUp, pace.nowMillis()));
    }
    return dueAtMillis;
  }
}
