package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.TrafficClass;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.VersionWaits;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.sim.client.Bystander;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Delay;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.Network;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Nineteen nodes with six shards, whose logs commit on four of seven. */
class WideLogsTest {
  private static final long SECOND = 1_000_000;

  private final Delay quick = new Delay(500, 1000, 5_000);
  private final Console console =
      new Console(
          new Layout(19, 3, 1, 1, false, Settings.DEFAULT, quick, quick, quick, 100, 3),
          new SplittableRandom(1));
  private final Cluster cluster = console.cluster;
  private final Roster roster = cluster.rosters().newest();
  private final Shard shard = roster.shards().getFirst();
  private final Database owner = machine(shard.owner()).process().orElseThrow().database();
  private final Bystander bystander;

  WideLogsTest() {
    Bystander.DEFINITIONS.forEach(sql -> console.define(owner, sql));
    bystander = new Bystander(console.scheduler, owner);
    console.scheduler.runFor(SECOND);
  }

  @Test
  void aWitnessWithASlowDiskHoldsUpNobodyAndIsStillNamed() {
    NodeId slow = shard.witnesses().nodes().getFirst();
    long startMicros = console.scheduler.nowMicros();
    machine(slow).log().addLag(SECOND / 5);
    console.scheduler.runFor(3 * SECOND);

    assertThat(finish(startMicros).longestMillis()).isLessThan(150);
    assertThat(owner.versionWaits().recent())
        .map(VersionWaits.Version::longest)
        .filteredOn(wait -> wait.millis() >= 150)
        .isNotEmpty()
        .allMatch(wait -> wait.node().equals(slow) && wait.step() == VersionWaits.Step.REPLICATION);
  }

  @Test
  void aNewOwnerOpensTheLogThoughAWitnessCannotSync() {
    Shard other = roster.shards().getLast();
    machine(other.witnesses().nodes().getFirst()).log().gate().shut();
    long startMicros = console.scheduler.nowMicros();
    cluster.stop(machine(other.owner()), Cluster.Ending.KILL);
    console.scheduler.runFor(SECOND);

    // A stuck disk is voted out only after 2 s.
    assertThat(finish(startMicros).longestMillis()).isLessThan(1_000);
  }

  @Test
  void aFailoverWaitsForNoFollowersCheckpoints() {
    Machine follower = machine(shard.group().getLast());
    cluster
        .network()
        .begin(
            new Network.Loss(follower, message -> TrafficClass.of(message) == TrafficClass.BULK));
    long startMicros = console.scheduler.nowMicros();
    cluster.stop(machine(roster.shards().getLast().owner()), Cluster.Ending.KILL);
    console.scheduler.runFor(SECOND);

    assertThat(finish(startMicros).longestMillis()).isLessThan(1_000);
  }

  @Test
  void aShardIsNotShownAsWholeUntilItsNewWitnessHasCaughtUp() {
    NodeId victim = shard.witnesses().nodes().getFirst();
    cluster.stop(machine(victim), Cluster.Ending.KILL);
    console.awaitUntil(() -> !shownShard().keepers().contains(victim));
    assertThat(shownShard().complete()).hasSize(3);
    assertThat(owner.status().completeCount(shownShard())).isEqualTo(2);

    console.awaitUntil(() -> owner.status().completeCount(shownShard()) == 3);
    assertThat(shownShard().keepers()).hasSize(7);
  }

  private Shard shownShard() {
    return owner.status().roster().shards().getFirst();
  }

  private Bystander.Waits finish(long sinceMicros) {
    bystander.stopWriting();
    console.awaitUntil(bystander::hasAllResults);
    bystander.requireRightResults();
    return bystander.waitsSince(sinceMicros);
  }

  private Machine machine(NodeId node) {
    return cluster.machine(roster, node);
  }
}
