package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * What has been learned under one roster, from which the next is made.
 *
 * @param started processes that ask to take part: of a member that is down or has restarted, or of
 *     a new node
 * @param down members that are up in the roster, and have failed
 * @param stop members whose process has been told to end
 * @param remove members that an operator gives up, each with whether that is by force
 * @param slow for members that ask for a change of that mark, whether they are {@link Member#slow}
 * @param spent the same for {@link Member#spent}
 * @param complete keepers that report holding all that they should of a shard. From its owner, that
 *     also says that its term has opened
 * @param warm successors that report having a shard's state in memory, spares that have it while
 *     the standby does not, and owners that have that of its halves
 * @param commonEpoch for a pending history, the last epoch that every recovered log has closed
 * @param renew whether a message may have been lost, which takes a new roster even if nothing else
 *     changes
 */
public record Facts(
    List<Started> started,
    Set<NodeId> down,
    Set<NodeId> drain,
    Set<NodeId> stop,
    Map<NodeId, Boolean> remove,
    Map<NodeId, Boolean> slow,
    Map<NodeId, Boolean> spent,
    Set<Replica> complete,
    Set<Replica> warm,
    OptionalLong commonEpoch,
    boolean renew) {
  /** Nothing has happened, but a roster is wanted all the same. */
  public static final Facts RENEWAL =
      new Facts(
          List.of(),
          Set.of(),
          Set.of(),
          Set.of(),
          Map.of(),
          Map.of(),
          Map.of(),
          Set.of(),
          Set.of(),
          OptionalLong.empty(),
          true);

  /** A running process of a node. */
  public record Started(String address, String machine, String zone, long process) {}

  /** One node's copy of one shard. */
  public record Replica(ShardId shard, NodeId node) {}
}
