package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.NodeProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Spares run ahead of every owner, so no owner's recent changes show how much has been let in. */
class LaggingOwnersTest {
  private static final long SECOND = 1_000_000;
  private static final int WRITE_BYTES = 4_000;
  private static final int ROWS_IN_WRITE = 8;

  private final Console console =
      Console.withSpares(6, 2, Settings.DEFAULT, machine -> machine.setHeapBytes(128 << 20));
  private final Database database = console.cluster.processes().getFirst().database();
  private long rowCount;

  @Test
  void writesWaitOnceTheRowsThatWaitForAnOwnerNearItsLimit() {
    console.define(database, "CREATE TABLE t (id BIGINT PRIMARY KEY, memo TEXT)");
    // The spares open at a checkpoint, and only an owner can try the first rows of a new width.
    assertThat(console.outcomes(putFor(3 * SECOND, 100))).containsOnly(Console.DONE);
    assertThat(console.outcomes(putFor(SECOND / 5, WRITE_BYTES))).containsOnly(Console.DONE);

    for (NodeProcess node : console.cluster.processes()) {
      node.stallWorkers(node.progress().isEmpty() ? 0 : 5 * SECOND);
    }
    List<CompletableFuture<Database.Saved>> writes = putFor(4 * SECOND, WRITE_BYTES);

    // Each of the two owners may have 16 MB of recent changes, and a quarter of that waiting.
    long savedBytes =
        WRITE_BYTES
            * writes.stream().filter(write -> write.state() == Future.State.SUCCESS).count();
    assertThat(savedBytes).isBetween(4L << 20, 12L << 20);
    console.scheduler.runFor(5 * SECOND);
    assertThat(console.outcomes(putFor(SECOND / 10, WRITE_BYTES))).containsOnly(Console.DONE);
  }

  private List<CompletableFuture<Database.Saved>> putFor(long micros, int bytes) {
    Relation.Table table = (Relation.Table) database.catalog().find("t").orElseThrow();
    List<CompletableFuture<Database.Saved>> writes = new ArrayList<>();
    for (long passed = 0; passed < micros; passed += SECOND / 1_000) {
      BatchBuilder rows = new BatchBuilder(table.types(), ROWS_IN_WRITE);
      for (int row = 0; row < ROWS_IN_WRITE; row++) {
        rows.add(1, ++rowCount, ("%0" + bytes / ROWS_IN_WRITE + "d").formatted(rowCount));
      }
      writes.add(
          database.write(
              new Database.Write(Optional.empty(), table, new Mutation.Put(rows.build()), false)));
      console.scheduler.runFor(SECOND / 1_000);
    }
    return writes;
  }
}
