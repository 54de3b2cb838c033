package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.overlay.Roster;
import dev.dunlin.sim.client.Bystander;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sim.world.Speed;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Four shards on one hop, so that a round which one spare opens is open at every other owner. */
class NeedlessTermTest {
  private static final long SECOND = 1_000_000;

  /** The first byte of what the runners of a shard tell each other. */
  private static final byte COPIES_TAG = 7;

  private final Console console = Console.withSpares(12, 4, Settings.DEFAULT);
  private final Cluster cluster = console.cluster;

  private final NodeProcess home = runner(0, 0);
  private final Bystander bystander;

  NeedlessTermTest() {
    Bystander.DEFINITIONS.forEach(sql -> console.define(home.database(), sql));
    bystander = new Bystander(console.scheduler, home.database());
    console.awaitUntil(
        () -> cluster.processes().stream().filter(this::isRunningSpare).count() == 8);
    for (Machine machine : List.of(runner(3, 1).machine(), runner(3, 2).machine())) {
      cluster.stop(machine, Cluster.Ending.KILL);
      cluster.start(machine);
      machine.process().orElseThrow().ignore(message -> message[0] == COPIES_TAG);
      console.awaitUntil(cluster::isHealthy);
    }
  }

  @AfterEach
  void allResultsAreRight() {
    bystander.stopWriting();
    console.awaitUntil(bystander::hasAllResults);
    bystander.requireRightResults();
  }

  @Test
  void aSpareThatLagsThroughANewRoutingTermCostsNoOtherOne() {
    holdCheckpoints();
    runner(1, 1).stallWorkers(2 * SECOND);
    console.scheduler.runFor(SECOND);
    long routing = beginRoutingTerm();
    console.scheduler.runFor(2 * SECOND);

    cluster.stop(runner(2, 0).machine(), Cluster.Ending.KILL);
    console.scheduler.runFor(3 * SECOND);
    assertThat(roster().routing()).isEqualTo(routing);
  }

  @Test
  void aPromotedSpareStillSendsTheOldEpochsThatItHadYetToRun() {
    holdCheckpoints();
    List.of(runner(3, 0), runner(3, 1), runner(3, 2))
        .forEach(node -> node.stallWorkers(3 * SECOND));
    console.scheduler.runFor(SECOND / 2);
    long routing = beginRoutingTerm();
    console.scheduler.runFor(SECOND / 2);

    List.of(runner(2, 1), runner(2, 2)).forEach(node -> node.stallWorkers(4 * SECOND));
    cluster.stop(runner(2, 0).machine(), Cluster.Ending.KILL);
    console.scheduler.runFor(5 * SECOND);
    assertThat(roster().routing()).isEqualTo(routing);
  }

  @Test
  void aRoutingTermWaitsForNoOwnerThatLagsBehindItsSpares() {
    runner(2, 0).stallWorkers(6 * SECOND);
    console.scheduler.runFor(SECOND);
    long sinceMicros = console.scheduler.nowMicros();
    beginRoutingTerm();
    console.scheduler.runFor(2 * SECOND);

    bystander.stopWriting();
    console.awaitUntil(bystander::hasAllResults);
    assertThat(bystander.waitsSince(sinceMicros).longestMillis()).isLessThan(1_000);
  }

  @Test
  void aSlowOwnerHandsOverOnlyOnceAnotherHasReplayed() {
    NodeProcess slow = runner(2, 0);
    slow.machine().setSpeed(Speed.USUAL.withRowNanos(4_000_000));
    assertThat(console.scheduler.runUntil(() -> asksToHandOver(slow), 60 * SECOND)).isTrue();
    // Its spares would otherwise take the shard before the routing term has begun.
    List<NodeProcess> spares = List.of(runner(2, 1), runner(2, 2));
    spares.forEach(node -> node.hold(_ -> true));
    console.scheduler.after(SECOND, () -> spares.forEach(node -> node.hold(_ -> false)));
    List.of(runner(3, 1), runner(3, 2)).forEach(node -> node.stallWorkers(7 * SECOND));
    long routing = beginRoutingTerm();

    console.scheduler.runFor(6 * SECOND);
    assertThat(runner(2, 0)).isEqualTo(slow);
    assertThat(roster().shards().get(2).successor()).isPresent();

    console.awaitUntil(() -> !runner(2, 0).equals(slow));
    console.scheduler.runFor(SECOND);

    assertThat(roster().routing()).isEqualTo(routing);
  }

  /** Rounds are forgotten at a checkpoint, and a replay begins there. */
  private void holdCheckpoints() {
    home.machine().checkpoints().gate().shut();
  }

  /** Kills the owner whose spares have never heard from it, and so do not run. */
  private long beginRoutingTerm() {
    long before = roster().routing();
    cluster.stop(runner(3, 0).machine(), Cluster.Ending.KILL);
    console.awaitUntil(() -> roster().routing() > before);
    return roster().routing();
  }

  private static boolean asksToHandOver(NodeProcess owner) {
    return owner.logLines().stream().anyMatch(line -> line.contains("asks to hand its shard over"));
  }

  private boolean isRunningSpare(NodeProcess process) {
    return process.spareLagMillis().isPresent();
  }

  private NodeProcess runner(int shard, int rank) {
    Roster roster = roster();
    return cluster
        .machine(roster, roster.shards().get(shard).group().get(rank))
        .process()
        .orElseThrow();
  }

  private Roster roster() {
    return cluster.rosters().newest();
  }
}
