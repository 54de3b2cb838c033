package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
 * @param formerOwners for each node that has given a shard up in this term, the last roster by
 *     which it did. It may have skipped that, and must not go on as if nobody else had owned the
 *     shard. Not to be changed
 */
public record Routing(
    long term, long requests, SortedMap<NodeId, Integer> homes, Map<NodeId, Long> formerOwners) {
  /** A term in which no node has a home of its own. */
  public static Routing of(long term) {
    return new Routing(term, term, Collections.emptySortedMap(), Collections.emptySortedMap());
  }

  /**
   * The term that a roster begins. A node is at home with the shard that it runs, if any. Unless a
   * shard has split, spares go on with theirs, and the home of an absent node waits for it.
   */
  static Routing begunBy(Roster before, Roster roster) {
    if (!roster.hasGuests()) {
      return of(roster.number());
    }
    SortedMap<NodeId, Integer> homes = new TreeMap<>();
    List<Shard> shards = roster.shards();
    Routing last = before.shards().size() == shards.size() ? before.routingTerms() : of(0);
    Runners runners = Runners.of(roster.with(shards, last));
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
    for (Member member : roster.members()) {
      Optional.ofNullable(last.homes.get(member.id()))
          .ifPresent(index -> homes.putIfAbsent(member.id(), index));
    }
    return of(roster.number()).withHomes(homes);
  }

  Routing withRequests(long roster, List<NodeId> replaced) {
    Map<NodeId, Long> formers = new TreeMap<>(formerOwners);
    replaced.forEach(node -> formers.put(node, roster));
    return new Routing(term, roster, homes, formers);
  }

  /** Whether a node has given a shard up in a roster of this term that came after some other. */
  public boolean hasReplacedSince(NodeId node, long roster) {
    return formerOwners.getOrDefault(node, 0L) > roster;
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
