package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.outcome;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ForwardingDatabase;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.serve.ClientServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No table or row is lost to a transaction that does not commit. */
class TransactionalDefinitionsTest extends TwoSessions {

  @BeforeEach
  void createTables() throws SQLException {
    run(db, "DROP TABLE IF EXISTS a, b, c CASCADE");
    run(db, "CREATE TABLE a (id INT PRIMARY KEY, at TIMESTAMPTZ); CREATE TABLE b (id INT)");
    run(db, "INSERT INTO a VALUES (1, now() - interval '1 day'); INSERT INTO b VALUES (2)");
  }

  private List<String> saved() throws SQLException {
    return rows(other, "SELECT id FROM a UNION ALL SELECT id FROM b ORDER BY 1");
  }

  private Optional<TableOptions.Retention> retention() {
    return ((Relation.Table) CLUSTER.catalog().find("a").orElseThrow()).options().retention();
  }

  @Test
  void aTableThatIsDroppedAndCreatedAgainChangesOnlyAtTheCommit() throws SQLException {
    String reload = "DROP TABLE a; DROP TABLE b; CREATE TABLE b (id INT); INSERT INTO b VALUES (7)";
    assertThat(stateOf(db, reload + "; INSERT INTO b VALUES ('bad')")).isEqualTo("22P02");
    run(db, "BEGIN;" + reload);
    assertThat(rows(db, "TABLE b")).containsExactly("7");
    assertThat(saved()).containsExactly("1", "2");
    run(db, "ROLLBACK");
    assertThat(saved()).containsExactly("1", "2");

    run(db, "BEGIN;" + reload + "; ALTER TABLE b ADD COLUMN n INT DEFAULT 3; COMMIT");
    assertThat(rows(other, "TABLE b")).containsExactly("7|3");
    assertThat(stateOf(other, "TABLE a")).isEqualTo("42P01");
  }

  /** What other nodes do while the node of the session that ran this is out of service. */
  private static void dropUncommitted(String creation) {
    Database node = CLUSTER.nodes().database(0);
    CatalogVersion catalog = (CatalogVersion) node.catalog();
    List<String> staged =
        catalog.relations().stream()
            .filter(relation -> StagedName.of(relation).isPresent())
            .map(Relation::name)
            .toList();
    Definition drop =
        creation.contains(" AS ")
            ? new Definition.Drop(staged, Relation.Kind.TABLE, true, true)
            : new Definition.Rollback(List.copyOf(catalog.holders()));
    var _ = node.define(drop).join();
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE TABLE c (id INT)", "CREATE TABLE c AS TABLE b"})
  void aTransactionWhoseNewTableWasDroppedReadsNoOther(String creation) throws Exception {
    run(db, "BEGIN;" + creation);
    dropUncommitted(creation);
    run(other, "CREATE TABLE c AS SELECT 9 AS id");

    assertThat(stateOf(db, "TABLE c")).isEqualTo("57P03");
    run(db, "ROLLBACK");
    assertThat(rows(db, "TABLE c")).containsExactly("9");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"INSERT INTO c VALUES (1)", "INSERT INTO c VALUES (1), (2)", "UPDATE c SET n = 1"})
  void aWriteWhoseNewTableIsDroppedMeanwhileBlamesTheFault(String write) throws Exception {
    String creation = "CREATE TABLE c (id INT PRIMARY KEY, n INT)";
    Database database =
        new ForwardingDatabase(CLUSTER.nodes().database(0)) {
          @Override
          public CompletableFuture<Answer> read(Query query, long least, boolean latest) {
            dropUncommitted(creation);
            return super.read(query, least, latest);
          }

          @Override
          public CompletableFuture<Answer> readAnySize(Query query, long least, boolean latest) {
            dropUncommitted(creation);
            return super.readAnySize(query, least, latest);
          }
        };
    try (Connection writer = OneSession.connect(new ClientServer(database, database.memory()))) {
      run(writer, "BEGIN;" + creation);
      assertThat(stateOf(writer, write)).isEqualTo("57P03");
    }
  }

  @Test
  void noOtherDefinitionMakesADropTakeEffect() throws SQLException {
    run(db, "BEGIN; DROP TABLE a; GRANT SELECT ON b TO PUBLIC; SAVEPOINT s");
    run(db, "CREATE VIEW a AS TABLE b");
    assertThat(stateOf(db, "ROLLBACK TO s; ALTER TABLE a ADD COLUMN n INT")).isEqualTo("42P01");
    run(db, "ROLLBACK TO s; CREATE TABLE a (id INT); CREATE VIEW v AS TABLE a");
    assertThat(saved()).containsExactly("1", "2");
  }

  @Test
  void anErrorInATextIsTrueOfTheStatementsBeforeIt() throws SQLException {
    assertThat(stateOf(db, "CREATE TABLE c AS SELECT 1; SELECT 1 / 0")).isEqualTo("22012");
    assertThat(stateOf(other, "TABLE c")).isEqualTo("42P01");
    String bad = "; CREATE VIEW v AS TABLE c; SELECT 1 / 0";
    assertThat(stateOf(db, "DELETE FROM a; CREATE TABLE c AS SELECT 1" + bad)).isEqualTo("22012");
    assertThat(saved()).containsExactly("1", "2");
    assertThat(stateOf(db, "DROP TABLE a; CREATE TABLE c (id INT)" + bad)).isEqualTo("22012");
    assertThat(saved()).containsExactly("1", "2");
  }

  @Test
  void aRollbackToASavepointClosesTheCursorsAfterIt() throws SQLException {
    String declare = " CURSOR WITH HOLD FOR TABLE b;";
    run(
        db,
        "BEGIN; DECLARE early" + declare + "SAVEPOINT s; DELETE FROM b; DECLARE late" + declare);
    run(db, "ROLLBACK TO s; COMMIT");
    assertThat(rows(db, "FETCH ALL early")).containsExactly("2");
    assertThat(stateOf(db, "FETCH ALL late")).isEqualTo("34000");
  }

  @Test
  void aNewTableHasNoGrantsOfTheOneThatItReplaces() throws SQLException {
    run(db, "GRANT SELECT ON a TO PUBLIC");
    run(db, "BEGIN; DROP TABLE a; CREATE TABLE a (id INT); COMMIT");
    assertThat(rows(db, "TABLE dunlin.grants"))
        .noneMatch(grant -> grant.matches("(.*\\|)?a(\\|.*)?"));
  }

  @Test
  void aRetentionThatCouldRemoveRowsWaitsForTheCommit() throws SQLException {
    String shorten = "BEGIN; ALTER TABLE a SET (event_time = 'at', retention = '1 hour')";
    run(db, shorten);
    assertThat(retention()).isEmpty();
    run(db, "ROLLBACK");
    run(db, shorten + "; ALTER TABLE a SET (retention = '2 days'); COMMIT");
    assertThat(retention().orElseThrow().micros()).isEqualTo(TimeUnit.DAYS.toMicros(2));
    assertThat(saved()).containsExactly("1", "2");
  }

  @Test
  void aCommitDropsAndNamesInOneVersionAndNobodyResumesAcrossIt() throws SQLException {
    run(db, "BEGIN; DROP TABLE b; CREATE TABLE b AS SELECT 9 AS id");
    run(other, "INSERT INTO b VALUES (3)");
    long before = number(other, "SHOW last_version");
    run(db, "COMMIT");
    assertThat(rows(other, "TABLE b")).containsExactly("9");
    assertThat(
            stateOf(
                other, "BEGIN; DECLARE s CURSOR FOR SUBSCRIBE b AFTER " + before + "; FETCH 1 s"))
        .isEqualTo("72000");
  }

  @Test
  void aDropAndARenamingAreMadeTogetherOrNotAtAll() throws SQLException {
    RelationId a = CLUSTER.catalog().find("a").orElseThrow().id();
    RelationId b = CLUSTER.catalog().find("b").orElseThrow().id();
    run(db, "CREATE TABLE c (id INT)");
    Definition change =
        new Definition.ChangeTables(
            List.of(new Definition.ChangeTables.Dropped(a, false)),
            List.of(new Definition.ChangeTables.Altered(b, List.of(new Alteration.Rename("c")))));
    assertThatThrownBy(() -> CLUSTER.nodes().database(0).define(change).join())
        .hasMessageContaining("already exists");
    assertThat(saved()).containsExactly("1", "2");

    run(db, "DROP TABLE a, c; CREATE TABLE a AS SELECT 5 AS id");
    CLUSTER.nodes().database(0).define(change).join();
    assertThat(rows(other, "TABLE a UNION ALL TABLE c ORDER BY 1")).containsExactly("2", "5");
  }

  @Test
  void aViewThatWaitsForTheCommitReadsTheTimeOfItsTransaction() throws SQLException {
    run(db, "CREATE TABLE c (id INT PRIMARY KEY, at TIMESTAMPTZ)");
    run(db, "CREATE MATERIALIZED VIEW total AS SELECT id FROM c");
    run(db, "INSERT INTO c VALUES (1, now()), (2, now() + INTERVAL '1 hour')");

    run(
        db,
        "BEGIN; CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT id FROM c WHERE at <= now()");
    assertThat(rows(db, "TABLE total")).containsExactly("1");
    run(db, "ROLLBACK");

    run(
        db,
        "BEGIN; CREATE MATERIALIZED VIEW later AS SELECT id FROM c WHERE at > now() + INTERVAL '1 minute'");
    run(db, "INSERT INTO c VALUES (3, now() + INTERVAL '1 hour'), (4, now())");
    assertThat(rows(db, "TABLE later ORDER BY id")).containsExactly("2", "3");
    run(db, "COMMIT");
    assertThat(rows(other, "TABLE later ORDER BY id")).containsExactly("2", "3");
  }

  @Test
  void aViewIsReplacedAfterItsTableIsDropped() throws SQLException {
    run(db, "SET statement_timeout = '30s'");
    run(db, "CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM a");
    String change =
        "DROP TABLE a CASCADE; CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(id) FROM b";
    run(db, "BEGIN;" + change + "; ROLLBACK");
    assertThat(rows(other, "TABLE total")).containsExactly("1");
    run(db, change);
    assertThat(rows(other, "TABLE total")).containsExactly("2");
  }

  @Test
  void aTableThatIsMadeFromAQueryHasItsRowsEvenIfItsNameWasJustDropped() throws Exception {
    for (int round = 0; round < 5; round++) {
      run(db, "CREATE TABLE IF NOT EXISTS c (id INT)");
      Definition drop = new Definition.Drop(List.of("c"), Relation.Kind.TABLE, false, false);
      CompletableFuture<Database.Defined> dropped = CLUSTER.nodes().database(0).define(drop);
      try {
        run(db, "CREATE TABLE c AS SELECT 2 AS id");
        dropped.join();
        assertThat(rows(other, "TABLE c")).containsExactly("2");
      } catch (SQLException refused) {
        assertThat(refused.getSQLState()).isEqualTo("42P07");
        dropped.join();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO b VALUES (3); SHOW last_version; SELECT 1 / 0",
        "INSERT INTO b VALUES (3); SHOW last_version; ROLLBACK",
        "INSERT INTO b VALUES (3); INSERT INTO a VALUES (1) RETURNING _version",
        "INSERT INTO b VALUES (3); SET write_id = 'late:1'; INSERT INTO a VALUES (1)",
        "BEGIN; INSERT INTO b VALUES (3); COMMIT; SELECT 1 / 0",
        "INSERT INTO b VALUES (3); SHOW last_version; BEGIN; SELECT 1 / 0"
      })
  void aRequestThatHasCommittedIsNeverRefused(String request) throws SQLException {
    assertThat(stateOf(db, request)).isEqualTo("40003");
    assertThat(saved()).containsExactly("1", "2", "3");
    outcome(db, "ROLLBACK");
    assertThat(stateOf(db, "SELECT 1 / 0")).isEqualTo("22012");
  }
}
