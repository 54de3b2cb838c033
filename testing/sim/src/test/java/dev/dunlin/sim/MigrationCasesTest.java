package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.catalog.DraftCatalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Migrations;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Schemas;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrations that race with other definitions, and with failures. */
class MigrationCasesTest {
  private static final long SECOND = 1_000_000;
  private static final String WIDEN = "ALTER TABLE t ALTER n DROP NOT NULL, ALTER n TYPE bigint";

  private static final Settings USUAL = Settings.DEFAULT;
  private static final Settings WITH_EARLY_CATALOG_SNAPSHOTS =
      new Settings(
          USUAL.epochMillis(),
          USUAL.checkpointMillis(),
          USUAL.log(),
          USUAL.checkpoints(),
          USUAL.builds(),
          0,
          USUAL.lifetimes());

  private final Console console = Console.quick(4, WITH_EARLY_CATALOG_SNAPSHOTS, 1L << 30);

  MigrationCasesTest() {
    console.define(
        database(1), "CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL, m INT NOT NULL)");
    console.write(database(1), 0, "INSERT INTO t VALUES (1, 1, 1), (2, 2, 2)");
    console.define(database(1), "CREATE VIEW plain AS SELECT id, m FROM t");
    console.define(database(1), "CREATE MATERIALIZED VIEW one AS SELECT 1 AS k");
    console.define(
        database(1),
        "CREATE MATERIALIZED VIEW v AS SELECT id FROM t, one WHERE id + 10 NOT IN (SELECT n FROM t)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE t ALTER m DROP NOT NULL | CREATE MATERIALIZED VIEW late AS SELECT count(m) FROM t
          ALTER TABLE t ALTER m TYPE bigint | CREATE MATERIALIZED VIEW late AS SELECT sum(m) FROM plain
          ALTER TABLE t ALTER m TYPE bigint | CREATE VIEW late AS SELECT m FROM plain
          ALTER TABLE t RENAME m TO x | CREATE VIEW late AS SELECT m FROM t
          ALTER TABLE t RENAME TO u | CREATE VIEW late AS SELECT m FROM t
          ALTER TABLE t RENAME TO u | CREATE OR REPLACE MATERIALIZED VIEW one AS SELECT 2 AS k
          CREATE MATERIALIZED VIEW first AS SELECT count(m) FROM plain | ALTER TABLE t ALTER m DROP NOT NULL
          ALTER TABLE t ALTER m TYPE bigint | ALTER TABLE t ALTER m SET DEFAULT 3
          """)
  void theLoserOfARaceMustBeBoundAgain(String winner, String loser) {
    Definition bound = bind(loser);
    console.define(database(1), winner);
    assertThat(console.outcome(database(1).define(bound))).isEqualTo("40001");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 30, 1000})
  void aTableAndItsViewsChangeTogetherOrNotAtAll(int millisToCrash) {
    Definition.Batch commit =
        new Definition.Batch(
            List.of(),
            List.of(bind(WIDEN)),
            List.of(DraftCatalog.FIRST_NUMBER),
            Optional.of(database(1).stagedNames().take()),
            List.of());
    console.await(database(1).define(new Definition.Prepare(commit)));
    CompletableFuture<Database.Defined> answer = database(1).define(commit);
    console.scheduler.runFor(millisToCrash * SECOND / 1000);
    boolean isAcknowledged = answer.isDone();
    restartAll();

    boolean isMade = database(1).catalog().find("t").orElseThrow().fields().get(1).nullable();
    assertThat(isMade).isIn(true, isAcknowledged);
    assertThat(database(1).catalog().find("v").orElseThrow().queryVersion())
        .isEqualTo(isMade ? 2 : 1);
    console.write(
        database(1), 1, "INSERT INTO t VALUES (3, %s, 3)".formatted(isMade ? "NULL" : "3"));
    assertThat(console.countRows(database(2), "TABLE v")).isEqualTo(isMade ? 0 : 3);
  }

  @Test
  void namesAndDroppedColumnsOutlastARestart() {
    for (String sql :
        List.of(
            "DROP VIEW plain",
            "CREATE SCHEMA s",
            "GRANT USAGE ON SCHEMA s TO PUBLIC",
            "COMMENT ON TABLE t IS 'kept'",
            "ALTER TABLE t DROP m",
            "ALTER TABLE t RENAME n TO m",
            "ALTER TABLE t RENAME TO u")) {
      console.define(database(1), sql);
    }
    // So many definitions bring a catalog snapshot, which the restart then begins with.
    for (int round = 0; round < 100; round++) {
      console.define(database(1), "ALTER TABLE u ALTER m SET DEFAULT " + round);
    }
    Migrations before = database(1).catalog().migrations();
    Schemas schemas = database(1).catalog().access().schemas();
    console.scheduler.runFor(70 * SECOND);
    restartAll();
    assertThat(database(1).catalog().migrations()).isEqualTo(before);
    assertThat(database(1).catalog().access().schemas()).isEqualTo(schemas);
    assertThat(database(1).catalog().access().comments().on("u", 0)).contains("kept");
    console.define(database(1), "CREATE OR REPLACE MATERIALIZED VIEW one AS SELECT 2 AS k");
    console.write(database(1), 1, "INSERT INTO u VALUES (3, 11)");
    assertThat(console.countRows(database(2), "SELECT FROM v WHERE id > 1")).isEqualTo(2);
    assertThat(console.countRows(database(2), "TABLE v")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE s.x (n INT)",
        "CREATE VIEW s.x AS SELECT 1",
        "CREATE MATERIALIZED VIEW s.x AS TABLE t",
        "ALTER TABLE t SET SCHEMA s"
      })
  void nothingEntersASchemaThatHasBeenDropped(String loser) {
    console.define(database(1), "CREATE SCHEMA s");
    Definition bound = bind(loser);
    console.define(database(1), "DROP SCHEMA s");
    assertThat(console.outcome(database(1).define(bound))).isEqualTo("3F000");
  }

  private void restartAll() {
    console.cluster.machines().forEach(one -> console.cluster.stop(one, Cluster.Ending.POWER_OFF));
    console.cluster.machines().forEach(console.cluster::start);
    console.awaitUntil(console.cluster::isHealthy);
    console.scheduler.runFor(15 * SECOND);
  }

  private Definition bind(String sql) {
    return ((Statement.Define) Console.bind(database(1), sql)).definition();
  }

  private Database database(int node) {
    return console.cluster.machines().get(node).process().orElseThrow().database();
  }

  @Test
  void aPreparedCommitLiftsNoConstraint() {
    Definition.Batch commit =
        new Definition.Batch(
            List.of(),
            List.of(bind("ALTER TABLE t ADD x INT"), bind("ALTER TABLE t ALTER m DROP NOT NULL")),
            List.of(DraftCatalog.FIRST_NUMBER, DraftCatalog.FIRST_NUMBER),
            Optional.of(database(1).stagedNames().take()),
            List.of());
    console.await(database(1).define(new Definition.Prepare(commit)));
    Statement.Write update =
        (Statement.Write) Console.bind(database(1), "UPDATE t SET m = NULL WHERE id = 1");
    Database.Write write =
        new Database.Write(Optional.empty(), update.table(), update.mutation(), false);
    assertThat(console.outcome(database(1).write(write))).isEqualTo("23502");
  }

  @Test
  void aCommitsOwnMigrationDoesNotPassForAnothers() {
    Relation.PlainView view =
        (Relation.PlainView)
            ((Definition.Create) bind("CREATE VIEW late AS SELECT m FROM t")).relation();
    Relation.PlainView.Input input = view.inputs().getFirst();
    Relation.PlainView.Input inDraft =
        new Relation.PlainView.Input("t", input.id(), input.columns(), input.boundAt() + 1);
    console.define(database(1), "CREATE TABLE u (a INT)");
    Definition.Batch commit =
        new Definition.Batch(
            List.of(),
            List.of(
                bind("ALTER TABLE u RENAME a TO b"),
                new Definition.Create(view.with("late", view.fields(), List.of(inDraft)), false)),
            List.of(DraftCatalog.FIRST_NUMBER, DraftCatalog.FIRST_NUMBER),
            Optional.empty(),
            List.of());
    console.define(database(1), "ALTER TABLE t ALTER m TYPE bigint");
    assertThat(console.outcome(database(1).define(commit))).isEqualTo("40001");
  }
}
