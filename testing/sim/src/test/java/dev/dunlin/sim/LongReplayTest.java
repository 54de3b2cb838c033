package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.sim.world.Cluster;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Seeds make cuts so often that a new owner's tables are up to date as soon as they are open. */
class LongReplayTest {
  private static final long SECOND = 1_000_000;
  private static final long HEAP_BYTES = 1L << 30;

  @Test
  void aNewOwnerJudgesNoWriteByRowsThatWereDeletedLater() {
    Console console =
        Console.quick(
            5, Settings.DEFAULT.withEpochMillis(1).withCheckpointMillis(600_000), HEAP_BYTES);
    Database database = console.cluster.processes().getFirst().database();
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)");
    console.define(
        database, "CREATE MATERIALIZED VIEW c AS SELECT k % 7, count(*) FROM t GROUP BY 1");
    String insert =
        IntStream.range(0, 100)
            .mapToObj(key -> "(" + key + ", 'old')")
            .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", ""));
    long sequence = 0;
    console.write(database, ++sequence, insert);
    for (int key = 100; key < 1_600; key++) {
      console.write(database, ++sequence, "INSERT INTO t VALUES (" + key + ", NULL)");
      console.scheduler.runFor(SECOND / 100);
    }
    for (int key = 0; key < 100; key++) {
      console.write(database, ++sequence, "DELETE FROM t WHERE k = " + key);
    }
    // Congested links hold the replay up.
    console.cluster.processes().forEach(process -> process.setLinkBacklog(HEAP_BYTES / 8));
    console.cluster.stop(console.cluster.machines().getLast(), Cluster.Ending.KILL);
    CompletableFuture<Database.Saved> again =
        console.startWrite(database, ++sequence, insert.replace("old", "new"));
    console.scheduler.runFor(2 * SECOND);
    console.cluster.processes().forEach(process -> process.setLinkBacklog(0));
    assertThat(console.outcome(again)).isEqualTo(Console.DONE);
    assertThat(console.countRows(database, "SELECT * FROM t")).isEqualTo(1_600);
  }
}
