package dev.dunlin.serve.direct;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Holdings;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import java.util.List;
import java.util.Optional;

/** Checks an operator's request that a member leave, and passes it on to the cluster. */
final class Departures {
  private Departures() {}

  static void drain(Database database, NodeId node) {
    Roster roster = database.status().roster();
    long staying =
        roster.members().stream()
            .filter(other -> other.isUp() && !other.draining() && !other.id().equals(node))
            .count();
    if (member(roster, node).filter(member -> !member.draining()).isPresent()
        && staying < Founding.GROUP_SIZE) {
      throw refusal(
          "without node %d, only %d live nodes would remain, and an input is saved on %d: add a node first"
              .formatted(node.number(), staying, Founding.GROUP_SIZE));
    }
    long others =
        roster.voters().stream()
            .filter(other -> !other.draining() && !other.id().equals(node))
            .count();
    if (member(roster, node).filter(member -> !member.draining()).isPresent()
        && 2 * staying <= others) {
      throw refusal(
          "without node %d, only %d of %d members would be up, which is no majority: start or remove those that are down first"
              .formatted(node.number(), staying, others));
    }
    database.drain(node);
  }

  static void remove(Database database, NodeId node, boolean force) {
    Roster roster = database.status().roster();
    Optional<Member> member = member(roster, node);
    if (member.isEmpty()) {
      return;
    }
    // With no roster since a cold start, the last one still shows the node as it was before.
    boolean isSilent = database.status().silent().contains(member.get());
    if (member.get().isUp() && !isSilent && !database.status().isInTouch()) {
      throw new SqlException(
          SqlState.UNAVAILABLE,
          "no majority of the members has answered, so it is not known whether node %d is down"
              .formatted(node.number()));
    }
    if (member.get().isUp() && !isSilent) {
      throw refusal(
          "node %d is up: drain it, or stop it first. If it is dead, it is marked down only once a majority of the members is up"
              .formatted(node.number()));
    }
    if (roster.shards().stream().anyMatch(shard -> shard.group().equals(List.of(node)))) {
      throw refusal(
          "node %d is the last replica of a shard, and the cluster cannot go on without it"
              .formatted(node.number()));
    }
    // The last roster says nothing of what a silent member holds: it may know of a later one.
    if (!force && (isSilent || requireNonNull(Holdings.of(roster).get(node)).unsecured() > 0)) {
      throw refusal(
          "the cluster waits for node %d, so removing it could give up saved inputs: any that the other replicas lack, as they would if their folders were emptied, damaged or restored from a copy. Start it again if you can, or else use --force"
              .formatted(node.number()));
    }
    database.remove(node, force);
  }

  /** Empty if it has left already, so that a request may be repeated. */
  private static Optional<Member> member(Roster roster, NodeId node) {
    if (node.number() < 0 || node.number() >= roster.nextNodeNumber()) {
      throw refusal("node %d is not a member".formatted(node.number()));
    }
    return roster.member(node);
  }

  private static SqlException refusal(String why) {
    return new SqlException(SqlState.INVALID_PARAMETER, why);
  }
}
