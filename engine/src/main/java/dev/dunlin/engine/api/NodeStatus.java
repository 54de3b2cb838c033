package dev.dunlin.engine.api;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;

/**
 * What a node knows of itself.
 *
 * @param ready whether it has recovered, and takes writes
 * @param version the newest position that all its shards have finished
 */
public record NodeStatus(NodeId node, Roster roster, boolean ready, long version) {
  /** Clients leave a node that is about to lose its shards while it can still answer them. */
  public boolean wantsClients() {
    return ready && roster.member(node).filter(Member::isLeaving).isEmpty();
  }
}
