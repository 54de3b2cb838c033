package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.SqlState;
import dev.dunlin.membership.Membership;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.sim.client.Workload;
import dev.dunlin.sim.fault.Fault;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.Network;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sim.world.Rosters;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Faults at moments that seeds reach only by luck. Each case runs under load and under every
 * invariant, and ends as any run does.
 */
class FaultCasesTest {
  private static final int SEEDS = 4;
  private static final long SECOND = 1_000_000;

  @Test
  void powerIsCutJustAfterAnAcknowledgment() {
    play(stage -> {
      long saved = count(stage, "writes saved");
      assertThat(stage.scheduler.runUntil(() -> count(stage, "writes saved") > saved, 10 * SECOND))
          .isTrue();
      restart(stage, stage.cluster.machines(), () -> {});
    });
  }

  /** Only the voters' disks then know what was decided. */
  @Test
  void powerIsCutTheMomentThatARosterIsDecided() {
    play(
        3,
        stage -> {
          for (int cuts = 0; cuts < 20; cuts++) {
            restart(stage, stage.cluster.machines(), () -> {});
            awaitNextRoster(stage);
          }
        });
  }

  @Test
  void aReplicaWithAFlippedBitOwnsTheShard() {
    play(stage -> {
      Machine owner = group(stage).getFirst();
      restart(
          stage,
          stage.cluster.machines(),
          () -> {
            String file =
                owner.log().list().stream()
                    .max(Comparator.comparingLong(owner.log()::size))
                    .orElseThrow();
            owner.log().flipBit(file, owner.log().size(file) / 2, 3);
          });
      stage.awaitService();
      assertThat(group(stage).getFirst()).isEqualTo(owner);
    });
  }

  @Test
  void anOwnerIsIsolated() {
    play(stage -> {
      Machine owner = group(stage).getFirst();
      Network.Split split = split(stage, List.of(owner));
      stage.awaitServiceWithout(owner);
      stage.scheduler.runFor(4 * SECOND);
      assertThat(owner.process().orElseThrow().isReady()).isFalse();
      stage.cluster.network().free(split);
    });
  }

  @Test
  void aWholeGroupTakesWritesInTheMinorityBeforeAnyoneNotices() {
    play(stage -> {
      Network.Split split = split(stage, group(stage));
      stage.scheduler.runFor(15 * SECOND);
      assertThat(stage.cluster.isServing()).isFalse();
      stage.cluster.network().free(split);
    });
  }

  @Test
  void oldMessagesComeAfterARestart() {
    play(stage -> {
      restart(stage, stage.cluster.machines(), () -> {});
      stage.inject(Fault.ECHO);
      stage.awaitService();
      stage.inject(Fault.ECHO);
    });
  }

  @Test
  void nodesAreKilledDuringRecoveryAndAgain() {
    play(stage -> {
      for (int kills = 0; kills < 4; kills++) {
        restart(stage, List.of(group(stage).get(kills / 2)), () -> {});
        awaitNextRoster(stage);
        stage.scheduler.runFor(kills * 5_000L);
      }
    });
  }

  @Test
  void linksAreBlockedOneByOneAndFreedInRandomOrder() {
    play(stage -> stage.inject(Fault.BLOCK_LINKS));
  }

  @Test
  void nodesPauseAndDieWhileClientsRetry() {
    play(stage -> {
      for (int round = 0; round < 3; round++) {
        stage.inject(Fault.PAUSE);
        stage.scheduler.runFor(SECOND / 2);
        stage.inject(Fault.CRASH_ONE);
        stage.scheduler.runFor(SECOND);
      }
      stage.awaitService();
      assertThat(count(stage, "repeats answered")).isPositive();
    });
  }

  @Test
  void inARollingRestartEachNodeIsDownInAnActiveRosterBeforeItEnds() {
    play(
        5,
        stage -> {
          for (Machine machine : stage.cluster.machines()) {
            Roster last = handOver(stage, List.of(machine)).getFirst();
            assertThat(last.isActive()).isTrue();
            assertThat(last.memberAt(machine.address()).orElseThrow().isUp()).isFalse();
            stage.cluster.start(machine);
            stage.awaitHealth();
          }
        });
  }

  @Test
  void nodesThatAreAllToldToStopDoNotWaitForEachOther() {
    play(stage -> {
      handOver(stage, stage.cluster.machines());
      stage.cluster.machines().forEach(stage.cluster::start);
    });
  }

  @Test
  void twoReplicasThatForgotOneWriteWaitForTheThird() {
    play(
        5,
        stage -> {
          stage.rollBackTwo(SECOND / 100);
          assertThat(count(stage, "faults of kind " + Fault.ROLL_BACK_TWO)).isOne();
        });
  }

  @Test
  void twoWipedReplicasWaitForTheThird() {
    play(stage -> {
      List<Machine> group = group(stage);
      stage.cluster.stop(group.getLast(), Cluster.Ending.POWER_OFF);
      List<Machine> wiped = group.subList(0, 2);
      restart(
          stage,
          wiped,
          () -> wiped.forEach(machine -> machine.restore(Machine.Backup.EMPTY, machine.drives())));
      stage.scheduler.runFor(30 * SECOND);
      assertThat(stage.cluster.isServing()).isFalse();
      stage.cluster.start(group.getLast());
    });
  }

  /**
   * The formers may be old copies, and the newcomers have nothing, so only the dead one can tell.
   */
  @Test
  void aShardWaitsForItsLastCompleteReplicaAndFormersServeOnceThatIsRemoved() {
    play(stage -> {
      List<Machine> group = group(stage);
      List<Machine> followers = group.subList(1, 3);
      followers.forEach(machine -> stage.cluster.stop(machine, Cluster.Ending.POWER_OFF));
      assertThat(
              stage.scheduler.runUntil(
                  () -> Collections.disjoint(group(stage), followers), 10 * SECOND))
          .isTrue();
      stage.cluster.stop(group.getFirst(), Cluster.Ending.POWER_OFF);
      followers.forEach(stage.cluster::start);
      stage.scheduler.runFor(30 * SECOND);
      assertThat(stage.cluster.isServing()).isFalse();
      List<Member> awaited = stage.cluster.rosters().newest().awaited();
      assertThat(awaited).extracting(Member::address).containsExactly(group.getFirst().address());
      stage.cluster.retire(group.getFirst(), Cluster.Ending.POWER_OFF);
      remove(stage, awaited.getFirst().id(), true);
    });
  }

  @Test
  void aNearlyFullDiskStopsWritesUntilItHasRoom() {
    play(stage -> {
      Machine full = group(stage).getLast();
      full.setNearlyFull(true);
      stage.scheduler.runFor(3 * SECOND);
      assertThat(count(stage, "calls failed with " + SqlState.DISK_FULL)).isPositive();
      full.setNearlyFull(false);
    });
  }

  @Test
  void oneSurvivorOfThreeIsSalvaged() {
    play(
        3,
        stage -> {
          Machine survivor = group(stage).getLast();
          group(stage)
              .subList(0, 2)
              .forEach(machine -> stage.cluster.retire(machine, Cluster.Ending.POWER_OFF));
          stage.cluster.stop(survivor, Cluster.Ending.KILL);
          Membership.salvage(survivor.roster(), List.of(survivor.address()), false);
          // The command is a process of its own, which now ends.
          stage.cluster.stop(survivor, Cluster.Ending.KILL);
          stage.cluster.start(survivor);
          stage.cluster.addMachine();
          stage.cluster.addMachine();
        });
  }

  /** Two of four could decide nothing, so they must know by then that they are two of three. */
  @Test
  void theFirstNodeToReportARemovalIsDestroyed() {
    play(
        4,
        stage -> {
          Machine gone = group(stage).getFirst();
          NodeId id = stage.cluster.rosters().newest().memberAt(gone.address()).orElseThrow().id();
          stage.cluster.retire(gone, Cluster.Ending.POWER_OFF);
          stage.awaitServiceWithout(gone);
          assertThat(stage.scheduler.runUntil(stage.cluster.rosters()::isWhole, 60 * SECOND))
              .isTrue();
          remove(stage, id, false);
          destroyFirstToReport(stage, id);
        });
  }

  @Test
  void theFirstNodeToReportADrainIsDestroyed() {
    play(
        4,
        stage -> {
          NodeProcess leaver = stage.cluster.processes().getFirst();
          NodeId id = leaver.database().status().node();
          leaver.database().drain(id);
          destroyFirstToReport(stage, id);
        });
  }

  @Test
  void connectionsThatBreakNeedNoRoster() {
    play(
        3,
        stage -> {
          stage.scheduler.runFor(20 * SECOND);
          long roster = stage.cluster.rosters().newest().number();
          for (int round = 0; round < 100; round++) {
            stage.scheduler.runFor(SECOND / 10);
            stage.cluster.network().breakOne();
          }
          stage.awaitService();
          assertThat(stage.cluster.rosters().newest().number()).isEqualTo(roster);
        });
  }

  /** Only after six minutes does a node begin to forget old epochs' exchange messages. */
  @Test
  void rostersStillStartOnNodesThatHaveRunForLong() {
    play(
        3,
        stage -> {
          stage.lull(7 * 60 * SECOND);
          for (int round = 0; round < 10; round++) {
            stage.scheduler.runFor(SECOND);
            // So that a shard finishes an epoch of the last roster under the next.
            stage.cluster.processes().forEach(process -> process.stallOneThread(SECOND / 2));
            stage.scheduler.runFor(SECOND / 5);
            stage.cluster.network().overflowOne();
            stage.scheduler.runFor(SECOND);
            stage.awaitService();
          }
        });
  }

  private static void remove(Stage stage, NodeId node, boolean force) {
    stage.cluster.processes().forEach(process -> process.database().remove(node, force));
  }

  /** What it has sent is lost with it, and a node that has left is switched off. */
  private static void destroyFirstToReport(Stage stage, NodeId leaver) {
    Rosters rosters = stage.cluster.rosters();
    Machine left = stage.cluster.machine(rosters.newest(), leaver);
    assertThat(
            stage.scheduler.runUntil(() -> rosters.newest().member(leaver).isEmpty(), 60 * SECOND))
        .isTrue();
    NodeProcess first =
        stage.cluster.processes().stream()
            .filter(process -> process.roster().number() == rosters.newest().number())
            .findFirst()
            .orElseThrow();
    NodeId id = first.database().status().node();
    Network.Split split = split(stage, List.of(first.machine(), left));
    stage.cluster.retire(first.machine(), Cluster.Ending.POWER_OFF);
    stage.cluster.retire(left, Cluster.Ending.POWER_OFF);
    stage.cluster.addMachine();
    // The two that are left must decide this alone, and only then may the new node join.
    assertThat(
            stage.scheduler.runUntil(
                () -> !rosters.newest().member(id).orElseThrow().isUp(), 10 * SECOND))
        .isTrue();
    remove(stage, id, false);
    stage.awaitServiceWithout(first.machine());
    stage.cluster.network().free(split);
  }

  private static void play(Consumer<Stage> script) {
    play(9, script);
  }

  /** Plays a script on a healthy cluster. */
  static void play(int nodes, Consumer<Stage> script) {
    LongStream.range(0, SEEDS)
        .parallel()
        .forEach(seed -> {
          SplittableRandom random = new SplittableRandom(seed);
          Stage stage =
              new Stage(
                  Layout.draw(nodes, random),
                  seed > 0 ? Workload.Mix.LIGHT : Workload.Mix.HEAVY,
                  random,
                  Optional.empty());
          try {
            stage.awaitHealth();
            stage.scheduler.runFor(2 * SECOND);
            script.accept(stage);
            stage.awaitService();
            stage.scheduler.runFor(SECOND);
            stage.finish();
          } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
          }
        });
  }

  /** The first shard's owner, and then its other replicas. */
  private static List<Machine> group(Stage stage) {
    Roster roster = stage.cluster.rosters().newest();
    Shard shard = roster.shards().getFirst();
    return shard.group().stream().map(node -> stage.cluster.machine(roster, node)).toList();
  }

  static void restart(Stage stage, List<Machine> machines, Runnable meanwhile) {
    machines.forEach(machine -> stage.cluster.stop(machine, Cluster.Ending.POWER_OFF));
    meanwhile.run();
    machines.forEach(stage.cluster::start);
  }

  /** Waits until the nodes have ended, and gives the last roster that each knew. */
  private static List<Roster> handOver(Stage stage, List<Machine> machines) {
    List<Roster> last = new ArrayList<>();
    for (Machine machine : machines) {
      NodeProcess process = machine.process().orElseThrow();
      process.handOver(() -> {
        last.add(process.roster());
        stage.cluster.stop(machine, Cluster.Ending.KILL);
      });
    }
    assertThat(stage.scheduler.runUntil(() -> last.size() == machines.size(), 20 * SECOND))
        .isTrue();
    return last;
  }

  private static void awaitNextRoster(Stage stage) {
    Rosters rosters = stage.cluster.rosters();
    long number = rosters.newest().number();
    assertThat(stage.scheduler.runUntil(() -> rosters.newest().number() > number, 30 * SECOND))
        .isTrue();
  }

  private static Network.Split split(Stage stage, List<Machine> side) {
    Network.Split split = new Network.Split(Set.copyOf(side));
    stage.cluster.network().block(split);
    return split;
  }

  private static long count(Stage stage, String what) {
    return stage.checker.tallies().getOrDefault(what, 0L);
  }
}
