package dev.dunlin.overlay;

import dev.dunlin.core.Lists;
import dev.dunlin.core.NodeId;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The terms of what the shards' runners and gateways send each other. See {@link Terms}.
 *
 * @param term the roster since which the shards have had the same places in the {@link Grid}
 * @param requests the roster since which they have had the same owners, and no owner has lost a
 *     message of another
 * @param homes where there are guests, the ring index of the shard that each replica kept when the
 *     term began. Not to be changed
 * @param formerOwners those that have given a shard up in this term
 */
public record Routing(
    long term, long requests, SortedMap<NodeId, Integer> homes, List<NodeId> formerOwners) {
  /** A term in which no node has a home of its own. */
  public static Routing of(long term) {
    return new Routing(term, term, Collections.emptySortedMap(), List.of());
  }

  /** The term that a roster begins. A node is at home with the shard that it runs, if any. */
  static Routing begunBy(Roster roster) {
    if (!roster.hasGuests()) {
      return of(roster.number());
    }
    SortedMap<NodeId, Integer> homes = new TreeMap<>();
    List<Shard> shards = roster.shards();
    Runners runners = Runners.of(roster.with(shards, of(roster.number())));
    for (int index = 0; index < shards.size(); index++) {
      homes.putIfAbsent(shards.get(index).owner(), index);
    }
    for (int index = 0; index < shards.size(); index++) {
      Shard shard = shards.get(index);
      for (NodeId replica : shard.group()) {
        if (runners.shardOf(replica).map(shard::equals).orElse(true)) {
          homes.putIfAbsent(replica, index);
        }
      }
    }
    return new Routing(roster.number(), roster.number(), homes, List.of());
  }

  Routing withRequests(long roster, List<NodeId> replaced) {
    return new Routing(term, roster, homes, Lists.concat(formerOwners, replaced));
  }

  public Routing withHomes(SortedMap<NodeId, Integer> others) {
    return new Routing(term, requests, others, formerOwners);
  }

  /**
   * The shard at whose place a node's rows arrive. Every relay must send them the same way under
   * any roster of the term, so nothing in the term changes this.
   */
  Shard homeOf(NodeId node, List<Shard> shards) {
    return shards.get(Math.floorMod(homes.getOrDefault(node, node.number()), shards.size()));
  }
}
