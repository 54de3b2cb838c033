package dev.dunlin.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Placement;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestartTest {
  @Test
  void theFoundingWaitsForAFounderThatIsALittleLate() {
    World world = new World(1, 9);
    world.hosts.subList(1, 9).forEach(Host::start);
    world.assertStill(3_000);
    world.hosts.getFirst().start();
    world.await(1_000, world::isWhole);
    assertThat(world.newest().number()).isEqualTo(2);
  }

  /** The last promise may come when most of the others' change requests have lapsed. */
  @Test
  void foundersThatStandStillByTurnsAllGetTheirSeats() {
    for (int seed = 0; seed < 200; seed++) {
      World world = new World(seed, 3 + seed % 3);
      for (Host host : world.hosts) {
        world.after(world.random.nextInt(3_000), host::start);
        for (long millis = 0; millis < 30_000; ) {
          millis += world.random.nextInt(2_000);
          long pauseMillis = world.random.nextInt(8_000);
          world.after(millis, () -> host.pause(pauseMillis));
          millis += pauseMillis;
        }
      }
      world.run(40_000);
      world.await(20_000, world::isWhole);
    }
  }

  @Test
  void aFounderThatStoodStillAfterItsPromiseDoesNotCountAsWiped() {
    for (int seed = 0; seed < 100; seed++) {
      World world = new World(seed, 3);
      List<Host> hosts = world.pick(3);
      Host still = hosts.get(0);
      Host late = hosts.get(1);
      Host wiped = hosts.get(2);
      still.start();
      wiped.start();
      world.run(12_000);
      still.pause(2_500);
      world.run(1_000);
      late.start();
      while (world.newest().number() == 1) {
        assertThat(world.now).isLessThan(60_000);
        world.run(1);
      }
      restartEmpty(wiped);
      world.await(20_000, world::isWhole);
    }
  }

  @Test
  void aJoinerThatNeverHeardOfItsSeatDoesNotCountAsWiped() {
    for (int seed = 0; seed < 20; seed++) {
      World world = withUnheardJoiner(seed);
      world.hosts.subList(0, 2).forEach(RestartTest::restartEmpty);
      world.await(20_000, world::isWhole);
    }
  }

  @Test
  void aJoinerThatLostItsFolderSinceItsSeatCountsAsWiped() {
    for (int seed = 0; seed < 20; seed++) {
      World world = withUnheardJoiner(seed);
      restartEmpty(world.hosts.getLast());
      world.hosts.subList(0, 2).forEach(RestartTest::restartEmpty);
      world.assertStill(20_000);
    }
  }

  /** A fifth member has been named and voted out, and knows of neither. */
  private static World withUnheardJoiner(int seed) {
    World world = World.running(seed, 4);
    Host joiner = world.addJoiner(world.hosts.getLast());
    world.drops =
        (to, message) ->
            to.equals(joiner)
                && (message instanceof Message.Chosen || world.newest().members().size() == 5);
    joiner.start();
    world.await(20_000, () -> world.newest().members().size() == 5 && !world.isUp(joiner));
    world.run(100);
    world.drops = (_, _) -> false;
    return world;
  }

  private static void restartEmpty(Host host) {
    host.kill();
    host.disk.restore(Map.of());
    host.start();
  }

  @Test
  void aColdStartSoonSaysWhomItWaitsForThoughProposersOutbidEachOther() {
    for (int seed = 0; seed < 50; seed++) {
      World world = World.running(seed, 5);
      List<Host> back = world.pick(3);
      world.hosts.forEach(Host::cutPower);
      back.forEach(Host::start);
      world.await(
          6_000, () -> back.stream().allMatch(host -> host.membership().awaited().size() == 2));
    }
  }

  @Test
  void aColdStartDoesWithoutNodesThatAreRemoved() {
    for (int seed = 0; seed < 20; seed++) {
      World world = World.running(seed, 9);
      List<Host> hosts = world.pick(9);
      List<Host> back = hosts.subList(0, 7);
      List<NodeId> gone = hosts.subList(7, 9).stream().map(world::id).toList();
      hosts.forEach(Host::cutPower);
      back.forEach(Host::start);
      world.assertStill(10_000);
      world.await(
          10_000,
          () -> {
            gone.forEach(node -> back.getFirst().membership().remove(node, true));
            return world.newest().members().size() == back.size();
          });
      world.await(2_000, () -> back.stream().allMatch(Host::isSeated));
    }
  }

  /**
   * Five of nine decide a roster, three of them forget it, and the other four never heard of it.
   */
  @Test
  void threeNodesThatForgotTheirVotesWaitForThoseThatRemember() {
    for (int seed = 0; seed < 20; seed++) {
      World world = World.running(seed, 9);
      List<Host> hosts = world.pick(9);
      List<Host> ignorant = hosts.subList(0, 4);
      List<Host> forgetful = hosts.subList(4, 7);
      List<Map<String, byte[]>> old = forgetful.stream().map(host -> host.disk.backUp()).toList();
      ignorant.forEach(Host::cutPower);
      world.await(5_000, () -> ignorant.stream().noneMatch(world::isUp));
      hosts.subList(4, 9).forEach(Host::cutPower);
      world.run(100);
      for (int index = 0; index < forgetful.size(); index++) {
        forgetful.get(index).disk.restore(old.get(index));
      }
      hosts.subList(0, 7).forEach(Host::start);
      world.assertStill(30_000);
      assertThat(hosts.subList(0, 7)).noneMatch(Host::isSeated);
      hosts.subList(7, 9).forEach(Host::start);
      world.await(10_000, world::isWhole);
    }
  }

  @Test
  void newcomersThatLostPowerBeforeTheyStoredTheirSeatAreNotTakenForWiped() {
    for (int seed = 0; seed < 20; seed++) {
      World world = World.running(seed, 3);
      List<Host> founders = List.copyOf(world.hosts);
      List<Host> newcomers =
          List.of(world.addJoiner(founders.getFirst()), world.addJoiner(founders.getFirst()));
      newcomers.forEach(Host::start);
      world.run(100);
      List<Map<String, byte[]>> old = newcomers.stream().map(host -> host.disk.backUp()).toList();
      assertThat(newcomers).allMatch(host -> host.roster().memberAt(host.address).isEmpty());
      world.await(10_000, world::isWhole);

      List<Host> back = List.of(founders.get(1), newcomers.get(0), newcomers.get(1));
      back.forEach(Host::cutPower);
      back.get(0).disk.restore(Map.of());
      back.get(1).disk.restore(old.get(0));
      back.get(2).disk.restore(old.get(1));
      back.forEach(Host::start);
      world.await(10_000, () -> back.stream().allMatch(Host::isSeated));
    }
  }

  /** Two of three decide a roster, and one of them forgets. The third never heard of it. */
  @Test
  void aNodeThatForgotItsVoteCannotHelpToDecideAgain() {
    for (int seed = 0; seed < 20; seed++) {
      World world = World.running(seed, 3);
      List<Host> hosts = world.pick(3);
      Host ignorant = hosts.get(0);
      Host forgetful = hosts.get(1);
      Host witness = hosts.get(2);
      Map<String, byte[]> old = forgetful.disk.backUp();
      world.drops = (to, _) -> to == ignorant;
      world.await(3_000, () -> !world.isUp(ignorant));
      witness.cutPower();
      forgetful.cutPower();
      world.run(100);
      forgetful.disk.restore(seed % 2 == 0 ? old : Map.of());
      forgetful.start();
      world.drops = (_, _) -> false;
      world.assertStill(20_000);
      assertThat(forgetful.isSeated()).isFalse();
      witness.start();
      world.await(10_000, world::isWhole);
    }
  }

  /** Three of five decide a roster, two of them forget it, and the other two never heard of it. */
  @Test
  void twoNodesThatForgotTheirVotesWaitForTheThirdUntilItIsRemoved() {
    for (int seed = 0; seed < 20; seed++) {
      World world = World.running(seed, 5);
      List<Host> hosts = world.pick(5);
      List<Host> ignorant = hosts.subList(0, 2);
      List<Host> forgetful = hosts.subList(2, 4);
      Host witness = hosts.getLast();
      NodeId witnessId = world.id(witness);
      List<Map<String, byte[]>> old = forgetful.stream().map(host -> host.disk.backUp()).toList();
      ignorant.forEach(Host::cutPower);
      world.await(5_000, () -> ignorant.stream().noneMatch(world::isUp));
      hosts.subList(2, 5).forEach(Host::cutPower);
      world.run(100);
      forgetful.getFirst().disk.restore(old.getFirst());
      forgetful.getLast().disk.restore(seed % 2 == 0 ? old.getLast() : Map.of());
      List<Host> back = hosts.subList(0, 4);
      back.forEach(Host::start);
      world.assertStill(30_000);
      for (Host host : back) {
        assertThat(host.isSeated()).isFalse();
        assertThat(host.membership().awaited()).extracting(Member::id).containsExactly(witnessId);
      }
      witness.start();
      world.await(10_000, world::isWhole);

      hosts.forEach(Host::cutPower);
      back.forEach(Host::start);
      world.assertStill(10_000);
      // As the command does, it asks until a roster shows it.
      world.await(
          10_000,
          () -> {
            back.getFirst().membership().remove(witnessId, true);
            return world.newest().member(witnessId).isEmpty();
          });
      world.await(2_000, () -> back.stream().allMatch(Host::isSeated));
    }
  }

  @Test
  void aChangeThatWasChosenButNeverAnnouncedIsFinishedByOthers() {
    for (int seed = 0; seed < 20; seed++) {
      World world = World.running(seed, 5);
      long number = world.newest().number();
      world.hosts.get(0).membership().linkBroken(world.hosts.get(1).address);
      world.drops =
          (_, message) -> message instanceof Message.Chosen || message instanceof Message.Newest;
      world.await(1_000, () -> world.newest().number() > number);
      Host proposer =
          world.hosts.stream()
              .filter(host -> host.roster().number() > number)
              .findFirst()
              .orElseThrow();
      proposer.cutPower();
      world.drops = (_, _) -> false;
      world.await(5_000, () -> !world.isUp(proposer));
    }
  }

  @Test
  void aLossIsStillMadeGoodIfAnotherRosterComesFirst() {
    for (int seed = 0; seed < 20; seed++) {
      World world = World.running(seed, 9);
      Roster before = world.newest();
      Host loser = world.hosts.getFirst();
      loser
          .membership()
          .report(
              before.number(),
              new Ring(before).keptBy(world.id(loser)).stream().map(Shard::id).toList(),
              List.of());
      // The message is lost just as the report's roster is decided.
      world.drops =
          (to, message) -> {
            if (message instanceof Message.Accept && world.newest().equals(before)) {
              loser.membership().linkBroken(world.hosts.getLast().address);
            }
            return false;
          };
      world.await(3_000, () -> !world.newest().equals(before));
      assertThat(world.newest().routing()).isEqualTo(before.routing());
      world.await(3_000, () -> world.newest().routing() > before.number());
    }
  }

  @Test
  void aLateMessageOfAnEarlierProcessDisplacesNobody() {
    World world = World.running(1, 5);
    Host host = world.any();
    host.kill();
    world.run(1_000);
    world.isolate(List.of(host));
    host.start();
    world.run(1_000);
    host.kill();
    List<Runnable> late = world.mendAndHoldBack();
    host.start();
    world.await(2_000, world::isWhole);
    late.forEach(Runnable::run);
    world.assertStill(5_000);
  }

  @Test
  void aNodeJoinsLeavesAndReturnsOnlyWithAnEmptyDisk() {
    World world = World.running(1, 3);
    Host joiner = world.addJoiner(world.any());
    joiner.start();
    world.await(1_000, world::isWhole);
    NodeId first = world.id(joiner);
    world.hosts.getFirst().membership().drain(first);
    world.await(3_000, () -> joiner.isRemoved);
    world.run(100);
    joiner.kill();
    joiner.start();
    world.assertStill(5_000);
    assertThat(joiner.isRemoved).isTrue();
    joiner.kill();
    joiner.disk.restore(Map.of());
    joiner.start();
    world.await(1_000, joiner::isSeated);
    assertThat(world.id(joiner)).isNotEqualTo(first);
  }

  @Test
  void aNodeThatWasRemovedWhileDownIsToldSo() {
    World world = World.running(1, 4);
    Host gone = world.hosts.getLast();
    gone.kill();
    world.hosts.getFirst().membership().remove(world.id(gone), false);
    world.await(2_000, () -> world.newest().members().size() == 3);
    gone.start();
    world.assertStill(5_000);
    assertThat(gone.isRemoved).isTrue();
  }

  @Test
  void aMemberCannotLeaveIfThatWouldLeaveNoMajority() {
    World world = World.running(1, 7);
    List<Host> dead = world.hosts.subList(4, 7);
    dead.forEach(Host::kill);
    world.run(2_000);
    world.hosts.get(0).membership().drain(new NodeId(1));
    world.hosts.get(0).membership().drain(new NodeId(2));
    world.run(2_000);
    world.assertStill(5_000);
    assertThat(world.newest().members()).hasSize(7);
    dead.forEach(Host::start);
    world.await(5_000, () -> world.newest().members().size() == 5);
  }

  @Test
  void aSalvagedSurvivorGoesOnWithNewNodes() {
    World world = World.running(1, 3);
    world.placement = Placement::next;
    Host survivor = world.any();
    world.hosts.forEach(Host::cutPower);
    survivor.start();
    world.assertStill(20_000);
    survivor.kill();
    assertThatThrownBy(() -> Membership.salvage(survivor.disk, List.of("n:9"), false))
        .hasMessageContaining("not a member");
    Membership.salvage(survivor.disk, List.of(survivor.address), true);
    survivor.disk.kill();
    List<Host> members = List.of(survivor, world.addJoiner(survivor), world.addJoiner(survivor));
    members.forEach(Host::start);
    world.await(5_000, () -> members.stream().allMatch(Host::isSeated));
    world.await(15_000, () -> world.newest().isActive());
    assertThat(world.newest().members()).hasSize(3);
  }

  @Test
  void aNodeWhoseRosterNamesNobodyLeftIsCalledBack() {
    World world = World.running(1, 4);
    List<Host> founders = List.copyOf(world.hosts);
    Host sleeper = founders.getFirst();
    sleeper.kill();
    for (int count = 0; count < 3; count++) {
      world.addJoiner(founders.getLast()).start();
    }
    world.run(2_000);
    for (Host leaver : founders.subList(1, 4)) {
      world.hosts.getLast().membership().drain(world.id(leaver));
      world.await(3_000, () -> leaver.isRemoved);
      world.run(100);
      leaver.kill();
    }
    world.run(2_000);
    sleeper.start();
    world.await(5_000, sleeper::isSeated);
  }

  @Test
  void reportsAreGatheredAndThoseOfAnOldRosterDoNotCount() {
    World world = World.running(1, 20);
    Roster before = world.newest();
    for (Host host : world.hosts) {
      List<ShardId> kept = new Ring(before).keptBy(world.id(host)).stream().map(Shard::id).toList();
      long number = before.number() - (host == world.hosts.getFirst() ? 1 : 0);
      host.after(
          world.random.nextInt(100), () -> host.membership().report(number, kept, List.of()));
    }
    world.run(3_000);
    assertThat(world.newest().number()).isEqualTo(before.number() + 1);
    for (Shard shard : world.newest().shards()) {
      assertThat(shard.complete())
          .isEqualTo(shard.group().stream().filter(id -> id.number() > 0).toList());
    }
  }

  @Test
  void anotherClusterAndGarbageAreIgnored() {
    World world = World.running(1, 3);
    Host host = world.any();
    Roster foreign = World.running(1, 4).newest();
    WireWriter out = new WireWriter();
    new Letter(
            foreign.levels().floor(), foreign.cluster(), 99, 0, new Message.Newest(foreign, false))
        .write(out);
    host.membership().receive("n:1", new WireReader(out.toBytes()));
    assertThat(host.log.getLast()).contains("another cluster");
    world.assertStill(11_000);
    WireReader cutShort = new WireReader(Arrays.copyOf(out.toBytes(), 20));
    assertThatThrownBy(() -> host.membership().receive("n:1", cutShort))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void theFilesStaySmallThroughManyRostersAndBallots() {
    World world = World.running(1, 3);
    Host host = world.any();
    for (int time = 0; time < 50; time++) {
      host.membership().linkBroken(world.any().address);
      world.run(3_000);
    }
    long size = host.disk.size(host.disk.list().getLast());
    world.drops = (_, message) -> message instanceof Message.Promise;
    world.hosts.forEach(each -> each.membership().linkBroken(host.address));
    world.run(3_000_000);
    assertThat(host.disk.list()).hasSize(1);
    assertThat(host.disk.size(host.disk.list().getLast())).isLessThan(size + 2_000);
  }
}
