package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.WriteId;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A large write has been committed, and the disks then have no room for what its view makes. */
class CommittedStagesTest {
  private static final long SECOND = 1_000_000;
  private static final WriteId NAME = new WriteId("loader", 1);

  private final Console console = Console.quick(4, Settings.DEFAULT, 1L << 30);
  private Statement.Write insert;

  @BeforeEach
  void commitOnFullDisks() {
    Database author = database(1);
    console.define(author, "CREATE TABLE t (k INT PRIMARY KEY)");
    console.define(author, "CREATE MATERIALIZED VIEW v AS SELECT k FROM t");
    insert = (Statement.Write) Console.bind(author, "INSERT INTO t VALUES (1), (2), (3), (4)");
    Database.Write write =
        new Database.Write(
            Optional.of(NAME),
            insert.table(),
            insert.mutation(),
            false,
            Optional.of(Database.Stretch.WHOLE),
            true);
    Database.Staging staging =
        console.await(author.stage(List.of(insert.table().id()), write.id(), author.caller()));
    assertThat(console.await(author.write(write.into(staging))).isStaged()).isTrue();
    setNearlyFull(true);
    Database.Commit seal = Database.Commit.of(staging, Optional.empty(), Optional.empty());
    CompletableFuture<Database.Saved> commit = author.commit(seal, author.caller());
    console.scheduler.runFor(5 * SECOND);
    assertThat(commit).isNotDone();
    assertThat(console.countRows(author, "SELECT k FROM v")).isZero();
  }

  @Test
  void anotherNodeMovesTheRowsOnceThereIsRoom() {
    console.cluster.stop(console.cluster.machines().get(1), Cluster.Ending.KILL);
    setNearlyFull(false);
    console.scheduler.runFor(30 * SECOND);
    assertThat(console.countRows(database(2), "SELECT k FROM v")).isEqualTo(4);
    assertThat(database(2).catalog().relations()).hasSize(2);
  }

  @Test
  void aRecallWaitsForTheRows() {
    CompletableFuture<Database.Saved> recalled = database(2).recall(NAME, insert.table());
    console.scheduler.runFor(5 * SECOND);
    assertThat(recalled).isNotDone();
    setNearlyFull(false);
    assertThat(console.await(recalled).rowCount()).isEqualTo(4);
    assertThat(console.countRows(database(2), "SELECT k FROM v")).isEqualTo(4);
  }

  private void setNearlyFull(boolean isFull) {
    console.cluster.machines().forEach(machine -> machine.setNearlyFull(isFull));
    console.scheduler.runFor(3 * SECOND);
  }

  private Database database(int node) {
    return console.cluster.machines().get(node).process().orElseThrow().database();
  }
}
