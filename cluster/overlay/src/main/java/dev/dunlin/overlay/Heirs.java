package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Says which replica is to take each of a node's shards if that node fails. It follows from the
 * roster alone, so that replica knows it in advance and can keep the shard's caches warm.
 *
 * <p>The busiest heir decides how long a failover takes, so the shards are spread as evenly as
 * their groups allow. Replicas that are still copying count too, or the choice would change again
 * as each copy ends.
 */
public final class Heirs {
  private final Roster roster;
  private final Set<NodeId> owners;
  private final List<Shard> shards;
  private final Map<ShardId, NodeId> chosen = new TreeMap<>();

  private Heirs(Roster roster, NodeId owner) {
    this.roster = roster;
    owners = roster.shards().stream().map(Shard::owner).collect(Collectors.toSet());
    shards = roster.shards().stream().filter(shard -> shard.owner().equals(owner)).toList();
  }

  /** The heirs of a node's shards. A shard has none if no replica is fit for it. */
  public static Map<ShardId, NodeId> of(Roster roster, NodeId owner) {
    Heirs heirs = new Heirs(roster, owner);
    int gainMax = 1;
    for (Shard shard : heirs.shards) {
      while (!heirs.candidates(shard).isEmpty() && !heirs.place(shard, gainMax, new HashSet<>())) {
        gainMax++;
      }
    }
    return heirs.chosen;
  }

  /** Gives a shard to a replica, if need be by passing one of that node's on to another. */
  private boolean place(Shard shard, int gainMax, Set<NodeId> tried) {
    List<NodeId> nodes = candidates(shard).stream().filter(node -> !tried.contains(node)).toList();
    tried.addAll(nodes);
    Optional<NodeId> heir =
        nodes.stream()
            .filter(node -> gainedBy(node).size() < gainMax)
            .findFirst()
            .or(() -> nodes.stream().filter(node -> passOn(node, gainMax, tried)).findFirst());
    heir.ifPresent(node -> chosen.put(shard.id(), node));
    return heir.isPresent();
  }

  private boolean passOn(NodeId from, int gainMax, Set<NodeId> tried) {
    return gainedBy(from).stream().anyMatch(shard -> place(shard, gainMax, tried));
  }

  private List<Shard> gainedBy(NodeId node) {
    return shards.stream().filter(shard -> node.equals(chosen.get(shard.id()))).toList();
  }

  private List<NodeId> candidates(Shard shard) {
    return shard
        .successor()
        .map(List::of)
        .orElseGet(() -> shard.group().stream().skip(1).filter(this::isFit).toList());
  }

  /** A node that owns nothing hears of no cuts, and its code may not be compiled yet. */
  private boolean isFit(NodeId node) {
    return owners.contains(node)
        && roster.member(node).filter(member -> member.isTaker() && !member.slow()).isPresent();
  }
}
