package dev.dunlin.engine.api;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.List;

/**
 * What a node knows of itself.
 *
 * @param ready whether it has recovered, and takes writes
 * @param version the newest position that all its shards have finished
 * @param silent the members that must answer before a roster can follow this one
 * @param isInTouch whether it hears from a majority. If not, its roster may be out of date
 * @param isShortOfRoom whether the cluster refuses writes for want of disk or memory
 */
public record NodeStatus(
    NodeId node,
    Roster roster,
    boolean ready,
    long version,
    List<Member> silent,
    boolean isInTouch,
    boolean isShortOfRoom) {
  public NodeStatus(NodeId node, Roster roster, boolean ready, long version) {
    this(node, roster, ready, version, List.of(), ready, false);
  }

  public boolean takesWrites() {
    return ready && !isShortOfRoom;
  }

  /** Whether its roster tells how things are now. */
  public boolean knowsRoster() {
    return isInTouch && silent.isEmpty();
  }

  /** Whether a member is known to be up now. */
  public boolean isUp(Member member) {
    if (isInTouch && !silent.isEmpty()) {
      // The roster is from before the restarts, and all other voters have answered since.
      return !silent.contains(member) && !roster.resting().contains(member.id());
    }
    return member.isUp() && (isInTouch || member.id().equals(node));
  }

  /** Whether a shard is known to run. It does not while this node's own shards wait. */
  public boolean isActive(Shard shard) {
    return shard.active() && knowsRoster() && (ready || !roster.isServing(node));
  }

  /**
   * How many of a shard's replicas are known to be complete now. Operators wait for three before
   * they stop another node, so it stays below that while a witness has yet to catch up.
   */
  public int completeCount(Shard shard) {
    boolean awaitsWitness =
        shard.witnesses().isWide()
            && !shard.witnesses().nodes().stream().allMatch(shard::isVeteran);
    return knowsRoster()
        ? Math.min(shard.complete().size(), Founding.GROUP_SIZE - (awaitsWitness ? 1 : 0))
        : 0;
  }

  /** The holders without which a shard cannot go on. */
  public List<Member> awaitedBy(Shard shard) {
    return silent.isEmpty()
        ? roster.awaitedBy(shard)
        : silent.stream().filter(member -> shard.isLogHeldBy(member.id())).toList();
  }

  /**
   * Clients leave a node that is about to lose its shards while it can still answer them. But a
   * slow node that can be a guest keeps them.
   */
  public boolean wantsClients() {
    return ready
        && roster.member(node).filter(Member::isLeaving).isEmpty()
        && (roster.hasGuests() || !roster.isSlow(node));
  }
}
