package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.SqlState;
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

/** A large write has been committed, and the disks are then at their reserve. */
class CommittedStagesTest {
  private static final long SECOND = 1_000_000;
  private static final WriteId NAME = new WriteId("loader", 1);
  private static final int ROWS = 60_000;
  private static final long RESERVE_BYTES = 64 << 20;

  private final Console console = Console.quick(4, Settings.DEFAULT, 1L << 30);
  private Statement.Write insert;
  private CompletableFuture<Database.Saved> commit;

  @BeforeEach
  void commitAtTheReserve() {
    Database author = database(1);
    console.define(author, "CREATE TABLE t (k INT PRIMARY KEY)");
    console.define(author, "CREATE MATERIALIZED VIEW v AS SELECT k FROM t");
    insert =
        (Statement.Write)
            Console.bind(author, "INSERT INTO t SELECT generate_series(1, %d)".formatted(ROWS));
    Batch rows = console.await(author.read(insert.rows().orElseThrow(), 0, false)).rows();
    Database.Write write =
        new Database.Write(
            Optional.of(NAME),
            insert.table(),
            insert.mutation().withRows(rows),
            false,
            Optional.of(Database.Stretch.WHOLE),
            true);
    Database.Staging staging =
        console.await(author.stage(List.of(insert.table()), write.id(), author.caller()));
    assertThat(console.await(author.write(write.into(staging))).isStaged()).isTrue();

    setFreeBytes(RESERVE_BYTES - (4 << 20));
    console.scheduler.runFor(3 * SECOND);
    Database.Commit seal = Database.Commit.of(staging, Optional.empty(), Optional.empty());
    commit = author.commit(seal, author.caller());
  }

  @Test
  void itsRowsMoveAllTheSame() {
    console.await(commit);
    assertThat(console.countRows(database(2), "SELECT k FROM v")).isEqualTo(ROWS);
    assertThat(console.outcome(console.startWrite(database(2), 1, "INSERT INTO t VALUES (0)")))
        .isEqualTo(SqlState.DISK_FULL);
  }

  @Test
  void theyLeaveRoomForDeletesAndAnotherNodeMovesThemOnceThereIsMore() {
    runOutOfRoom();
    console.write(database(2), 1, "DELETE FROM t WHERE k = 0");
    console.cluster.stop(console.cluster.machines().get(1), Cluster.Ending.KILL);
    setFreeBytes(1L << 40);
    console.scheduler.runFor(30 * SECOND);
    assertThat(console.countRows(database(2), "SELECT k FROM v")).isEqualTo(ROWS);
    assertThat(database(2).catalog().relations()).hasSize(2);
  }

  @Test
  void aRecallWaitsForTheRows() {
    runOutOfRoom();
    CompletableFuture<Database.Saved> recalled = database(1).recall(NAME, insert.table());
    console.scheduler.runFor(5 * SECOND);
    assertThat(recalled).isNotDone();
    setFreeBytes(1L << 40);
    assertThat(console.await(recalled).rowCount()).isEqualTo(ROWS);
    assertThat(console.countRows(database(2), "SELECT k FROM v")).isEqualTo(ROWS);
  }

  /** That node has yet to borrow any room, so it may move them itself. */
  @Test
  void aRecallOnAnotherNodeIsAnsweredOnlyWithAllRows() {
    runOutOfRoom();
    Database.Saved recalled = console.await(database(2).recall(NAME, insert.table()));
    assertThat(recalled.rowCount()).isEqualTo(ROWS);
    assertThat(database(2).catalog().relations()).as("the stage is gone").hasSize(2);
    assertThat(console.countRows(database(2), "SELECT k FROM t")).isEqualTo(ROWS);
  }

  @Test
  void ifNoRoomComesTheViewGivesWayAndIsBuiltAgainLater() {
    runOutOfRoom();
    console.await(commit);
    assertThat(console.countRows(database(2), "SELECT k FROM t")).isEqualTo(ROWS);
    assertThat(database(2).viewStates()).isNotEmpty();
    setFreeBytes(1L << 40);
    console.awaitUntil(() -> database(2).viewStates().isEmpty());
    assertThat(console.countRows(database(2), "SELECT k FROM v")).isEqualTo(ROWS);
  }

  private void runOutOfRoom() {
    for (int reads = 0;
        Moves.countRows(console, database(2), "SELECT k FROM v LIMIT 1") == 0;
        reads++) {
      assertThat(reads).isLessThan(1000);
      console.scheduler.runFor(SECOND / 100);
    }
    setFreeBytes(RESERVE_BYTES / 2 - (2 << 20));
    console.scheduler.runFor(5 * SECOND);
    assertThat(commit).isNotDone();
    assertThat(Moves.countRows(console, database(2), "SELECT k FROM v")).isLessThan(ROWS);
  }

  private void setFreeBytes(long bytes) {
    console
        .cluster
        .machines()
        .forEach(machine -> machine.setDiskBytes(machine.usedBytes() + bytes, RESERVE_BYTES));
  }

  private Database database(int node) {
    return console.cluster.machines().get(node).process().orElseThrow().database();
  }
}
