package dev.dunlin.log;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Facts;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Placement;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.overlay.Terms;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The product's own rosters, for a cluster with wide logs. Now and then the wanted quorum changes,
 * so that logs also narrow and widen.
 */
final class PlacedRosters implements RosterSource {
  private static final List<Integer> QUORUMS = List.of(3, 4, 4, 5);

  private final TestGroup group;
  private Roster last;
  private int quorum = Placement.LOG_QUORUM;

  PlacedRosters(TestGroup group) {
    this.group = group;
    List<Member> founders =
        group.nodes.stream()
            .map(node -> new Member(node.id, addressOf(node), node.machine, node.zone))
            .toList();
    last = Founding.roster(founders, 1, 3, 32, false);
  }

  @Override
  public Roster last() {
    return last;
  }

  @Override
  public Roster next(Set<NodeId> down, double moveChance) {
    if (group.random.nextDouble() < moveChance / 8) {
      quorum = QUORUMS.get(group.random.nextInt(QUORUMS.size()));
    }
    List<Facts.Started> started = new ArrayList<>();
    Set<Facts.Replica> level = new HashSet<>();
    Set<Facts.Replica> warm = new HashSet<>();
    for (TestGroup.Node node : group.nodes) {
      if (down.contains(node.id)) {
        continue;
      }
      if (last.member(node.id).orElseThrow().process() != node.process) {
        started.add(new Facts.Started(addressOf(node), node.machine, node.zone, node.process));
      } else if (last.equals(node.roster)) {
        for (Shard shard : last.shards()) {
          if (node.log.isLevel(shard.id())) {
            level.add(new Facts.Replica(shard.id(), node.id));
          }
          shard.successor().ifPresent(heir -> warm.add(new Facts.Replica(shard.id(), heir)));
        }
      }
    }
    Facts facts =
        new Facts(
            started,
            down,
            Set.of(),
            Set.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            level,
            warm,
            OptionalLong.empty(),
            true);
    last = Terms.assign(last, Placement.next(last, facts, quorum).orElseThrow(), group.losses);
    group.losses.clear();
    return last;
  }

  private static String addressOf(TestGroup.Node node) {
    return node.id + ":1";
  }
}
