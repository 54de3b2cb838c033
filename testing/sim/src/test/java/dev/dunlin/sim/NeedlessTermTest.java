package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.overlay.Roster;
import dev.dunlin.sim.client.Bystander;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.NodeProcess;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Four shards on one hop, so that a round which one spare opens is open at every other owner. */
class NeedlessTermTest {
  private static final long SECOND = 1_000_000;

  private final Console console = Console.withSpares(12, 4, Settings.DEFAULT);
  private final Cluster cluster = console.cluster;

  @Test
  void aSpareThatLagsThroughANewRoutingTermCostsNoOtherOne() {
    NodeProcess home = runner(0, 0);
    Bystander.DEFINITIONS.forEach(sql -> console.define(home.database(), sql));
    Bystander bystander = new Bystander(console.scheduler, home.database());
    console.awaitUntil(
        () -> cluster.processes().stream().filter(this::isRunningSpare).count() == 8);

    // The death of an owner whose spares rest begins a routing term.
    List<NodeProcess> resting = List.of(runner(3, 1), runner(3, 2));
    resting.forEach(spare -> spare.machine().setLoad(0.99));
    console.awaitUntil(() -> resting.stream().noneMatch(this::isRunningSpare));
    // Rounds are forgotten at a checkpoint.
    home.machine().checkpoints().gate().shut();
    runner(1, 1).stallWorkers(2 * SECOND);
    console.scheduler.runFor(SECOND);
    long first = roster().routing();
    cluster.stop(runner(3, 0).machine(), Cluster.Ending.KILL);
    console.awaitUntil(() -> roster().routing() > first);
    console.scheduler.runFor(2 * SECOND);

    long second = roster().routing();
    cluster.stop(runner(2, 0).machine(), Cluster.Ending.KILL);
    console.scheduler.runFor(3 * SECOND);
    assertThat(roster().routing()).isEqualTo(second);
    bystander.stopWriting();
    console.awaitUntil(bystander::hasAllResults);
    bystander.requireRightResults();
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
