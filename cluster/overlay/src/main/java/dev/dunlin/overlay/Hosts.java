package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Where there are {@linkplain LargeLayout#nodesPerShard fewer shards than nodes}, a member that
 * owns none is a <em>guest</em> of one owner, its <em>host</em>. The host connects the guest's
 * gateway to the {@link Grid}. All rosters of a routing term give the same hosts.
 *
 * @param byGuest not to be changed
 */
public record Hosts(SortedMap<NodeId, NodeId> byGuest) {
  /** A guest's host is the owner of a shard that it follows, since the two have a link already. */
  public static Hosts of(Roster roster) {
    SortedMap<NodeId, NodeId> byGuest = new TreeMap<>();
    if (!roster.hasGuests()) {
      return new Hosts(byGuest);
    }
    List<Shard> shards = roster.shards();
    Set<NodeId> owners = shards.stream().map(Shard::owner).collect(Collectors.toSet());
    Map<NodeId, Shard> followed = new HashMap<>();
    shards.forEach(shard -> shard.group().forEach(node -> followed.putIfAbsent(node, shard)));
    for (Member member : roster.members()) {
      if (mayBeGuest(member) && !owners.contains(member.id())) {
        Shard any = shards.get(member.id().number() % shards.size());
        byGuest.put(member.id(), followed.getOrDefault(member.id(), any).owner());
      }
    }
    return new Hosts(byGuest);
  }

  /** Every epoch waits for every guest, so a node that is slow or about to go is none. */
  static boolean mayBeGuest(Member member) {
    return member.isTaker() && !member.slow();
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
