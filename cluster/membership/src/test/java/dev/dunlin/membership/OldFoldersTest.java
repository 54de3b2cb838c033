package dev.dunlin.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Origin;
import dev.dunlin.overlay.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Folders from when the cluster was smaller are put back. */
class OldFoldersTest {
  private final Map<Host, Map<String, byte[]>> copies = new HashMap<>();

  @Test
  void threeMembersTakeNoNewOneWhileOneOfThemIsAway() {
    for (int seed = 0; seed < 20; seed++) {
      World world = World.running(seed, 3);
      Host away = world.hosts.getLast();
      Host asked = world.hosts.getFirst();
      away.cutPower();
      world.run(seed % 2 * 5_000L);
      Host joiner = world.addJoiner(asked);
      joiner.start();
      world.run(20_000);
      assertThat(world.isUp(away)).isFalse();
      assertThat(world.newest().members()).hasSize(3);
      assertThat(joiner.log.getLast()).contains("Start " + away.address);

      if (seed < 10) {
        away.start();
      } else {
        asked.membership().remove(world.id(away), false);
      }
      world.await(5_000, joiner::isSeated);
    }
  }

  @Test
  void aJoinThatTheThirdMemberHasNotStoredWaitsForIt() {
    World world = World.running(1, 3);
    List<Host> founders = List.copyOf(world.hosts);
    List<Host> deaf = new ArrayList<>();
    world.drops =
        (to, message) ->
            message instanceof Message.Accept
                && (deaf.isEmpty() ? deaf.add(to) : deaf.contains(to));
    Host joiner = world.addJoiner(world.hosts.getFirst());
    joiner.start();
    world.await(5_000, () -> !deaf.isEmpty());
    Host third = deaf.getFirst();
    NodeId thirdId = world.id(third);
    third.cutPower();
    world.assertStill(20_000);
    assertThat(founders.stream().filter(Host::isRunning).toList().getFirst().membership().awaited())
        .map(Member::id)
        .containsExactly(thirdId);

    world.drops = (_, _) -> false;
    third.start();
    world.await(10_000, world::isWhole);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoOfFourThatForgotWaitForTheOneThatRemembers(boolean areEmptied) {
    World world = World.running(1, 4);
    List<Host> forgetful = world.hosts.subList(0, 2);
    Host late = world.hosts.get(2);
    Host ignorant = world.hosts.get(3);
    if (!areEmptied) {
      copy(forgetful);
    }
    ignorant.cutPower();
    world.await(5_000, () -> !world.isUp(ignorant));
    late.pause(20_000);
    putBack(forgetful);
    ignorant.start();
    world.assertStill(19_000);
    assertThat(ignorant.isSeated()).isFalse();
    world.await(10_000, world::isWhole);
  }

  @Test
  void aRemovedNodeAndTwoEmptiedOnesDecideNothing() {
    World world = World.running(1, 3);
    List<Host> founders = List.copyOf(world.hosts);
    Host removed = founders.getLast();
    copy(List.of(removed));
    List<Host> newcomers = grow(world, 3);
    world.hosts.getFirst().membership().drain(world.id(removed));
    world.await(5_000, () -> removed.isRemoved);
    // So that no news of the removal is still on its way to that address.
    world.run(2_000);
    newcomers.forEach(host -> host.pause(20_000));
    putBack(founders);
    world.run(19_000);
    assertThat(founders).noneMatch(Host::isSeated);
    world.await(10_000, world::isWhole);
  }

  @Test
  void oldFoldersThatTheClusterCanReachComeBackIntoIt() {
    for (int seed = 0; seed < 20; seed++) {
      World world = World.running(seed, 3);
      List<Host> founders = List.copyOf(world.hosts);
      copy(founders);
      grow(world, 4);
      founders.forEach(Host::kill);
      world.run(5_000 + world.random.nextInt(2_000));
      putBack(founders);
      world.await(10_000, world::isWhole);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 12})
  void aRevivedBranchStopsWhenItMeetsTheRealOneWhateverTheirNumbers(int restarts) {
    World world = World.running(restarts, 3);
    List<Host> founders = List.copyOf(world.hosts);
    List<Host> newcomers = branch(world, restarts);

    world.heal();
    world.run(5_000);
    assertStandAside(founders);
    assertThat(newcomers).allMatch(host -> host.isSeated() && host.membership().isInTouch());
    assertThat(newcomers).allMatch(host -> host.roster().members().size() == 7);

    world.isolate(founders);
    founders.forEach(Host::kill);
    founders.forEach(Host::start);
    world.run(10_000);
    assertStandAside(founders);

    world.mendAndHoldBack();
    copies.clear();
    putBack(founders);
    world.await(10_000, () -> world.hosts.stream().allMatch(Host::isSeated));
    assertThat(world.hosts).allMatch(host -> host.roster().members().size() == 7);
  }

  @Test
  void aFolderFromBeforeItsNodeLeftAndJoinedAgainIsOnlyAnOldOne() {
    World world = World.running(1, 4);
    Host host = world.hosts.getLast();
    Map<String, byte[]> old = host.disk.backUp();
    world.hosts.getFirst().membership().drain(world.id(host));
    world.await(5_000, () -> host.isRemoved);
    putBack(List.of(host));
    world.await(5_000, host::isSeated);

    copies.put(host, old);
    putBack(List.of(host));
    world.await(5_000, host::isSeated);
  }

  @Test
  void salvageLetsARevivedBranchGoOn() {
    World world = World.running(1, 3);
    world.placement = Placement::next;
    List<Host> founders = List.copyOf(world.hosts);
    branch(world, 0);
    world.heal();
    world.run(5_000);
    world.hosts.forEach(Host::kill);
    Host chosen = founders.getFirst();
    Membership.salvage(chosen.disk, founders.stream().map(host -> host.address).toList(), false);
    chosen.disk.kill();
    founders.forEach(Host::start);
    world.await(10_000, () -> founders.stream().allMatch(Host::isSeated));
  }

  /** Grows three to seven, and lets the founders go on apart, from old folders. */
  private List<Host> branch(World world, int restarts) {
    List<Host> founders = List.copyOf(world.hosts);
    copy(founders);
    List<Host> newcomers = grow(world, 4);
    world.mayBranch = true;
    world.isolate(founders);
    putBack(founders);
    for (int time = 0; time <= restarts; time++) {
      founders.getLast().kill();
      founders.getLast().start();
      world.await(10_000, () -> founders.stream().allMatch(Host::isSeated));
    }
    world.run(3_000);
    return newcomers;
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void threeKnownCopiesWaitForTheMembersThatCameLater(int founderCount) {
    for (int seed = 0; seed < 10; seed++) {
      World world = World.running(seed, founderCount);
      List<Host> founders = List.copyOf(world.hosts);
      copy(founders);
      List<Host> later = grow(world, founderCount + 1);
      world.hosts.forEach(Host::cutPower);
      long last = world.newest().number();

      // The other founders have been down since the copying.
      putBack(founders, founders.subList(0, 3));
      world.run(30_000);
      assertThat(founders).noneMatch(Host::isSeated);
      assertThat(world.newest().number()).isEqualTo(last);
      assertThat(founders.getFirst().log.getLast()).contains("accept-copy");

      later.forEach(Host::start);
      world.await(30_000, world::isWhole);
      assertThat(world.newest().members()).hasSize(2 * founderCount + 1);
    }
  }

  @Test
  void twoKnownCopiesOfThreeGoOnBesideTheThird() {
    World world = World.running(1, 3);
    List<Host> two = world.pick(2);
    copy(two);
    putBack(two, two);
    world.await(10_000, world::isWhole);
  }

  private static void assertStandAside(List<Host> hosts) {
    for (Host host : hosts) {
      assertThat(host.membership().isInTouch()).isFalse();
      assertThat(host.isRemoved).isFalse();
      assertThat(host.roster().members()).hasSize(3);
      assertThat(host.log.getLast()).contains("another branch");
    }
  }

  private static List<Host> grow(World world, int count) {
    List<Host> newcomers =
        Stream.generate(() -> world.addJoiner(world.hosts.getFirst())).limit(count).toList();
    newcomers.forEach(Host::start);
    world.await(10_000, world::isWhole);
    return newcomers;
  }

  private void copy(List<Host> hosts) {
    hosts.forEach(host -> copies.put(host, host.disk.backUp()));
  }

  /** A host with no copy gets an empty folder. */
  private void putBack(List<Host> hosts) {
    putBack(hosts, List.of());
  }

  /** Only the {@code knowing} can tell that their disks are copies. */
  private void putBack(List<Host> hosts, List<Host> knowing) {
    for (Host host : hosts) {
      host.kill();
      host.disk.restore(copies.getOrDefault(host, Map.of()));
      host.origin =
          new Origin(
              host.address,
              host.origin.machine(),
              "",
              Optional.empty(),
              List.of("n:0", "n:1", "n:2"),
              knowing.contains(host),
              host.origin.release());
    }
    hosts.forEach(Host::start);
  }
}
