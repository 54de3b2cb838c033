package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Where there are {@linkplain LargeLayout#nodesPerShard fewer shards than nodes}, a member that
 * owns none is a <em>guest</em> of one owner, its <em>host</em>. The host connects the guest's
 * gateway to the {@link Grid}.
 *
 * <p>The host is the owner of the guest's {@linkplain Roster#homeOf home} shard.
 *
 * @param byGuest not to be changed
 */
public record Hosts(SortedMap<NodeId, NodeId> byGuest) {
  public static Hosts of(Roster roster) {
    SortedMap<NodeId, NodeId> byGuest = new TreeMap<>();
    if (!roster.hasGuests()) {
      return new Hosts(byGuest);
    }
    List<Shard> shards = roster.shards();
    Set<NodeId> owners = shards.stream().map(Shard::owner).collect(Collectors.toSet());
    for (Member member : roster.members()) {
      if (member.isTaker() && !owners.contains(member.id())) {
        byGuest.put(member.id(), roster.homeOf(member.id()).owner());
      }
    }
    return new Hosts(byGuest);
  }

  public boolean isGuest(NodeId node) {
    return byGuest.containsKey(node);
  }

  /** The node itself, unless it is a guest. */
  public NodeId hostOf(NodeId node) {
    return byGuest.getOrDefault(node, node);
  }

  public List<NodeId> guestsOf(NodeId host) {
    return byGuest.keySet().stream().filter(guest -> hostOf(guest).equals(host)).toList();
  }
}
