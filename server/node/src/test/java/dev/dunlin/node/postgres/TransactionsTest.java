package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a transaction does beside other sessions, and what PostgreSQL cannot be asked about. */
class TransactionsTest extends TwoSessions {

  @BeforeEach
  void createTables() throws SQLException {
    run(db, "DROP TABLE IF EXISTS a, log, r CASCADE");
    run(
        db,
        "CREATE TABLE a (id INT PRIMARY KEY, n INT CHECK (n >= 0)); CREATE TABLE log (line TEXT)");
    run(db, "INSERT INTO a VALUES (1, 10), (2, 20)");
  }

  private List<String> saved() throws SQLException {
    return rows(other, "SELECT id || '=' || n FROM a UNION ALL SELECT line FROM log ORDER BY 1");
  }

  @Test
  void othersSeeNothingBeforeCommitAndALostConnectionSavesNothing() throws SQLException {
    run(db, "CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM a");
    try (Connection lost = CLUSTER.connect(2)) {
      run(lost, "BEGIN; DELETE FROM a; INSERT INTO log VALUES ('lost')");
    }
    run(db, "BEGIN; UPDATE a SET n = n + 1; INSERT INTO log VALUES ('x')");
    assertThat(rows(db, "TABLE total")).containsExactly("32");
    assertThat(saved()).containsExactly("1=10", "2=20");
    run(db, "COMMIT");
    assertThat(saved()).containsExactly("1=11", "2=21", "x");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "UPDATE a SET n = n + 1 WHERE id = 1 | UPDATE a SET n = 5 WHERE id = 1",
        "UPDATE a SET n = n + 1 | DELETE FROM a WHERE id = 2",
        "DELETE FROM a WHERE id = 1 | UPDATE a SET n = 5 WHERE id = 1",
        "INSERT INTO a VALUES (3, 1) | INSERT INTO a VALUES (3, 2)",
        "INSERT INTO a VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET n = a.n + 1 | INSERT INTO a VALUES (3, 1)"
      })
  void aChangedRowFailsTheCommitWhicheverTableCameFirst(String mine, String theirs)
      throws SQLException {
    String logged = "INSERT INTO log VALUES ('x')";
    for (String writes : List.of(mine + ";" + logged, logged + ";" + mine)) {
      run(other, "DELETE FROM a; INSERT INTO a VALUES (1, 10), (2, 20)");
      run(db, "BEGIN;" + writes);
      run(other, theirs);
      List<String> before = saved();
      assertThat(stateOf(db, "COMMIT")).isEqualTo("40001");
      assertThat(saved()).isEqualTo(before);
      assertThat(rows(db, "SELECT count(*) FROM log")).containsExactly("0");
    }
  }

  /** Each transfer shares only one of its two rows with that of another client. */
  @Test
  void racingTransfersAreSavedWholeOrRefusedWhole() throws Exception {
    run(db, "DELETE FROM a; INSERT INTO a VALUES (0, 100), (1, 100), (2, 100)");
    List<Callable<Integer>> clients = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      Connection client = CLUSTER.connect(node);
      String transfer =
          "BEGIN; INSERT INTO log VALUES ('x'); UPDATE a SET n = n + 2 WHERE id = %d; UPDATE a SET n = n - 1 WHERE id = %d; COMMIT"
              .formatted(node, (node + 1) % 3);
      clients.add(() -> {
        int committed = 0;
        try (client) {
          for (int i = 0; i < 20; i++) {
            try {
              run(client, transfer);
              committed++;
            } catch (SQLException refused) {
              assertThat(refused.getSQLState()).isEqualTo("40001");
            }
          }
        }
        return committed;
      });
    }
    int total = 0;
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Integer> committed : threads.invokeAll(clients)) {
        total += committed.get();
      }
    }
    assertThat(total).isPositive();
    assertThat(rows(other, "SELECT sum(n) - 300, (SELECT count(*) FROM log) FROM a"))
        .containsExactly(total + "|" + total);
  }

  @ParameterizedTest
  @CsvSource({"simple", "extended"})
  void statementsThatAreSentTogetherFailTogether(String mode) throws SQLException {
    try (Connection client = CLUSTER.connect(2, "&preferQueryMode=" + mode)) {
      assertThat(
              stateOf(
                  client,
                  "DELETE FROM a; INSERT INTO log VALUES ('x'); INSERT INTO a VALUES (5, -1)"))
          .isEqualTo("23514");
      assertThat(stateOf(client, "INSERT INTO a VALUES (3, 1); INSERT INTO a VALUES (1, 1)"))
          .isEqualTo("23505");
      assertThat(saved()).containsExactly("1=10", "2=20");
      run(client, "DELETE FROM a; INSERT INTO a VALUES (1, 1); SHOW last_version");
      assertThat(saved()).containsExactly("1=1");
    }
  }

  @Test
  void aNamedTransactionCountsOnceOnAnyNode() throws SQLException {
    String writes =
        "INSERT INTO log VALUES ('x'); UPDATE a SET n = n + 1 WHERE n > 5; INSERT INTO log VALUES ('y')";
    run(db, "BEGIN; SET write_id = 'till:1';" + writes + "; COMMIT");
    run(other, "BEGIN; SET write_id = 'till:1';" + writes);
    run(db, "INSERT INTO a VALUES (3, 30); UPDATE a SET n = 0 WHERE id = 2");
    run(other, "COMMIT");
    assertThat(saved()).containsExactly("1=11", "2=0", "3=30", "x", "y");

    assertThat(stateOf(db, "BEGIN; SET write_id = 'till:1'; DELETE FROM a; COMMIT"))
        .isEqualTo("22023");
    run(db, "ROLLBACK");
    run(db, "BEGIN; SET write_id = 'till:2';" + writes);
    run(other, "UPDATE a SET n = 0 WHERE id = 1");
    assertThat(stateOf(db, "COMMIT")).isEqualTo("40001");
    assertThat(stateOf(db, "BEGIN; DELETE FROM a; SET write_id = 'till:3'; COMMIT"))
        .isEqualTo("0A000");
    assertThat(saved()).containsExactly("1=0", "2=0", "3=30", "x", "y");
  }

  @Test
  void revisionsAndRetentionHoldInside() throws SQLException {
    run(
        db,
        "CREATE TABLE r (id INT PRIMARY KEY, rev INT, at TIMESTAMPTZ DEFAULT now()) WITH (revision = 'rev', event_time = 'at', retention = '1 day')");
    run(db, "INSERT INTO r VALUES (1, 3), (3, 1)");
    run(db, "BEGIN; DELETE FROM r WHERE id = 2 AND rev <= 5; DELETE FROM r WHERE id = 3");
    assertThat(run(db, "INSERT INTO r VALUES (1, 2), (2, 5), (3, 1), (4, 1), (4, 2)")).isEqualTo(1);
    assertThat(rows(db, "SELECT id, rev FROM r")).containsExactly("1|3", "4|2");
    run(db, "COMMIT");
    assertThat(run(other, "INSERT INTO r VALUES (2, 5), (3, 1)")).isZero();
    assertThat(
            stateOf(
                db,
                "BEGIN; DELETE FROM a; INSERT INTO r VALUES (9, 1, now() - interval '2 days'); COMMIT"))
        .isEqualTo("23514");
    run(db, "ROLLBACK");
    assertThat(rows(other, "SELECT id, rev FROM r")).containsExactly("1|3", "4|2");
    assertThat(saved()).containsExactly("1=10", "2=20");
  }

  @Test
  void waitingRowsGetAColumnThatIsAddedMeanwhile() throws SQLException {
    run(
        db,
        "BEGIN; INSERT INTO a VALUES (3, 30); UPDATE a SET n = 1 WHERE id = 1; SAVEPOINT s; DELETE FROM a WHERE id = 3");
    run(other, "ALTER TABLE a ADD COLUMN tier TEXT DEFAULT 'basic'");
    run(
        db,
        "UPDATE a SET tier = 'gone'; ROLLBACK TO s; UPDATE a SET tier = 'gold' WHERE id = 2; COMMIT");
    assertThat(rows(other, "TABLE a")).containsExactly("1|1|basic", "2|20|gold", "3|30|basic");
  }

  @Test
  void aTableThatAnotherSessionDropsFailsTheWholeCommit() throws SQLException {
    run(db, "BEGIN; INSERT INTO log VALUES ('x'); DELETE FROM a");
    run(other, "DROP TABLE a");
    assertThat(stateOf(db, "COMMIT")).isEqualTo("42P01");
    assertThat(rows(other, "TABLE log")).isEmpty();
  }

  @Test
  void aDropTableWaitsForCommit() throws SQLException {
    run(db, "CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM a");
    assertThat(stateOf(db, "BEGIN; DROP TABLE a")).isEqualTo("2BP01");
    assertThat(stateOf(db, "ROLLBACK; BEGIN; DROP TABLE a CASCADE; TABLE total"))
        .isEqualTo("42P01");
    assertThat(stateOf(db, "ROLLBACK; DROP TABLE a CASCADE; SELECT 1 / 0")).isEqualTo("22012");
    run(db, "BEGIN; DELETE FROM a WHERE id = 1; SAVEPOINT s; DROP TABLE a CASCADE");
    assertThat(rows(db, "SELECT relname FROM pg_class WHERE relname IN ('a', 'log')"))
        .containsExactly("log");
    run(db, "ROLLBACK TO s; COMMIT");
    assertThat(saved()).containsExactly("2=20");

    run(
        db,
        "BEGIN; INSERT INTO log VALUES ('old'); DROP TABLE log; CREATE TABLE log AS SELECT 'new' AS line; COMMIT");
    assertThat(saved()).containsExactly("2=20", "new");
    run(db, "BEGIN; DELETE FROM a; DROP TABLE a CASCADE; COMMIT");
    assertThat(stateOf(other, "TABLE a")).isEqualTo("42P01");
  }

  @Test
  void aTableThatIsMadeFromAQueryAppearsWholeAtTheCommit() throws SQLException {
    run(
        db,
        "BEGIN; DELETE FROM a WHERE id = 1; CREATE TABLE made AS TABLE a; INSERT INTO made VALUES (7, 70)");
    assertThat(rows(db, "SELECT id FROM made ORDER BY id")).containsExactly("2", "7");
    assertThat(
            rows(
                db,
                "SELECT relname FROM pg_class WHERE relname LIKE '%made%' OR relname LIKE '% %'"))
        .containsExactly("made");
    assertThat(stateOf(other, "TABLE made")).isEqualTo("42P01");
    run(
        db,
        "SAVEPOINT s; DROP TABLE made; CREATE TABLE made AS SELECT 9 AS id; INSERT INTO made VALUES (8)");
    assertThat(rows(db, "SELECT sum(id) FROM made")).containsExactly("17");
    assertThat(stateOf(db, "CREATE TABLE made (id INT)")).isEqualTo("42P07");
    // The view must not show everybody the effect of the DELETE.
    run(db, "ROLLBACK TO s; CREATE VIEW shown AS TABLE made");
    assertThat(stateOf(other, "TABLE shown")).isEqualTo("42P01");
    run(db, "ROLLBACK TO s; COMMIT");
    assertThat(rows(other, "SELECT id FROM made ORDER BY id")).containsExactly("2", "7");

    run(db, "BEGIN; DROP TABLE made; CREATE TABLE made AS SELECT 1 AS id; ROLLBACK");
    run(db, "BEGIN; DELETE FROM a; CREATE TABLE raced AS SELECT 1 AS id");
    run(other, "CREATE TABLE raced AS SELECT 2 AS id");
    assertThat(stateOf(db, "COMMIT")).isEqualTo("42P07");
    assertThat(rows(other, "SELECT id FROM made UNION ALL TABLE raced UNION ALL SELECT id FROM a"))
        .containsExactlyInAnyOrder("2", "7", "2", "2");

    run(
        db,
        "DROP TABLE raced; COMMIT; BEGIN; CREATE TABLE raced AS SELECT 3 AS id; CREATE MATERIALIZED VIEW over_it AS TABLE raced");
    assertThat(stateOf(other, "TABLE over_it")).isEqualTo("42P01");
    run(db, "COMMIT");
    assertThat(rows(other, "TABLE over_it")).containsExactly("3");
    run(db, "DROP TABLE made, raced CASCADE");
  }

  @Test
  void aWriteOfManyStepsCountsThemAllOrNone() throws SQLException {
    run(db, "INSERT INTO a SELECT g, 1 FROM generate_series(3, 20000) g");
    run(db, "BEGIN; SAVEPOINT s");
    assertThat(stateOf(db, "UPDATE a SET n = n + 1 / (19000 - id) + 5")).isEqualTo("22012");
    run(db, "ROLLBACK TO s");
    assertThat(rows(db, "UPDATE a SET n = n + 1 RETURNING id")).hasSize(20_000);
    run(db, "COMMIT");
    assertThat(rows(other, "SELECT sum(n) FROM a")).containsExactly("40028");
  }

  @Test
  void aWriteHasNoVersionBeforeItsCommit() throws SQLException {
    assertThat(stateOf(db, "BEGIN; DELETE FROM a RETURNING _version")).isEqualTo("0A000");
    assertThat(stateOf(db, "ROLLBACK; BEGIN; DELETE FROM a; SHOW last_version")).isEqualTo("0A000");
  }
}
