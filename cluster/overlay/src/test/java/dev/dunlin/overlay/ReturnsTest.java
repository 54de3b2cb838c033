package dev.dunlin.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rosters of 800 nodes on 80 machines, of which 40 die and return in any order. */
class ReturnsTest {
  private final Random random = new Random(61);
  private Roster roster =
      Founding.roster(Members.of(800, node -> "m" + node / 10, _ -> ""), 1, 3, 32, false);
  private long processes;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesGoBackToTheirSeatsAndTheNextDeathsBeginNoRoutingTerm(boolean haveStandInsCopiedAll) {
    start(roster.members().stream().map(Member::id).toList());
    settle();
    Roster first = roster;
    for (int round = 0; round < 2; round++) {
      List<NodeId> victims = drawVictims();
      adopt(PlacementTest.next(roster, Set.copyOf(victims), List.of()));
      assertThat(machinesThatCopy()).doesNotHaveDuplicates();
      if (haveStandInsCopiedAll) {
        settle();
      }
      for (int from = 0; from < victims.size(); from += 10) {
        start(victims.subList(from, from + 10));
      }
      settle();
      for (Shard shard : roster.shards()) {
        assertThat(shard.group()).allMatch(node -> roster.homeOf(node).equals(shard));
      }
    }
    assertThat(roster.routing()).isEqualTo(first.routing());
  }

  @Test
  void marksOfNodesThatOwnNothingKeepNoSlowOwnerWaiting() {
    start(roster.members().stream().map(Member::id).toList());
    settle();
    List<NodeId> owners = roster.shards().stream().map(Shard::owner).toList();
    for (NodeId slow : owners.subList(0, 52)) {
      adopt(Placement.next(roster, PlacementTest.marking(slow, true)).orElseThrow());
      settle();
      assertThat(new Ring(roster).ownedBy(slow)).isEmpty();
    }
    assertThat(roster.members()).filteredOn(Member::slow).hasSize(50);
  }

  /** Each shard is left a replica, and enough keepers of its log. */
  private List<NodeId> drawVictims() {
    List<NodeId> nodes =
        roster.members().stream().map(Member::id).collect(Collectors.toCollection(ArrayList::new));
    Set<NodeId> victims;
    do {
      Collections.shuffle(nodes, random);
      victims = new HashSet<>(nodes.subList(0, 40));
    } while (!canLose(victims));
    return List.copyOf(nodes.subList(0, 40));
  }

  private boolean canLose(Set<NodeId> victims) {
    return roster.shards().stream()
        .allMatch(shard -> shard.canRecoverFrom(node -> !victims.contains(node)));
  }

  /** Only those of nodes that are busy with another shard. */
  private List<String> machinesThatCopy() {
    Ring ring = new Ring(roster);
    return roster.members().stream()
        .filter(member -> ring.keptBy(member.id()).size() > 1)
        .map(Member::machine)
        .toList();
  }

  private void start(List<NodeId> nodes) {
    adopt(
        PlacementTest.next(
            roster,
            Set.of(),
            nodes.stream()
                .map(node -> roster.member(node).orElseThrow())
                .map(member ->
                    new Facts.Started(member.address(), member.machine(), "", ++processes))
                .toList()));
  }

  private void settle() {
    for (int step = 0; step < 60; step++) {
      Optional<Roster> next = Placement.next(roster, PlacementTest.reports(roster));
      if (next.isEmpty()) {
        return;
      }
      adopt(next.get());
    }
    throw new AssertionError("the rosters never end");
  }

  private void adopt(Roster next) {
    roster = Terms.assign(roster, next, List.of());
  }
}
