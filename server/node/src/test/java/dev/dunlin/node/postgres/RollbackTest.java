package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A definition counts only if its transaction commits, and only that sees it until then. */
@Timeout(120)
class RollbackTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final List<String> LISTINGS =
      List.of(
          "SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'public'",
          "SELECT viewname, definition FROM pg_views",
          "SELECT name, query_version, sql FROM dunlin.queries",
          "TABLE dunlin.grants",
          "TABLE dunlin.users",
          "TABLE t");

  private static final String SCHEMA =
      """
      DROP TABLE IF EXISTS t, fresh CASCADE; DROP USER IF EXISTS feed, guest;
      CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 10), (2, 20);
      CREATE MATERIALIZED VIEW total AS SELECT sum(n) AS n FROM t;
      CREATE MATERIALIZED VIEW twice AS SELECT 2 * n AS n FROM total;
      CREATE VIEW plain AS SELECT id FROM t;
      CREATE USER feed; GRANT SELECT ON t TO feed\
      """;

  private Connection db;
  private Connection other;

  @BeforeEach
  void createSchema() throws SQLException {
    db = CLUSTER.connect(0, "&user=admin");
    other = CLUSTER.connect(1, "&user=admin");
    run(db, SCHEMA);
  }

  @AfterEach
  void disconnect() throws SQLException {
    db.close();
    other.close();
  }

  static Stream<String> changes() {
    return Stream.of(
        "GRANT INSERT ON t TO feed; REVOKE SELECT ON t FROM feed",
        "CREATE USER guest; GRANT SELECT ON ALL TABLES IN SCHEMA public TO guest; CREATE TABLE fresh (id INT)",
        "ALTER USER feed NOLOGIN; DROP USER feed",
        "DROP MATERIALIZED VIEW total CASCADE; DROP VIEW plain",
        "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT max(n)::bigint AS n FROM t; DELETE FROM t WHERE id = 2",
        "CREATE OR REPLACE VIEW plain AS SELECT id, n FROM t; CREATE VIEW over AS TABLE plain",
        "ALTER TABLE t ADD COLUMN m INT DEFAULT 3; UPDATE t SET m = n WHERE id = 1",
        "CREATE TABLE fresh (id INT); INSERT INTO fresh VALUES (1); CREATE MATERIALIZED VIEW v AS TABLE fresh; CREATE OR REPLACE VIEW p AS TABLE v; GRANT SELECT ON p TO feed",
        "DROP MATERIALIZED VIEW twice; CREATE MATERIALIZED VIEW twice AS SELECT n AS m FROM total; CREATE VIEW p AS TABLE twice",
        "DROP TABLE t CASCADE; CREATE TABLE t (id TEXT); INSERT INTO t VALUES ('a'); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t");
  }

  private static List<String> all(Connection connection) throws SQLException {
    List<String> all = new ArrayList<>();
    for (String listing : LISTINGS) {
      all.addAll(rows(connection, listing).stream().sorted().toList());
    }
    return all;
  }

  @ParameterizedTest
  @MethodSource("changes")
  void onlyACommitKeepsIt(String change) throws SQLException {
    List<String> before = all(other);
    run(db, "BEGIN;" + change);
    List<String> seen = all(db);
    assertThat(seen).isNotEqualTo(before);
    assertThat(all(other)).isEqualTo(before);
    run(db, "ROLLBACK");
    assertThat(all(db)).isEqualTo(before);

    run(db, "BEGIN; SAVEPOINT s;" + change + "; ROLLBACK TO s; COMMIT");
    assertThat(stateOf(db, "BEGIN;" + change + "; SELECT 1 / 0")).isEqualTo("22012");
    run(db, "COMMIT");
    assertThat(stateOf(db, change + "; SELECT 1 / 0")).isEqualTo("22012");
    try (Connection lost = CLUSTER.connect(2, "&user=admin")) {
      run(lost, "BEGIN;" + change);
    }
    assertThat(all(other)).isEqualTo(before);

    run(db, "BEGIN;" + change + "; COMMIT");
    assertThat(all(other)).isEqualTo(seen);
  }

  @Test
  void aTextThatFailsKeepsNoViewThatWasStartedAhead() throws SQLException {
    try (Connection simple = CLUSTER.connect(0, "&user=admin&preferQueryMode=simple")) {
      String views = "CREATE MATERIALIZED VIEW a AS TABLE t; CREATE MATERIALIZED VIEW b AS TABLE t";
      assertThat(stateOf(simple, views + "; TABLE nowhere")).isEqualTo("42P01");
      assertThat(CLUSTER.catalog().find("b")).isEmpty();
      run(simple, views);
    }
    assertThat(rows(other, "SELECT count(*) FROM a, b")).containsExactly("4");
  }

  @Test
  void theSessionReadsTheViewsThatWait() throws SQLException {
    run(
        db,
        "BEGIN; CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT min(n)::bigint AS n FROM t");
    run(db, "CREATE MATERIALIZED VIEW more AS SELECT n + 1 AS n FROM twice");
    assertThat(rows(db, "TABLE more")).containsExactly("21");
    // This changes the readers of the view that is to be replaced.
    run(other, "CREATE MATERIALIZED VIEW third AS SELECT 3 * n AS n FROM total");
    run(db, "DELETE FROM t WHERE id = 1");
    assertThat(rows(db, "TABLE more UNION ALL TABLE third ORDER BY 1")).containsExactly("41", "60");
    assertThat(rows(db, "EXPLAIN more")).isNotEmpty();
    assertThat(rows(other, "TABLE third")).containsExactly("90");
    assertThat(stateOf(db, "SAVEPOINT s; DECLARE c CURSOR FOR SUBSCRIBE more")).isEqualTo("0A000");
    run(db, "ROLLBACK TO s; COMMIT");
    assertThat(rows(other, "TABLE more UNION ALL TABLE third ORDER BY 1"))
        .containsExactly("41", "60");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "fresh"})
  void aColumnThatWaitsIsWrittenAndTakenBack(String table) throws SQLException {
    run(db, "CREATE TABLE fresh AS TABLE t");
    run(db, "BEGIN; UPDATE %s SET n = 11 WHERE id = 1; SAVEPOINT s".formatted(table));
    run(
        db,
        "ALTER TABLE %1$s ADD COLUMN m TEXT DEFAULT 'x'; UPDATE %1$s SET m = m || n"
            .formatted(table));
    String all = "TABLE %s ORDER BY id".formatted(table);
    assertThat(rows(db, all)).containsExactly("1|11|x11", "2|20|x20");
    run(db, "ROLLBACK TO s; ALTER TABLE %s ADD COLUMN k INT DEFAULT 7".formatted(table));
    run(db, "INSERT INTO %s VALUES (3, 30, 8)".formatted(table));
    assertThat(rows(db, "SELECT k FROM %s WHERE id = 2".formatted(table))).containsExactly("7");
    run(db, "COMMIT");
    assertThat(rows(other, all)).containsExactly("1|11|7", "2|20|7", "3|30|8");
  }

  @Test
  void aColumnDoesNotTakeThePlaceOfOneThatCameMeanwhile() throws SQLException {
    run(db, "BEGIN; ALTER TABLE t ADD COLUMN m INT; UPDATE t SET m = 1");
    run(other, "ALTER TABLE t ADD COLUMN k TEXT");
    assertThat(stateOf(db, "COMMIT")).isEqualTo("40001");
    assertThat(rows(other, "TABLE t ORDER BY id")).containsExactly("1|10|null", "2|20|null");
  }

  @Test
  void aCommitThatLosesARowKeepsNoDefinition() throws SQLException {
    run(db, "BEGIN; CREATE VIEW p AS TABLE t; DROP VIEW plain; GRANT ALL ON t TO feed");
    run(db, "UPDATE t SET n = 0");
    run(other, "UPDATE t SET n = 1");
    List<String> before = all(other);
    assertThat(stateOf(db, "COMMIT")).isEqualTo("40001");
    assertThat(all(other)).isEqualTo(before);
  }

  static Stream<String> changesThatArePrepared() {
    return Stream.of(
        "DROP MATERIALIZED VIEW twice; CREATE MATERIALIZED VIEW twice AS SELECT 2 * sum(n) AS n FROM t",
        "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(2 * n) AS n FROM t; CREATE OR REPLACE MATERIALIZED VIEW twice AS TABLE total",
        "ALTER TABLE t ADD COLUMN m INT; UPDATE t SET m = 0",
        "ALTER TABLE t ADD COLUMN m INT DEFAULT 1; UPDATE t SET m = 2; DROP MATERIALIZED VIEW twice; CREATE VIEW p AS SELECT m * n AS n, m FROM t; CREATE MATERIALIZED VIEW v AS SELECT sum(n) AS n, count(*) FILTER (WHERE m > 1) FROM p; CREATE MATERIALIZED VIEW twice AS SELECT n FROM v; CREATE MATERIALIZED VIEW w AS SELECT sum(n), count(*) FILTER (WHERE m > 1) FROM t");
  }

  @ParameterizedTest
  @MethodSource("changesThatArePrepared")
  void aCommitThatFailsLateKeepsNothing(String change) throws SQLException {
    run(db, "CREATE TABLE fresh AS SELECT i FROM generate_series(1, 6000) i");
    List<String> before = all(other);
    run(db, "BEGIN;" + change);
    run(
        db,
        "DROP VIEW plain; CREATE MATERIALIZED VIEW plain AS SELECT count(*) FROM fresh, generate_series(1, i * 100000)");
    assertThat(stateOf(db, "COMMIT")).isEqualTo("54000");
    assertThat(all(other)).isEqualTo(before);

    run(db, "BEGIN;" + change + "; UPDATE t SET n = 0");
    run(other, "UPDATE t SET n = 1");
    before = all(other);
    assertThat(stateOf(db, "COMMIT")).isEqualTo("40001");
    assertThat(all(other)).isEqualTo(before);
    run(other, "INSERT INTO t VALUES (3, 5)");
    assertThat(rows(other, "TABLE twice")).containsExactly("14");

    run(db, "BEGIN;" + change + "; UPDATE t SET n = 2; COMMIT");
    assertThat(rows(other, "TABLE twice")).containsExactly("12");
  }

  @Test
  void aSubscriberCrossesTwoReplacesOfOneCommitInOneVersion() throws SQLException {
    run(other, "BEGIN; DECLARE c CURSOR FOR SUBSCRIBE twice");
    assertThat(rows(other, "FETCH 1 c").getFirst()).endsWith("|60");
    run(db, "BEGIN; CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(n + 1) AS n FROM t");
    run(db, "CREATE OR REPLACE MATERIALIZED VIEW twice AS SELECT 3 * n AS n FROM total; COMMIT");
    String change;
    do {
      change = rows(other, "FETCH 1 c").getFirst();
    } while (change.contains("progress"));
    assertThat(change).contains("replace").endsWith("|96");
  }

  @Test
  void aLargeCommitFillsItsNewColumn() throws SQLException {
    run(db, "INSERT INTO t SELECT i, 1 FROM generate_series(3, 270000) i");
    run(db, "BEGIN; ALTER TABLE t ADD COLUMN m INT; UPDATE t SET m = 2");
    run(db, "CREATE MATERIALIZED VIEW v AS SELECT sum(m) FROM t; COMMIT");
    assertThat(rows(other, "SELECT sum(m) FROM t UNION ALL TABLE v"))
        .containsExactly("540000", "540000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE TABLE IF NOT EXISTS fresh (x TEXT)", "DROP VIEW plain"})
  void aDefinitionWaitsForTheUncommittedRelationInItsWay(String definition) throws Exception {
    run(db, "BEGIN; CREATE TABLE fresh (id INT); CREATE VIEW p AS TABLE plain");
    assertThat(stateOf(other, "INSERT INTO fresh VALUES (1)")).isEqualTo("42P01");
    run(other, "SET statement_timeout = 200");
    assertThat(stateOf(other, definition)).isEqualTo("57014");
    run(other, "RESET statement_timeout");
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Integer> waiting = threads.submit(() -> run(other, definition));
      run(db, "ROLLBACK");
      waiting.get();
    }
    assertThat(rows(db, LISTINGS.getFirst()).contains("fresh|x"))
        .isEqualTo(rows(db, LISTINGS.getFirst()).contains("plain|id"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE fresh ADD COLUMN m INT; INSERT INTO fresh TABLE t; DROP TABLE t CASCADE",
        "INSERT INTO fresh TABLE t; DROP TABLE t CASCADE; ALTER TABLE fresh ADD COLUMN m INT",
        "INSERT INTO fresh TABLE t; DROP TABLE t CASCADE; CREATE MATERIALIZED VIEW total AS TABLE fresh"
      })
  void aTableGoesOnlyWithTheRowsThatWereCopiedFromIt(String move) throws SQLException {
    run(db, "CREATE TABLE fresh (id INT PRIMARY KEY, n INT)");
    run(db, "BEGIN;" + move);
    run(other, "INSERT INTO fresh VALUES (1)");
    assertThat(stateOf(db, "COMMIT")).isEqualTo("40001");
    assertThat(rows(other, "SELECT count(*) FROM t")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplaceCountsOnlyWithTheRevokeBesideIt(boolean revokesFirst) throws SQLException {
    run(db, "GRANT SELECT ON twice TO feed");
    String revoke = "REVOKE SELECT ON twice FROM feed;";
    String replace = "CREATE OR REPLACE MATERIALIZED VIEW twice AS SELECT n FROM total;";
    run(db, "BEGIN;" + (revokesFirst ? revoke + replace : replace + revoke) + "DELETE FROM t");
    run(other, "UPDATE t SET n = 1");
    List<String> before = all(other);
    assertThat(stateOf(db, "COMMIT")).isEqualTo("40001");
    assertThat(all(other)).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GRANT SELECT ON plain TO feed/DROP VIEW plain; CREATE VIEW plain AS TABLE t",
        "GRANT SELECT ON plain TO feed/DROP USER feed; CREATE USER feed",
        "DROP VIEW plain/DROP VIEW plain; CREATE VIEW plain AS TABLE t"
      })
  void aDefinitionThatWaitsDoesNotPassToANewerNamesake(String both) throws SQLException {
    run(db, "BEGIN;" + both.substring(0, both.indexOf('/')));
    run(other, both.substring(both.indexOf('/') + 1));
    List<String> before = all(other);
    assertThat(stateOf(db, "COMMIT")).isEqualTo("40001");
    assertThat(all(other)).isEqualTo(before);
  }

  @Test
  void aGrantCountsOnlyWithTheWritesThatMayHaveHiddenSomething() throws SQLException {
    run(db, "BEGIN; UPDATE t SET n = 0; GRANT SELECT ON total TO feed; DROP VIEW plain");
    run(db, "CREATE OR REPLACE MATERIALIZED VIEW twice AS SELECT n FROM total");
    run(other, "UPDATE t SET n = 77");
    assertThat(stateOf(db, "COMMIT")).isEqualTo("40001");
    assertThat(rows(other, "TABLE dunlin.grants")).noneMatch(grant -> grant.contains("total"));
  }

  @Test
  void noDropPassesTheCreationOfAViewOverWhatItDrops() throws SQLException {
    run(db, "CREATE TABLE u (id INT); CREATE MATERIALIZED VIEW m AS TABLE u");
    run(
        db,
        """
        BEGIN; DROP MATERIALIZED VIEW m; CREATE MATERIALIZED VIEW m AS SELECT id FROM t;
        DROP TABLE u; CREATE MATERIALIZED VIEW over_m AS TABLE m;
        DROP MATERIALIZED VIEW m CASCADE; DELETE FROM t; COMMIT\
        """);
    assertThat(stateOf(other, "TABLE over_m")).isEqualTo("42P01");
    assertThat(rows(other, "TABLE t")).isEmpty();
  }

  @Test
  void nobodyElseChangesAnUncommittedRelation() throws SQLException {
    run(db, "BEGIN; CREATE TABLE fresh (id INT)");
    assertThat(stateOf(other, "ALTER TABLE fresh ADD COLUMN n INT")).isEqualTo("42P01");
    assertThat(stateOf(other, "GRANT ALL ON fresh TO feed")).isEqualTo("42P01");
    run(other, "DROP TABLE IF EXISTS fresh");
    run(other, "GRANT SELECT ON ALL TABLES IN SCHEMA public TO feed");
    run(db, "COMMIT");
    assertThat(rows(other, "TABLE dunlin.grants")).noneMatch(grant -> grant.contains("fresh"));
    assertThat(rows(other, "TABLE fresh")).isEmpty();
  }

  @Test
  void oneThatHasCreatedSomethingDoesNotWaitForEver() throws SQLException {
    run(db, "BEGIN; CREATE VIEW a AS TABLE t");
    run(other, "SET statement_timeout = '30s'; BEGIN; CREATE VIEW b AS TABLE t");
    assertThat(stateOf(other, "CREATE VIEW a AS TABLE t")).isEqualTo("40P01");
    run(other, "ROLLBACK");
    run(db, "CREATE VIEW b AS TABLE t; COMMIT");
  }

  @Test
  void aUserReplacesAndReadsHerOwnViewsInABlock() throws SQLException {
    run(db, "GRANT CREATE ON SCHEMA public TO feed");
    try (Connection feed = CLUSTER.connect(2, "&user=feed")) {
      run(feed, "BEGIN; CREATE MATERIALIZED VIEW own AS SELECT id FROM t; SAVEPOINT s");
      assertThat(stateOf(feed, "DROP VIEW plain")).isEqualTo("42501");
      assertThat(stateOf(feed, "ROLLBACK TO s; GRANT ALL ON t TO feed")).isEqualTo("42501");
      run(feed, "ROLLBACK TO s; CREATE OR REPLACE MATERIALIZED VIEW own AS SELECT n FROM t");
      run(feed, "CREATE VIEW most AS SELECT max(n) FROM own");
      assertThat(rows(feed, "TABLE most")).containsExactly("20");
      run(feed, "COMMIT");
      assertThat(rows(feed, "TABLE most")).containsExactly("20");
    }
  }
}
