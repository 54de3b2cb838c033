package dev.dunlin.membership;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Places;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.RosterCodec;
import dev.dunlin.overlay.Routing;
import dev.dunlin.overlay.Shard;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * How a roster differs from the one before. Votes carry this, since a whole roster grows with the
 * cluster and goes to every member.
 *
 * @param changed the new roster, with only the members and shards that are new or differ, and with
 *     no places if they are the same, and no homes unless it begins a routing term
 * @param left the members that are no more
 */
record Amendment(Roster changed, List<NodeId> left) {
  static Amendment between(Roster before, Roster after) {
    Set<NodeId> staying = after.members().stream().map(Member::id).collect(Collectors.toSet());
    Amendment amendment =
        new Amendment(
            with(
                after,
                fresh(before.members(), after.members()),
                fresh(before.shards(), after.shards()),
                after.places().equals(before.places()) ? Places.NONE : after.places(),
                after.routing() == before.routing()
                    ? after.routingTerms().withHomes(Collections.emptySortedMap())
                    : after.routingTerms()),
            before.members().stream().map(Member::id).filter(id -> !staying.contains(id)).toList());
    check(
        after.number() == before.number() + 1 && amendment.applyTo(before).equals(after),
        "roster %d does not follow from roster %d",
        after.number(),
        before.number());
    return amendment;
  }

  Roster applyTo(Roster before) {
    Map<NodeId, Member> members = new TreeMap<>();
    Map<Long, Shard> shards = new TreeMap<>();
    for (Roster source : List.of(before, changed)) {
      source.members().forEach(member -> members.put(member.id(), member));
      source.shards().forEach(shard -> shards.put(shard.first(), shard));
    }
    left.forEach(members::remove);
    return with(
        changed,
        List.copyOf(members.values()),
        List.copyOf(shards.values()),
        (changed.places().equals(Places.NONE) ? before : changed).places(),
        changed.routing() == before.routing()
            ? changed.routingTerms().withHomes(before.routingTerms().homes())
            : changed.routingTerms());
  }

  boolean addsVoters(Roster before) {
    return changed.nextNodeNumber() > before.nextNodeNumber()
        || before.resting().stream()
            .anyMatch(node -> !changed.resting().contains(node) && !left.contains(node));
  }

  boolean dropsVoters(Roster before) {
    return !left.isEmpty() || !before.resting().containsAll(changed.resting());
  }

  void write(WireWriter out) {
    RosterCodec.write(changed, out);
    out.writeInts(left.stream().map(NodeId::number).toList());
  }

  static Amendment read(WireReader in) {
    return new Amendment(RosterCodec.read(in), in.readInts().stream().map(NodeId::new).toList());
  }

  static Roster with(
      Roster roster, List<Member> members, List<Shard> shards, Places places, Routing routing) {
    return new Roster(
        roster.cluster(),
        roster.number(),
        members,
        shards,
        roster.gridWidth(),
        roster.standby(),
        roster.nextNodeNumber(),
        places,
        roster.shardsPerNode(),
        roster.histories(),
        routing,
        roster.descent(),
        roster.resting(),
        roster.large(),
        roster.levels());
  }

  private static <T> List<T> fresh(List<T> before, List<T> after) {
    Set<T> old = new HashSet<>(before);
    return after.stream().filter(item -> !old.contains(item)).toList();
  }
}
