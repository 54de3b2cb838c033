package dev.dunlin.overlay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.NodeId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  private static final int STEPS_MAX = 60;

  private long processes;

  @Test
  void anOwnerThatFailsAndIsRemovedAtOnceLeavesNoShardAsItsOwnSuccessor() {
    Roster before = founded(5, 4, 5, true);
    for (Member member : before.members()) {
      assertThat(remove(before, member.id(), false).shards())
          .noneMatch(shard -> shard.successor().equals(Optional.of(shard.owner())));
    }
  }

  @Test
  void aDownOwnerGivesWayToACompleteReplicaAndANewThirdIsNamed() {
    Roster before = founded(5, 4, 5, false);
    NodeId dead = new NodeId(2);
    Roster after = next(before, Set.of(dead), List.of());
    assertThat(after.isActive()).isTrue();
    for (Shard shard : after.shards()) {
      Shard was = new Ring(before).shard(shard.id());
      assertThat(shard.group()).doesNotContain(dead);
      assertThat(shard.complete()).contains(shard.owner());
      if (was.group().contains(dead)) {
        assertThat(shard.formers()).containsExactly(dead);
      } else {
        assertThat(shard.group()).isEqualTo(was.group());
      }
    }
  }

  @Test
  void aGroupWithNoCompleteReplicaWaitsForAllItsHoldersUntilOneIsRemoved() {
    Roster roster = founded(9, 2, 9, false);
    List<NodeId> group = roster.shards().getFirst().group();
    roster = next(roster, Set.copyOf(group), List.of());
    assertThat(roster.shards().getFirst().group()).isEqualTo(group);
    roster = next(roster, Set.of(), List.of(start(group.get(1).number(), 9)));
    assertThat(roster.shards().getFirst().active())
        .as("one of three is not enough, however long")
        .isFalse();
    roster = next(roster, Set.of(), List.of(start(group.get(2).number(), 9)));
    assertThat(roster.shards().getFirst().active()).as("nor are two").isFalse();
    assertThat(roster.awaited()).extracting(Member::id).containsExactly(group.get(0));

    Roster returned = next(roster, Set.of(), List.of(start(group.get(0).number(), 9)));
    assertThat(returned.shards().getFirst().active()).isTrue();
    assertThat(returned.awaited()).isEmpty();
    assertThat(returned.histories()).isEqualTo(Histories.FIRST);

    Roster without = remove(roster, group.get(0), true);
    assertThat(without.histories().pendingSince()).hasValue(without.number());
    Shard shard = without.shards().getFirst();
    assertThat(shard.active()).isTrue();
    assertThat(shard.group()).contains(group.get(1), group.get(2));
  }

  @Test
  void onlyForceRemovesAHolderOfAShardWithNoCompleteReplica() {
    Roster whole = founded(5, 2, 5, false);
    List<NodeId> group = whole.shards().getFirst().group();
    NodeId former = group.getFirst();
    Roster copying = next(whole, Set.of(former), List.of());
    Roster waiting =
        next(copying, Set.of(), group.stream().skip(1).map(id -> start(id.number(), 5)).toList());
    assertThat(remove(copying, former, false).member(former)).isEmpty();
    assertThat(remove(waiting, former, false).awaited()).map(Member::id).containsExactly(former);
    assertThat(remove(waiting, former, true).histories().isPending()).isTrue();
  }

  @Test
  void aSurvivorThatWasStillCopyingIsSalvagedOnlyByForce() {
    NodeId survivor = new NodeId(2);
    Roster copying = next(founded(3, 2, 3, false), Set.of(), List.of(start(2, 3)));
    assertThatThrownBy(() -> Placement.salvage(copying, false, survivor))
        .hasMessageContaining("no survivor has a complete copy");
    assertThat(Placement.salvage(copying, true, survivor).members()).hasSize(1);
    assertThat(Placement.salvage(settle(copying), false, survivor).members()).hasSize(1);
  }

  @Test
  void replicasGoBackToThreeZonesAfterRestartsAndGrowth() {
    List<Member> founders =
        IntStream.range(0, 3)
            .mapToObj(node -> new Member(new NodeId(node), "host:" + node, "m" + node, "z" + node))
            .toList();
    Roster roster = Founding.roster(founders, 8, 32, false);
    for (int step = 0; step < 27; step++) {
      int node = step % 9;
      if (step >= 9) {
        roster = settle(next(roster, Set.of(new NodeId(node)), List.of()));
      }
      Facts.Started started =
          new Facts.Started("host:" + node, "m" + node, "z" + node % 3, ++processes);
      roster = settle(next(roster, Set.of(), List.of(started)));
      if (step >= 8) {
        Roster whole = roster;
        for (Shard shard : whole.shards()) {
          assertThat(shard.group().stream().map(id -> whole.member(id).orElseThrow().zone()))
              .doesNotHaveDuplicates();
        }
        assertEven(whole);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 8", "3, 5", "3, 3", "4, 8", "5, 4"})
  void ownersEvenOutAsMachinesGetMoreNodes(int machines, int shardsPerNode) {
    Roster roster = founded(machines, shardsPerNode, machines, false);
    for (int node = machines; node < 4 * machines; node++) {
      roster = settle(next(roster, Set.of(), List.of(start(node, machines))));
      Roster grown = roster;
      Ring ring = new Ring(grown);
      IntSummaryStatistics owned =
          grown.members().stream()
              .mapToInt(each -> ring.ownedBy(each.id()).size())
              .summaryStatistics();
      assertThat(owned.getMax() - owned.getMin()).as("%d nodes", node + 1).isLessThanOrEqualTo(1);
      for (Shard shard : grown.shards()) {
        assertThat(shard.group().stream().map(id -> grown.member(id).orElseThrow().machine()))
            .doesNotHaveDuplicates();
      }
    }
  }

  @Test
  void ofDrainsThatRaceOnlyThoseAreTakenThatCanEnd() {
    Roster roster = drained(founded(4, 2, 4, false), Set.of(new NodeId(1), new NodeId(2)));
    assertThat(roster.members()).hasSize(3).noneMatch(Member::draining);
  }

  /** As when their disks have no room. */
  @ParameterizedTest
  @CsvSource({"3, 1", "3, 2", "5, 1", "5, 3"})
  void joinersWhoseCopiesNeverEndAreDrained(int founders, int joiners) {
    List<Integer> numbers = IntStream.range(founders, founders + joiners).boxed().toList();
    Set<NodeId> full = numbers.stream().map(NodeId::new).collect(Collectors.toSet());
    List<Facts.Started> started = numbers.stream().map(node -> start(node, 9)).toList();
    Roster stuck = settle(next(founded(founders, 4, 9, false), Set.of(), started), full);
    assertThat(stuck.shards()).anyMatch(shard -> shard.complete().size() == 2);

    Roster draining = Placement.next(stuck, draining(full)).orElseThrow();
    for (Shard was : stuck.shards()) {
      Shard shard = new Ring(draining).shard(was.id());
      assertThat(shard.complete()).containsAll(was.complete());
      assertThat(shard.holders()).containsAll(was.holders());
    }
    Roster after = settle(draining, full);
    assertThat(after.members()).hasSize(founders);
    assertThat(after.shards()).allMatch(shard -> shard.complete().size() == 3);
  }

  @Test
  void aDrainingReplicaKeepsItsPlaceWhileOneThatStaysIsNotComplete() {
    Roster whole = founded(4, 4, 4, false);
    Shard shard = whole.shards().getFirst();
    List<NodeId> followers = shard.group().subList(1, 3);
    Roster restarted =
        next(whole, Set.of(), followers.stream().map(id -> start(id.number(), 4)).toList());
    Roster after = Placement.next(restarted, draining(Set.of(followers.getLast()))).orElseThrow();
    assertThat(after.shards().getFirst().hasGroupOf(shard)).isTrue();
  }

  @Test
  void threeNodesWaitForTheThirdAndASalvagedOneForTwoNewOnes() {
    Roster roster = next(founded(3, 2, 3, false), Set.of(new NodeId(0)), List.of());
    assertThat(roster.shards()).noneMatch(Shard::active);
    Roster salvaged =
        next(
            Placement.salvage(roster, false, new NodeId(1)),
            Set.of(),
            List.of(start(1, 3), start(7, 9), start(8, 9)));
    assertThat(salvaged.isActive()).isTrue();
    assertThat(salvaged.shards()).allMatch(shard -> shard.owner().equals(new NodeId(1)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void growingToTwentyAndDrainingToFiveEndsEven(boolean standby) {
    Roster roster = founded(3, 32, 20, standby);
    for (int node = 3; node < 20; node++) {
      Roster before = roster;
      roster = settle(next(roster, Set.of(), List.of(start(node, 20))));
      assertEven(roster);
      assertThat(copiesMade(before, roster)).isLessThanOrEqualTo(1.5 * 3 / (node + 1));
    }
    Set<NodeId> leaving = IntStream.range(5, 20).mapToObj(NodeId::new).collect(Collectors.toSet());
    roster = drained(roster, leaving);
    assertThat(roster.members()).hasSize(5);
    assertEven(roster);
  }

  @ParameterizedTest
  @CsvSource({"20,4,false", "20,4,true", "200,4,false", "7,1,false", "50,16,false"})
  void shardsSplitUntilLoadsAreEvenAndStaySoAfterDraining(
      int nodes, int shardsPerNode, boolean standby) {
    Roster roster = founded(3, shardsPerNode, nodes, standby);
    roster =
        settle(
            next(
                roster,
                Set.of(),
                IntStream.range(3, nodes).mapToObj(node -> start(node, nodes)).toList()));
    if (nodes > LargeLayout.SMALL_CLUSTER_MEMBERS_MAX) {
      // As many as these nodes of four cores would have been founded with.
      assertThat(roster.shards()).hasSize(nodes);
    } else {
      assertThat((double) roster.shards().size() / nodes)
          .isBetween(0.75 * shardsPerNode, Math.max(1.5 * shardsPerNode, 8));
    }
    assertNoneOverloaded(roster);

    Set<NodeId> leaving =
        IntStream.range(5, nodes).mapToObj(NodeId::new).collect(Collectors.toSet());
    roster = drained(roster, leaving);
    assertThat(roster.members()).hasSize(5);
    assertNoneOverloaded(roster);
  }

  @Test
  void noSizeOnTheWayToSixtyNodesLeavesOneOverloaded() {
    Roster roster = founded(3, 3, 60, false);
    for (int node = 3; node < 60; node++) {
      roster = settle(next(roster, Set.of(), List.of(start(node, 60))));
      // With just over three shards each, a few nodes own a fourth. That is not worth a doubling.
      boolean fewOwnFour = Set.of(23, 46, 47).contains(roster.members().size());
      assertNoneOverloaded(roster, fewOwnFour ? 4 / 3.0 : 1.25);
      assertThat(roster.shards()).hasSizeLessThan(2 * 3 * (node + 1));
    }
  }

  @Test
  void newNodesRelieveTheOldOnesWithoutWaitingForSplits() {
    Roster roster =
        next(
            founded(3, 4, 20, false),
            Set.of(),
            IntStream.range(3, 20).mapToObj(node -> start(node, 20)).toList());
    Ring ring = new Ring(Placement.next(roster, reports(roster)).orElseThrow());
    assertThat(List.of(0, 1, 2))
        .allMatch(
            old -> ring.ownedBy(new NodeId(old)).stream().mapToDouble(Shard::share).sum() < 0.09);
  }

  @ParameterizedTest
  @CsvSource({"8, 1", "100, 1", "20, 2", "100, 3"})
  void noDrainSplitsAnything(int nodes, int shardsPerNode) {
    Roster roster = founded(nodes, shardsPerNode, nodes, false);
    for (int node = 0; node < 5; node++) {
      roster = drained(roster, Set.of(new NodeId(node)));
      assertThat(roster.shards()).hasSize(nodes * shardsPerNode);
    }
  }

  @ParameterizedTest
  @CsvSource({"8, 1", "100, 1", "100, 3"})
  void nodesThatJoinAndLeaveAllDayAddNoMoreShardsThanTheyNeed(int nodes, int shardsPerNode) {
    Roster roster = founded(nodes, shardsPerNode, nodes, false);
    for (int turn = 0; turn < 6; turn++) {
      List<Facts.Started> joiners =
          List.of(start(nodes + 2 * turn, 1000), start(nodes + 2 * turn + 1, 1000));
      roster = settle(next(roster, Set.of(), joiners));
      Ring ring = new Ring(roster);
      assertThat(roster.members()).noneMatch(member -> ring.ownedBy(member.id()).isEmpty());
      roster = drained(roster, Set.of(new NodeId(2 * turn), new NodeId(2 * turn + 1)));
      assertThat(roster.shards()).hasSizeLessThanOrEqualTo((nodes + 2) * shardsPerNode);
    }
  }

  @ParameterizedTest
  @CsvSource({"120, 15", "300, 15", "37, 37"})
  void withThreeNodesForAShardEachHasItsOwnThroughChurn(int nodes, int machines) {
    Roster roster = founded(nodes, 1, 3, machines, false);
    assertEachNodeKeepsOneAtMost(roster);
    Roster first = roster;
    assertThat(
            roster.shards().stream()
                .collect(
                    Collectors.groupingBy(
                        shard -> first.member(shard.owner()).orElseThrow().machine(),
                        Collectors.counting()))
                .values())
        .allMatch(
            owners -> Math.abs((double) owners - (double) first.shards().size() / machines) < 1);

    // The standby takes the owner's place in the grid, and keeps it when that one returns.
    Shard shard = roster.shards().getFirst();
    NodeId standby = shard.standby().orElseThrow();
    roster = next(roster, Set.of(shard.owner()), List.of());
    assertThat(new Grid(roster).neighbours(standby))
        .isEqualTo(new Grid(first).neighbours(shard.owner()));
    roster = settle(next(roster, Set.of(), List.of(start(shard.owner().number(), machines))));
    assertThat(roster.shards().getFirst().owner()).isEqualTo(standby);
    assertEachNodeKeepsOneAtMost(roster);

    for (int node = nodes; node < nodes + 9; node++) {
      roster = settle(next(roster, Set.of(), List.of(start(node, 1000))));
      assertThat(roster.shards()).hasSize((node + 1) / 3);
      assertEachNodeKeepsOneAtMost(roster);
    }
    roster = drained(roster, Set.of(standby));
    assertThat(roster.shards().stream().map(Shard::owner)).doesNotHaveDuplicates();
  }

  @Test
  void smallNodesThatGrowLargeEndWithAsManyShardsAsIfFoundedSo() {
    Roster roster = founded(5, 3, 5, false);
    for (int nodes : new int[] {70, 150}) {
      List<Facts.Started> joiners =
          IntStream.range(roster.members().size(), nodes)
              .mapToObj(node -> start(node, 1000))
              .toList();
      roster = settle(next(roster, Set.of(), joiners));
      assertThat(roster.shards()).hasSize(nodes / 3);
      assertEachNodeKeepsOneAtMost(roster);
    }
  }

  private static void assertEachNodeKeepsOneAtMost(Roster roster) {
    assertThat(roster.shards().stream().flatMap(shard -> shard.group().stream()))
        .doesNotHaveDuplicates();
    assertThat(roster.members()).allMatch(member -> roster.isServing(member.id()));
  }

  @Test
  void aFailureSplitsNothing() {
    Roster roster = settle(next(founded(5, 1, 5, false), Set.of(new NodeId(2)), List.of()));
    assertThat(roster.shards()).hasSize(5);
  }

  @Test
  void anyHistoryOfFailuresSettlesWithThreeMachinesInEachGroup() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      int nodes = 3 + random.nextInt(14);
      int machines = 3 + random.nextInt(nodes - 2);
      Roster roster = founded(nodes, 1 + random.nextInt(6), machines, random.nextBoolean());
      for (int step = 0; step < 20; step++) {
        int node = random.nextInt(nodes);
        roster =
            switch (random.nextInt(3)) {
              case 0 -> next(roster, Set.of(new NodeId(node)), List.of());
              case 1 -> next(roster, Set.of(), List.of(start(node, machines)));
              default -> Placement.next(roster, reports(roster)).orElse(roster);
            };
      }
      Roster last = roster;
      Roster settled =
          settle(
              next(
                  last,
                  Set.of(),
                  last.members().stream()
                      .filter(member -> !member.isUp())
                      .map(member -> start(member.id().number(), machines))
                      .toList()));
      for (Shard shard : settled.shards()) {
        assertThat(shard.complete()).as("seed " + seed).hasSize(3);
        assertThat(shard.group().stream().map(node -> node.number() % machines).distinct())
            .as("seed " + seed)
            .hasSize(3);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"5,4", "6,4", "5,8", "9,4"})
  void theShardsOfANodeThatFailsAreSharedEvenlyAtOnce(int nodes, int shardsPerNode) {
    Roster roster = founded(nodes, shardsPerNode, nodes, false);
    for (Member failed : roster.members()) {
      Ring ring = new Ring(next(roster, Set.of(failed.id()), List.of()));
      assertThat(roster.members())
          .allMatch(member ->
              ring.ownedBy(member.id()).size() <= Math.ceilDiv(nodes * shardsPerNode, nodes - 1));
      // Only the expected standbys have warm caches.
      assertThat(new Ring(roster).ownedBy(failed.id()))
          .allMatch(shard -> shard.standby().orElseThrow().equals(ring.shard(shard.id()).owner()));
    }
  }

  @Test
  void aFailureLeavesMostOtherShardsTheirStandbys() {
    Roster roster = founded(5, 4, 5, false);
    for (Member failed : roster.members()) {
      Ring ring = new Ring(settle(next(roster, Set.of(failed.id()), List.of())));
      List<Shard> untouched =
          roster.shards().stream()
              .filter(shard -> !shard.group().subList(0, 2).contains(failed.id()))
              .toList();
      assertThat(untouched)
          .filteredOn(shard -> !ring.shard(shard.id()).standby().equals(shard.standby()))
          .hasSizeLessThanOrEqualTo(untouched.size() / 4);
    }
  }

  @Test
  void aNodeThatHasJustReturnedDoesNotInheritAllThatAnotherLeaves() {
    NodeId returned = new NodeId(2);
    Roster roster = settle(next(founded(5, 4, 5, false), Set.of(returned), List.of()));
    roster = next(roster, Set.of(), List.of(start(2, 5)));
    while (new Ring(roster).ownedBy(returned).isEmpty()) {
      roster = Placement.next(roster, reports(roster)).orElseThrow();
    }
    for (int failed : List.of(0, 1, 3, 4)) {
      Ring ring = new Ring(next(roster, Set.of(new NodeId(failed)), List.of()));
      assertThat(ring.ownedBy(returned))
          .hasSizeLessThanOrEqualTo(new Ring(roster).ownedBy(returned).size() + 2);
    }
  }

  @Test
  void aNodeThatReturnsGetsAllShardsWhoseShadowsAreReadyInOneRoster() {
    NodeId returned = new NodeId(2);
    Roster roster = settle(next(founded(5, 8, 5, false), Set.of(returned), List.of()));
    roster = next(roster, Set.of(), List.of(start(2, 5)));
    List<Integer> owned = new ArrayList<>();
    for (Optional<Roster> step = Optional.of(roster);
        step.isPresent();
        step = Placement.next(step.get(), reports(step.get()))) {
      owned.add(new Ring(step.get()).ownedBy(returned).size());
    }
    assertThat(owned.stream().distinct()).containsExactly(0, 8);
  }

  @Test
  void aNodeThatReturnsTakesItsPlacesBackFromStandInsThatAreStillCopying() {
    NodeId returned = new NodeId(2);
    Roster before = founded(5, 4, 5, false);
    Roster after = next(next(before, Set.of(returned), List.of()), Set.of(), List.of(start(2, 5)));
    assertThat(new Ring(after).keptBy(returned).stream().map(Shard::id))
        .containsExactlyElementsOf(
            new Ring(before).keptBy(returned).stream().map(Shard::id).toList());
    assertEven(settle(after));
  }

  @Test
  void aSlowNodeIsLeftNoShardAndGetsItsShareBackOnceItIsQuick() {
    for (int nodes : List.of(3, 5, 20)) {
      NodeId slow = new NodeId(1);
      Roster roster = marked(founded(nodes, 8, nodes, false), slow, true);
      Ring ring = new Ring(roster);
      assertThat(ring.ownedBy(slow)).isEmpty();
      assertThat(roster.members())
          .allMatch(
              member -> ring.ownedBy(member.id()).size() <= Math.ceilDiv(8 * nodes, nodes - 1));
      assertEven(marked(roster, slow, false));
    }
  }

  @Test
  void aSlowNodeLosesAllItsShardsInOneRoster() {
    NodeId slow = new NodeId(1);
    Roster roster = Placement.next(founded(5, 4, 5, false), marking(slow, true)).orElseThrow();
    Facts all = reports(roster);
    Facts allButOne =
        new Facts(
            List.of(),
            Set.of(),
            Set.of(),
            Set.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            all.complete(),
            all.warm().stream().skip(1).collect(Collectors.toSet()),
            OptionalLong.empty(),
            false);
    assertThat(Placement.next(roster, allButOne)).isEmpty();
    assertThat(new Ring(Placement.next(roster, all).orElseThrow()).ownedBy(slow)).isEmpty();
  }

  @Test
  void anOwnerThatCannotLoadGivesWayOnceAnotherIsComplete() {
    NodeId wiped = new NodeId(2);
    Roster roster =
        next(founded(3, 2, 3, false), Set.of(), List.of(start(0, 3), start(1, 3), start(2, 3)));
    roster = Placement.next(roster, marking(wiped, true)).orElseThrow();
    assertThat(new Ring(roster).ownedBy(wiped)).isNotEmpty();
    roster = Placement.next(roster, reports(roster, Set.of(wiped))).orElseThrow();
    assertThat(new Ring(roster).ownedBy(wiped)).isEmpty();
    assertThat(roster.shards()).allMatch(shard -> shard.complete().contains(shard.owner()));
  }

  @Test
  void aSmallClusterMarksOnlyOneNodeAsSlow() {
    Roster roster = marked(founded(5, 4, 5, false), new NodeId(3), true);
    assertThat(
            marked(roster, new NodeId(1), true).members().stream()
                .filter(Member::slow)
                .map(Member::id))
        .containsExactly(new NodeId(3));
  }

  private static Roster marked(Roster roster, NodeId node, boolean slow) {
    return settle(Placement.next(roster, marking(node, slow)).orElse(roster));
  }

  static Facts marking(NodeId node, boolean slow) {
    return new Facts(
        List.of(),
        Set.of(),
        Set.of(),
        Set.of(),
        Map.of(),
        Map.of(node, slow),
        Map.of(),
        Set.of(),
        Set.of(),
        OptionalLong.empty(),
        false);
  }

  /** In rings. */
  private static double copiesMade(Roster before, Roster after) {
    Ring ring = new Ring(before);
    return after.shards().stream()
        .mapToDouble(shard ->
            shard.share()
                * shard.group().stream()
                    .filter(node ->
                        !before.shards().get(ring.indexOf(shard.first())).group().contains(node))
                    .count())
        .sum();
  }

  private static void assertNoneOverloaded(Roster roster) {
    assertNoneOverloaded(roster, 1.25);
  }

  private static void assertNoneOverloaded(Roster roster, double overMean) {
    Ring ring = new Ring(roster);
    double limit = (overMean + 0.0001) / roster.members().size();
    for (Member member : roster.members()) {
      assertThat(ring.ownedBy(member.id()).stream().mapToDouble(Shard::share).sum())
          .isPositive()
          .isLessThan(limit);
      assertThat(ring.keptBy(member.id()).stream().mapToDouble(Shard::share).sum())
          .isLessThan(3 * limit);
    }
  }

  private static void assertEven(Roster roster) {
    Ring ring = new Ring(roster);
    var owned =
        roster.members().stream()
            .mapToInt(member -> ring.ownedBy(member.id()).size())
            .summaryStatistics();
    var kept =
        roster.members().stream()
            .mapToInt(member -> ring.keptBy(member.id()).size())
            .summaryStatistics();
    assertThat(owned.getMax() - owned.getMin()).isLessThanOrEqualTo(1);
    assertThat(kept.getMax() - kept.getMin()).isLessThanOrEqualTo(1);
  }

  private Roster founded(int nodes, int shardsPerNode, int machines, boolean standby) {
    return founded(nodes, shardsPerNode, 1, machines, standby);
  }

  private Roster founded(
      int nodes, int shardsPerNode, int nodesPerShard, int machines, boolean standby) {
    List<Facts.Started> started =
        IntStream.range(0, nodes).mapToObj(node -> start(node, machines)).toList();
    List<Member> members =
        IntStream.range(0, nodes)
            .mapToObj(node ->
                new Member(
                    new NodeId(node), started.get(node).address(), started.get(node).machine(), ""))
            .toList();
    return settle(
        next(
            Founding.roster(members, shardsPerNode, nodesPerShard, 32, standby),
            Set.of(),
            started));
  }

  private Facts.Started start(int node, int machines) {
    return new Facts.Started("host:" + node, "machine" + node % machines, "", ++processes);
  }

  static Roster next(Roster roster, Set<NodeId> down, List<Facts.Started> started) {
    return Placement.next(
            roster,
            new Facts(
                started,
                down,
                Set.of(),
                Set.of(),
                Map.of(),
                Map.of(),
                Map.of(),
                Set.of(),
                Set.of(),
                OptionalLong.empty(),
                true))
        .orElseThrow();
  }

  static Roster drained(Roster roster, Set<NodeId> leaving) {
    return settle(Placement.next(roster, draining(leaving)).orElseThrow());
  }

  private static Facts draining(Set<NodeId> leaving) {
    return new Facts(
        List.of(),
        Set.of(),
        leaving,
        Set.of(),
        Map.of(),
        Map.of(),
        Map.of(),
        Set.of(),
        Set.of(),
        OptionalLong.empty(),
        false);
  }

  static Roster remove(Roster roster, NodeId node, boolean force) {
    Set<NodeId> gone = Set.of(node);
    return Placement.next(
            roster,
            new Facts(
                List.of(),
                gone,
                Set.of(),
                Set.of(),
                Map.of(node, force),
                Map.of(),
                Map.of(),
                Set.of(),
                Set.of(),
                OptionalLong.empty(),
                true))
        .orElseThrow();
  }

  static Roster settle(Roster start) {
    return settle(start, Set.of());
  }

  private static Roster settle(Roster start, Set<NodeId> full) {
    Roster roster = start;
    for (int step = 0; step < STEPS_MAX; step++) {
      Optional<Roster> next = Placement.next(roster, reports(roster, full));
      if (next.isEmpty()) {
        return roster;
      }
      roster = next.get();
    }
    throw new AssertionError("still changing after " + STEPS_MAX + " rosters");
  }

  static Facts reports(Roster roster) {
    return reports(roster, Set.of());
  }

  /** Every copy and every warm-up finishes, but for the copies of full nodes. */
  private static Facts reports(Roster roster, Set<NodeId> full) {
    Set<Facts.Replica> complete = new HashSet<>();
    Set<Facts.Replica> warm = new HashSet<>();
    for (Shard shard : roster.shards()) {
      shard.keepers().forEach(node -> complete.add(new Facts.Replica(shard.id(), node)));
      if (shard.splitting()) {
        warm.add(new Facts.Replica(shard.id(), shard.owner()));
      }
      shard.successor().ifPresent(node -> warm.add(new Facts.Replica(shard.id(), node)));
    }
    complete.removeIf(replica -> full.contains(replica.node()));
    return new Facts(
        List.of(),
        Set.of(),
        Set.of(),
        Set.of(),
        Map.of(),
        Map.of(),
        Map.of(),
        complete,
        warm,
        OptionalLong.empty(),
        false);
  }
}
