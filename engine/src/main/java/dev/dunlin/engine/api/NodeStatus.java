package dev.dunlin.engine.api;

import dev.dunlin.core.NodeId;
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
 */
public record NodeStatus(
    NodeId node, Roster roster, boolean ready, long version, List<Member> silent) {
  public NodeStatus(NodeId node, Roster roster, boolean ready, long version) {
    this(node, roster, ready, version, List.of());
  }

  /** The holders without which a shard cannot go on. */
  public List<Member> awaitedBy(Shard shard) {
    return silent.isEmpty()
        ? roster.awaitedBy(shard)
        : silent.stream().filter(member -> shard.holders().contains(member.id())).toList();
  }

  /** Clients leave a node that is about to lose its shards while it can still answer them. */
  public boolean wantsClients() {
    return ready
        && roster.member(node).filter(member -> member.isLeaving() || member.slow()).isEmpty();
  }
}
