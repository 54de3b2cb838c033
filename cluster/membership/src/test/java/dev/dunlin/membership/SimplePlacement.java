package dev.dunlin.membership;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Facts;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Applies facts to the members and to `complete`, and never moves a shard. */
final class SimplePlacement {
  private SimplePlacement() {}

  static Optional<Roster> next(Roster roster, Facts facts) {
    Map<NodeId, Member> members = new TreeMap<>();
    for (Member member : roster.members()) {
      NodeId id = member.id();
      if ((member.isUp() || !facts.remove().containsKey(id)) && !member.draining()) {
        long process = facts.down().contains(id) ? Member.DOWN : member.process();
        members.put(
            id,
            new Member(
                id,
                member.address(),
                member.machine(),
                member.zone(),
                process,
                facts.drain().contains(id),
                false,
                false,
                false,
                member.lastProcess()));
      }
    }
    int nextNumber = roster.nextNodeNumber();
    for (Facts.Started started : facts.started()) {
      Optional<Member> known = roster.memberAt(started.address());
      NodeId id = known.isPresent() ? known.get().id() : new NodeId(nextNumber++);
      if (known.isEmpty() || members.containsKey(id)) {
        members.put(
            id,
            new Member(
                id,
                started.address(),
                started.machine(),
                started.zone(),
                started.process(),
                false,
                false));
      }
    }
    List<NodeId> ids = List.copyOf(members.keySet());
    boolean active = members.values().stream().filter(Member::isUp).count() >= Founding.GROUP_SIZE;
    List<Shard> shards = new ArrayList<>();
    for (Shard shard : roster.shards()) {
      List<NodeId> group =
          ids.containsAll(shard.group()) ? shard.group() : ids.stream().limit(3).toList();
      List<NodeId> complete =
          group.stream()
              .filter(node ->
                  shard.complete().contains(node)
                      || facts.complete().contains(new Facts.Replica(shard.id(), node)))
              .toList();
      shards.add(
          new Shard(
              shard.id(),
              shard.first(),
              shard.last(),
              group,
              complete,
              List.of(),
              Optional.empty(),
              active,
              false,
              shard.term(),
              shard.witnesses()));
    }
    List<Member> listed = List.copyOf(members.values());
    if (listed.equals(roster.members()) && shards.equals(roster.shards()) && !facts.renew()) {
      return Optional.empty();
    }
    return Optional.of(
        new Roster(
            roster.cluster(),
            roster.number() + 1,
            listed,
            shards,
            roster.gridWidth(),
            roster.standby(),
            nextNumber));
  }
}
