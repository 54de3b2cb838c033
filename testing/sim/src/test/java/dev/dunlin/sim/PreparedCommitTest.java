package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.DraftCatalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit that adds a column and replaces a view has been prepared. Then nodes fail. */
class PreparedCommitTest {
  private static final long SECOND = 1_000_000;

  // The columns of the table, and the rows of the view.
  private static final List<Integer> BEFORE = List.of(1, 3);
  private static final List<Integer> AFTER = List.of(2, 2);

  private final Console console = Console.quick(4, Settings.DEFAULT, 1L << 30);
  private final Definition.Batch commit;

  PreparedCommitTest() {
    console.define(database(1), "CREATE TABLE t (k INT PRIMARY KEY)");
    console.define(database(1), "CREATE MATERIALIZED VIEW v AS SELECT k FROM t");
    console.write(database(1), 1, "INSERT INTO t VALUES (1), (2)");
    commit =
        new Definition.Batch(
            List.of(),
            List.of(
                bind("ALTER TABLE t ADD COLUMN m INT"),
                bind("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT k FROM t WHERE k > 1")),
            List.of(DraftCatalog.FIRST_NUMBER, DraftCatalog.FIRST_NUMBER),
            Optional.of(database(1).stagedNames().take()),
            List.of());
    console.await(database(1).define(new Definition.Prepare(commit)));
    console.write(database(2), 2, "INSERT INTO t VALUES (3)");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 30, 1000})
  void allOfItIsMadeOrNone(int millisToCrash) {
    assertThat(state()).isEqualTo(BEFORE);
    CompletableFuture<Database.Defined> answer = database(1).define(commit);
    console.scheduler.runFor(millisToCrash * SECOND / 1000);
    boolean isAcknowledged = answer.isDone();
    console.cluster.stop(console.cluster.machines().get(1), Cluster.Ending.KILL);
    console.scheduler.runFor(15 * SECOND);

    assertThat(state()).isIn(isAcknowledged ? List.of(AFTER) : List.of(BEFORE, AFTER));
    assertThat(isNothingPrepared()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCheckpointBetweenItsTwoPhasesChangesNothing(boolean commits) {
    console.scheduler.runFor(70 * SECOND);
    if (commits) {
      console.await(database(1).define(commit));
    }
    console.cluster.machines().forEach(one -> console.cluster.stop(one, Cluster.Ending.KILL));
    console.cluster.machines().forEach(console.cluster::start);
    console.awaitUntil(console.cluster::isHealthy);
    console.awaitUntil(this::isNothingPrepared);

    assertThat(state()).isEqualTo(commits ? AFTER : BEFORE);
  }

  private boolean isNothingPrepared() {
    return ((CatalogVersion) database(2).catalog()).holders().isEmpty()
        && database(2).viewStates().isEmpty();
  }

  private List<Integer> state() {
    return List.of(
        database(2).catalog().find("t").orElseThrow().fields().size(),
        console.countRows(database(2), "TABLE v"));
  }

  private Definition bind(String sql) {
    return ((Statement.Define) Console.bind(database(1), sql)).definition();
  }

  private Database database(int node) {
    return console.cluster.machines().get(node).process().orElseThrow().database();
  }
}
