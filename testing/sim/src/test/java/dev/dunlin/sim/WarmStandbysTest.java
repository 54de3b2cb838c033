package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.sim.client.Bystander;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Delay;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.NodeProcess;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WarmStandbysTest {
  private static final long SECOND = 1_000_000;
  private static final int SHARDS_PER_NODE = 6;

  /** A node that has just returned is in the same state, and the next fault may come soon. */
  @Test
  void aNodeWithTimeToSpareWarmsAllItsStandbysWithinAFewCheckpoints() {
    Delay quick = new Delay(500, 1000, 10_000);
    Console console =
        new Console(
            new Layout(
                4, 32, SHARDS_PER_NODE, 2, false, Settings.DEFAULT, quick, quick, quick, 100),
            new SplittableRandom(1));
    Cluster cluster = console.cluster;
    NodeProcess home = cluster.processes().getFirst();
    Bystander.DEFINITIONS.forEach(sql -> console.define(home.database(), sql));
    Bystander bystander = new Bystander(console.scheduler, home.database());
    console.scheduler.runFor(11 * SECOND);

    cluster.stop(cluster.machines().getLast(), Cluster.Ending.KILL);
    console.scheduler.runFor(SECOND);
    bystander.stopWriting();
    console.awaitUntil(bystander::hasAllResults);

    bystander.requireRightResults();
    assertThat(cluster.processes().stream().flatMap(process -> process.logLines().stream()))
        .filteredOn(line -> line.contains("starts from its standby"))
        .hasSize(SHARDS_PER_NODE);
  }
}
