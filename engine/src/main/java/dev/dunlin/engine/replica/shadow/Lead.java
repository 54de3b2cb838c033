package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.protocol.Routes;

/**
 * What an owner tells its spares: how the routing term began, how far it has got, and what its
 * barriers say that only it can know.
 *
 * @param finished the last epoch that the owner has finished, or 0 while it replays
 * @param diskBytesMax what the disks let one of its passes hold. A spare must flood no later
 * @param storedCut the last cut that the shard has on three nodes
 * @param shortages the bits of all that it, or a node for which it speaks, is short of
 */
public record Lead(
    ShardId shard,
    long routing,
    Start start,
    long finished,
    long diskBytesMax,
    long storedCut,
    long shortages)
    implements ReplicaMessage {
  /**
   * How a routing term began.
   *
   * @param resentAfter in this term, rounds up to this epoch lack the shard's rows
   * @param noneNeedThrough no round for the shards up to this epoch is done again
   * @param firstLive the first epoch that no shard had closed
   * @param firstFed the first epoch whose changes go to subscribers' nodes
   */
  public record Start(long resentAfter, long noneNeedThrough, long firstLive, long firstFed) {
    /** Whether the owners send in a round. Any other would never end. */
    public boolean hasRound(int route, long epoch) {
      return epoch >= firstLive
          || (Routes.isForShards(route) && epoch > noneNeedThrough)
          || (Routes.isFeed(route) && epoch >= firstFed);
    }
  }

  public long resentAfter() {
    return start.resentAfter();
  }

  public long firstLive() {
    return start.firstLive();
  }

  /**
   * Whether this term has had every round that a copy of the shard needs, to go on from a
   * checkpoint.
   *
   * @param current the first epoch whose barrier the copy's node lacks
   */
  public boolean hasAllRoundsAfter(long cut, long current) {
    return cut >= Math.max(1, resentAfter()) && Math.max(cut + 1, current) >= firstLive();
  }
}
