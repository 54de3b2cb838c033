package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.sim.client.Bystander;
import dev.dunlin.sim.world.NodeProcess;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All epochs wait while the nodes write a snapshot of the catalog. */
class CatalogLullTest {
  private static final long SECOND = 1_000_000;
  private static final Settings USUAL = Settings.DEFAULT;

  @Test
  void withSparesASnapshotThatCanWaitIsTakenOnlyOnceBulkWritesPause() {
    Settings settings =
        new Settings(
            USUAL.epochMillis(),
            USUAL.checkpointMillis(),
            USUAL.log(),
            USUAL.checkpoints(),
            USUAL.builds(),
            32_000,
            USUAL.lifetimes());
    Console console = Console.withSpares(6, 2, settings);
    NodeProcess node = console.cluster.processes().getFirst();
    Bystander.DEFINITIONS.forEach(sql -> console.define(node.database(), sql));
    Bystander load = new Bystander(console.scheduler, List.of(node.database()), 10_000, 64);
    console.scheduler.runFor(SECOND);
    long before = node.catalogSnapshotEpoch();

    for (int table = 0; table < 20; table++) {
      console.define(
          node.database(),
          "CREATE TABLE t%d (id BIGINT PRIMARY KEY, %s TEXT)".formatted(table, "c".repeat(60)));
    }
    console.scheduler.runFor(6 * SECOND);
    assertThat(node.catalogSnapshotEpoch()).isEqualTo(before);

    load.stopWriting();
    console.awaitUntil(() -> node.catalogSnapshotEpoch() > before);
  }
}
