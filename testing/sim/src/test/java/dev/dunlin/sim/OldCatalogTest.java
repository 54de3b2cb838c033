package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A node that owns no shard hears of no definition, even if it stays a member. */
class OldCatalogTest {
  private static final long LAG_MICROS = 1_000_000;

  @Test
  void aSlowNodeGivesUpItsCatalogAndWhatWasBoundByIt() {
    Console console = Console.quick(5, Settings.DEFAULT, 2L << 30);
    NodeProcess slow = console.cluster.processes().getFirst();
    Database database = slow.database();
    Database other = console.cluster.processes().getLast().database();
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY)");
    Statement.Write insert = (Statement.Write) Console.bind(database, "INSERT INTO t VALUES (1)");
    Caller caller = database.caller();

    slow.machine().drives().forEach(drive -> drive.addLag(LAG_MICROS));
    console.awaitUntil(() ->
        database.status().roster().shards().stream()
            .noneMatch(shard -> shard.owner().equals(database.status().node())));
    console.define(other, "ALTER TABLE t ADD COLUMN added INT");
    assertThatThrownBy(database::catalog).hasMessageContaining("not available");

    slow.machine().drives().forEach(drive -> drive.addLag(-LAG_MICROS));
    assertThat(console.scheduler.poll(slow::isReady, 600_000_000)).isTrue();
    assertThat(database.catalog().find("t").orElseThrow().fields()).hasSize(2);
    Database.Write write =
        new Database.Write(Optional.empty(), insert.table(), insert.mutation(), false);
    assertThat(console.outcome(database.write(write, caller))).isEqualTo(SqlState.UNAVAILABLE);
  }

  @Test
  void aWriteThatWouldOverwriteIsNotBegunOnceItsClientHasSentItsLastByte() {
    Console console = Console.quick(3, Settings.DEFAULT, 2L << 30);
    Database database = console.cluster.processes().getFirst().database();
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, n INT)");
    Caller leaving = new Caller(database.tenure(), () -> Caller.Presence.LEAVING);
    List<String> outcomes = new ArrayList<>();
    for (String sql : List.of("INSERT INTO t VALUES (1, 1)", "UPDATE t SET n = 2 WHERE k = 1")) {
      Statement.Write bound = (Statement.Write) Console.bind(database, sql);
      Database.Write write =
          new Database.Write(Optional.empty(), bound.table(), bound.mutation(), false);
      outcomes.add(console.outcome(database.write(write, leaving)));
    }
    assertThat(outcomes).containsExactly(Console.DONE, SqlState.UNAVAILABLE);
  }
}
