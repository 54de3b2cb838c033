package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.SealPause;
import dev.dunlin.plan.StagedName;
import dev.dunlin.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A search on one node has large writes on another put off their commits. */
class SealPauseTest {
  private final Console console = Console.quick(3, Settings.DEFAULT, 1L << 30);
  private final Database searcher = console.cluster.processes().getFirst().database();
  private final Database writer = console.cluster.processes().getLast().database();

  @Test
  void onlyWritesOfItsTablesWaitAndOnlyUntilItIsReleased() {
    console.define(writer, "CREATE TABLE other (k INT PRIMARY KEY)");
    StagedName name = pauseNewTable();
    CompletableFuture<?> paused = writeInStages("t");
    console.await(writeInStages("other"));
    console.scheduler.runFor(5_000_000);
    assertThat(console.countRows(searcher, "TABLE t")).isZero();

    searcher.stagedNames().release(name);
    console.scheduler.runFor(5_000_000);
    assertThat(paused).isCompleted();
    assertThat(console.countRows(searcher, "TABLE t")).isEqualTo(2);
    assertThat(searcher.catalog().relations()).hasSize(2);
  }

  @Test
  void oneThatLastsStopsNoWriteForGood() {
    var _ = pauseNewTable();
    assertThat(console.outcome(writeInStages("t"))).isEqualTo(Console.DONE);
  }

  private StagedName pauseNewTable() {
    console.define(searcher, "CREATE TABLE t (k INT PRIMARY KEY)");
    StagedName name = searcher.stagedNames().take();
    console.await(
        searcher.define(
            new Definition.Create(
                SealPause.tableFor(name, List.of(searcher.catalog().find("t").orElseThrow().id())),
                false)));
    console.scheduler.runFor(100_000);
    return name;
  }

  private CompletableFuture<?> writeInStages(String table) {
    Statement.Write insert =
        (Statement.Write) Console.bind(writer, "INSERT INTO " + table + " VALUES (1), (2)");
    Database.Staging staging =
        console.await(writer.stage(List.of(insert.table()), Optional.empty(), writer.caller()));
    console.await(
        writer.write(
            new Database.Write(Optional.empty(), insert.table(), insert.mutation(), false)
                .into(staging)));
    return writer.commit(
        Database.Commit.of(staging, Optional.empty(), Optional.empty()), writer.caller());
  }
}
