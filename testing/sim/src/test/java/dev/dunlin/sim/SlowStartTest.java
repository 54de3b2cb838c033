package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.sim.client.Bystander;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import org.junit.jupiter.api.Test;

class SlowStartTest {
  private static final long SECOND = 1_000_000;

  @Test
  void aGuestThatLoadsTheCatalogLastAfterAColdStartIsNotVotedOut() {
    Console console = Console.withSpares(7, 2, Settings.DEFAULT);
    Cluster cluster = console.cluster;
    Bystander.DEFINITIONS.forEach(
        sql -> console.define(cluster.processes().getFirst().database(), sql));
    console.write(cluster.processes().getFirst().database(), 1, "INSERT INTO probes VALUES (1, 1)");
    console.scheduler.runFor(6 * SECOND);
    Machine last =
        cluster.machine(
            cluster.rosters().newest(),
            cluster.rosters().newest().shards().getLast().group().getLast());

    cluster.machines().forEach(node -> cluster.stop(node, Cluster.Ending.KILL));
    cluster.machines().forEach(cluster::start);
    cluster
        .processes()
        .forEach(node -> node.stallWorkers((node.machine().equals(last) ? 20 : 3) * SECOND));
    console.awaitUntil(() -> cluster.isSeated(last));

    assertThat(console.scheduler.poll(() -> !cluster.isSeated(last), 25 * SECOND)).isFalse();
  }
}
