package dev.dunlin.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times here are simulated, so they test the protocol's waits and not the machine. */
class DetectionTest {
  private static final int SEEDS = 10;

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 9, 30})
  void aKilledProcessIsOutInOneQuickChange(int count) {
    inWorlds(
        count,
        world -> {
          Host victim = world.any();
          victim.kill();
          assertOutInOneChange(world, List.of(victim), 300);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 9, 30})
  void aPausedNodeIsEvictedAndComesBack(int count) {
    inWorlds(
        count,
        world -> {
          Host victim = world.any();
          victim.pause(5_000);
          assertOutInOneChange(world, List.of(victim), 1_300);
          long number = world.newest().number();
          world.await(6_000, world::isWhole);
          world.assertStill(5_000);
          assertThat(world.newest().number()).as(world::toString).isEqualTo(number + 1);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9, 30})
  void shortPausesAndAPauseOfEveryoneChangeNothing(int count) {
    inWorlds(
        count,
        world -> {
          for (int time = 0; time < 5; time++) {
            world.pick(2).forEach(host -> host.pause(800));
            world.assertStill(1_000 + world.random.nextInt(250));
          }
          world.hosts.forEach(host -> host.pause(20_000 + world.random.nextInt(300)));
          world.assertStill(25_000);
        });
  }

  @Test
  void aMachineThatCannotReachSeveralOthersLosesOnlyItsOwnNodes() {
    for (int seed = 0; seed < SEEDS; seed++) {
      World world = World.running(seed, 48, 4);
      long whole = world.newest().number();
      List<Host> starved = world.hosts.subList(4 * seed, 4 * seed + 4);
      List<Host> others = world.hosts.stream().filter(host -> !starved.contains(host)).toList();
      for (Host far : others.subList(12, 32)) {
        for (Host near : starved) {
          world.cut(near, far);
          world.cut(far, near);
        }
      }

      world.run(15_000);

      assertThat(world.rosters.tailMap(whole).values())
          .flatMap(Roster::members)
          .filteredOn(member -> !member.isUp())
          .map(Member::machine)
          .containsOnly("m" + seed);
    }
  }

  @Test
  void theNodesOfAMachineThatStandsStillAreOutInOneChange() {
    World world = World.running(1, 48, 8);
    List<Host> frozen = world.hosts.subList(16, 24);
    frozen.forEach(host -> host.pause(5_000));
    assertOutInOneChange(world, frozen, 1_900);
  }

  @Test
  void everyLogSaysWhyANodeWasVotedOut() {
    inWorlds(
        5,
        world -> {
          Host victim = world.any();
          victim.pause(5_000);
          assertOutInOneChange(world, List.of(victim), 1_300);
          assertThat(world.hosts)
              .filteredOn(host -> !host.equals(victim))
              .allSatisfy(host ->
                  assertThat(host.log)
                      .anyMatch(line ->
                          line.contains(victim.address + " is voted out: it did not answer")));
        });
  }

  @Test
  void aMinorityDecidesNothingAndIsEvictedInOneChange() {
    inWorlds(
        9,
        world -> {
          List<Host> minority = world.pick(4);
          long number = world.newest().number();
          world.isolate(minority);
          assertOutInOneChange(world, minority, 1_900);
          world.assertStill(10_000);
          for (Host host : world.hosts) {
            assertThat(host.membership().isInTouch()).isEqualTo(!minority.contains(host));
          }
          assertThat(minority).allMatch(host -> host.roster().number() == number);
          world.heal();
          world.await(3_000, world::isWhole);
        });
  }

  @Test
  void aLargeMinorityKnowsThatItIsOutOfTouch() {
    World world = World.running(1, 60);
    List<Host> minority = world.pick(29);
    world.isolate(minority);
    world.run(3_000);
    assertThat(minority).noneMatch(host -> host.membership().isInTouch());
    world.run(5_000);
    for (Host host : world.hosts) {
      assertThat(world.isUp(host)).isEqualTo(!minority.contains(host));
      assertThat(host.membership().isInTouch()).isEqualTo(!minority.contains(host));
    }
  }

  @Test
  void nobodyIsEvictedWhenASplitWithNoMajorityHeals() {
    inWorlds(
        6,
        world -> {
          world.isolate(world.pick(3));
          world.assertStill(10_000);
          world.heal();
          world.assertStill(5_000);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9, 30})
  void aDeafNodeGoesAndNotThoseItAccuses(int count) {
    inWorlds(
        count,
        world -> {
          Host deaf = world.any();
          world.hosts.forEach(other -> world.cut(other, deaf));
          assertOutInOneChange(world, List.of(deaf), 2_000);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneEndOfALastingOneWayLinkGoesAndSeldomReturns(boolean isSilent) {
    inWorlds(
        30,
        world -> {
          List<NodeId> group = world.newest().shards().get(world.random.nextInt(60)).group();
          Host one = world.hosts.get(group.get(0).number());
          Host other = world.hosts.get(group.get(2).number());
          if (isSilent) {
            world.cut(one, other);
          } else {
            world.refuse(one, other);
            one.membership().linkBroken(other.address);
          }
          world.await(5_500, () -> !world.isUp(one) || !world.isUp(other));
          assertThat(world.hosts.stream().filter(host -> !world.isUp(host))).hasSize(1);
          world.run(70_000);
          long downs =
              world.rosters.values().stream()
                  .filter(roster ->
                      roster.number() > 1 && !roster.members().stream().allMatch(Member::isUp))
                  .count();
          assertThat(downs).as(world::toString).isLessThan(12);
          world.heal();
          world.await(10_000, world::isWhole);
        });
  }

  @Test
  void aLinkThatBreaksOnceOnlyRenewsTheRoster() {
    inWorlds(
        20,
        world -> {
          Roster before = world.newest();
          List<Host> ends = world.pick(2);
          ends.getFirst().membership().linkBroken(ends.getLast().address);
          world.await(200, () -> world.newest().number() > before.number());
          world.assertStill(5_000);
          assertThat(world.newest().members()).isEqualTo(before.members());
        });
  }

  @Test
  void aLinkThatKeepsBreakingRenewsAtABoundedRateAndThenLosesAnEnd() {
    World world = World.running(1, 5);
    List<Host> ends = world.pick(2);
    long start = world.now;
    long number = world.newest().number();
    while (ends.stream().allMatch(world::isUp) && world.now < start + 10_000) {
      ends.getFirst().membership().linkBroken(ends.getLast().address);
      world.run(20);
    }
    assertThat(ends).filteredOn(world::isUp).hasSize(1);
    assertThat(world.newest().number() - number).isLessThanOrEqualTo(2 + (world.now - start) / 200);
  }

  @Test
  void anUnhealthyNodeIsOutUntilItIsWell() {
    inWorlds(
        5,
        world -> {
          Host sick = world.any();
          sick.membership().setFitness(Fitness.AILING);
          assertOutInOneChange(world, List.of(sick), 600);
          world.assertStill(20_000);
          sick.membership().setFitness(Fitness.WELL);
          world.await(1_000, world::isWhole);
        });
  }

  @Test
  void unhealthyNodesStayIfTheyAreManyOrNeeded() {
    inWorlds(
        9,
        world -> {
          world.pick(5).forEach(host -> host.membership().setFitness(Fitness.AILING));
          world.assertStill(10_000);
        });
    inWorlds(
        3,
        world -> {
          world.any().membership().setFitness(Fitness.AILING);
          world.assertStill(10_000);
        });
  }

  @Test
  void votesPassAGridThatHasLostNearlyHalfItsRelays() {
    for (int seed = 0; seed < 3; seed++) {
      World world = World.running(seed, 100);
      List<Host> victims = world.pick(47);
      victims.forEach(Host::cutPower);
      world.await(60_000, () -> victims.stream().noneMatch(world::isUp));
      world.await(
          60_000,
          () ->
              world.hosts.stream()
                  .filter(Host::isRunning)
                  .allMatch(host -> host.isSeated() && host.roster().equals(world.newest())));
    }
  }

  @Test
  void aLargeClusterTakesANodeBackOnlyOnceItHasRecoveredFromLosingIt() {
    World world = World.running(1, 100);
    Host victim = world.any();
    victim.kill();
    world.await(2_000, () -> !world.isUp(victim));
    victim.start();
    for (int tick = 0; tick < 50; tick++) {
      world.hosts.forEach(host -> host.membership().stillRecovering());
      world.run(100);
    }
    assertThat(world.isUp(victim)).isFalse();
    world.await(7_000, world::isWhole);
  }

  @Test
  void idleCostDoesNotGrowWithTheCluster() {
    World world = World.running(1, 200);
    long before = world.messageCount;
    world.assertStill(5_000);
    assertThat((world.messageCount - before) / 5 / 200).isLessThan(70);
    assertThat(world.hosts).allMatch(host -> host.membership().isInTouch());
  }

  @Test
  void closingEpochsStandInForPartnersPingsUntilTheyStop() {
    World world = World.running(1, 60);
    long start = world.messageCount;
    world.assertStill(10_000);
    long whileIdle = world.messageCount - start;
    for (int epoch = 0; epoch < 100; epoch++) {
      world.hosts.forEach(host -> host.membership().epochClosed());
      world.assertStill(100);
      assertThat(world.hosts).allMatch(host -> host.membership().isInTouch());
    }
    assertThat(world.messageCount - start - whileIdle).isLessThan(whileIdle * 85 / 100);

    List<Host> ends =
        world.hosts.stream()
            .filter(host -> world.newest().shards().getFirst().group().contains(world.id(host)))
            .limit(2)
            .toList();
    world.cut(ends.getFirst(), ends.getLast());
    world.await(4_000, () -> !ends.stream().allMatch(world::isUp));
  }

  @Test
  void anAilingNodeOfFourStaysOutUntilAnotherFails() {
    World world = World.running(1, 4);
    Host ailing = world.hosts.get(3);
    ailing.membership().setFitness(Fitness.AILING);
    world.await(3_000, () -> !world.isUp(ailing));
    world.assertStill(20_000);

    Host victim = world.hosts.get(2);
    victim.kill();
    world.await(2_000, () -> world.isUp(ailing) && !world.isUp(victim));
    world.run(1_000);
    world.assertStill(10_000);
  }

  @Test
  void aFullNodeIsRecalledAsSoonHoweverOftenItHasStoodAside() {
    World world = World.running(1, 4);
    Host full = world.hosts.get(3);
    Host victim = world.hosts.get(2);
    full.membership().setFitness(Fitness.FULL);
    for (int round = 0; round < 5; round++) {
      world.await(10_000, () -> world.isUp(victim) && !world.isUp(full));
      world.run(5_000);
      victim.kill();
      world.await(2_000, () -> world.isUp(full) && !world.isUp(victim));
      victim.start();
    }
  }

  private static void assertOutInOneChange(World world, List<Host> victims, long millisMax) {
    long number = world.newest().number();
    List<Host> others = world.hosts.stream().filter(host -> !victims.contains(host)).toList();
    world.await(millisMax, () -> others.stream().allMatch(host -> host.roster().number() > number));
    assertThat(world.newest().number()).as(world::toString).isEqualTo(number + 1);
    assertThat(victims).as(world::toString).noneMatch(world::isUp);
    assertThat(others).as(world::toString).allMatch(Host::isSeated);
  }

  private static void inWorlds(int count, Consumer<World> test) {
    for (int seed = 0; seed < SEEDS; seed++) {
      test.accept(World.running(seed, count));
    }
  }
}
