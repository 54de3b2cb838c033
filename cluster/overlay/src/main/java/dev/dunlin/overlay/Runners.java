package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Who runs each shard beside its owner. Such a <em>spare</em> is a replica that owns nothing and is
 * a {@linkplain Hosts guest} that is not slow. It runs one shard, since its heap and cores are
 * sized for owning one. Immutable.
 */
public final class Runners {
  private final Map<NodeId, Shard> shardsBySpare = new TreeMap<>();
  private final Map<NodeId, List<NodeId>> sparesByOwner = new HashMap<>();

  private Runners(Roster roster) {
    Hosts hosts = Hosts.of(roster);
    for (Shard shard : roster.shards()) {
      for (NodeId node : shard.group()) {
        if (hosts.isGuest(node) && !roster.isSlow(node)) {
          shardsBySpare.merge(
              node,
              shard,
              (one, other) -> byNeedOf(node, roster).compare(other, one) > 0 ? other : one);
        }
      }
    }
    shardsBySpare.forEach((spare, shard) ->
        sparesByOwner.computeIfAbsent(shard.owner(), _ -> new ArrayList<>()).add(spare));
    sparesByOwner
        .values()
        .forEach(spares ->
            spares.sort(
                Comparator.comparingInt(
                    spare -> shardOf(spare).orElseThrow().group().indexOf(spare))));
  }

  public static Runners of(Roster roster) {
    return new Runners(roster);
  }

  /** The shard that a node runs as a spare. */
  public Optional<Shard> shardOf(NodeId spare) {
    return Optional.ofNullable(shardsBySpare.get(spare));
  }

  /** Those of all shards that a node owns. Not to be changed. */
  public List<NodeId> sparesOf(NodeId owner) {
    return sparesByOwner.getOrDefault(owner, List.of());
  }

  public List<NodeId> sparesOf(Shard shard) {
    return sparesOf(shard.owner()).stream()
        .filter(spare -> shardOf(spare).orElseThrow().id().equals(shard.id()))
        .toList();
  }

  /** Of several shards, a node runs the one that it is likeliest to own next. */
  private static Comparator<Shard> byNeedOf(NodeId node, Roster roster) {
    return Comparator.<Shard, Boolean>comparing(
            shard -> shard.successor().equals(Optional.of(node)))
        .thenComparing(shard -> shard.complete().contains(node))
        .thenComparing(
            shard -> !roster.routingTerms().homes().isEmpty() && shard.equals(roster.homeOf(node)))
        .thenComparing(shard -> shard.standby().equals(Optional.of(node)));
  }
}
