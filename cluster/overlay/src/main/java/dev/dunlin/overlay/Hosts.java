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
 * <p>Guests come and go within a routing term, and all relays must send a guest's rows the same
 * way. So its host follows from its number and the shards' owners alone.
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
        byGuest.put(member.id(), ownerOfHome(member.id(), shards));
      }
    }
    return new Hosts(byGuest);
  }

  /** The host that a node has whenever it is a guest. */
  static NodeId ownerOfHome(NodeId node, List<Shard> shards) {
    return shards.get(Math.floorMod(node.number(), shards.size())).owner();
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
