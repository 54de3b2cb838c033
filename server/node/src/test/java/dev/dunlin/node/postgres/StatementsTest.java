package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.error;
import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Writes, reads, versions and transactions, as a JDBC client sees them. */
class StatementsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  @Test
  void revisionsOnOneNodeShowInAViewOnAnother() throws Exception {
    try (Connection writer = CLUSTER.connect(0);
        Connection reader = CLUSTER.connect(1)) {
      run(
          writer,
          "CREATE TABLE payments (payment_id BIGINT PRIMARY KEY, merchant_id INT NOT NULL, amount NUMERIC(12, 2), event_time TIMESTAMP)");
      run(
          writer,
          "CREATE MATERIALIZED VIEW spend AS SELECT merchant_id, date_trunc('minute', event_time) AS minute, sum(amount) AS spend FROM payments GROUP BY 1, 2");
      String spend = "SELECT * FROM spend WHERE merchant_id = 42";

      long version =
          number(
              writer,
              "INSERT INTO payments VALUES (1, 42, 19.99, '2027-01-04 10:00:05') RETURNING _version");
      assertThat(number(writer, "SHOW last_version")).isEqualTo(version);
      assertThat(rows(reader, spend)).containsExactly("42|2027-01-04 10:00:00|19.99");
      assertThat(number(reader, "SELECT _version FROM spend")).isGreaterThanOrEqualTo(version);
      assertThat(number(reader, "SELECT _query_version FROM spend")).isEqualTo(1);

      assertThat(run(writer, "UPDATE payments SET amount = 9.99 WHERE payment_id = 1"))
          .isEqualTo(1);
      assertThat(rows(reader, spend)).containsExactly("42|2027-01-04 10:00:00|9.99");

      run(
          writer,
          "INSERT INTO payments VALUES (1, 7, 5, NULL) ON CONFLICT (payment_id) DO UPDATE SET amount = EXCLUDED.amount");
      assertThat(rows(reader, spend)).containsExactly("42|2027-01-04 10:00:00|5.00");
      assertThat(rows(reader, "EXPLAIN spend")).isNotEmpty();
      assertThat(rows(reader, "SELECT reads FROM dunlin.queries WHERE name = 'spend'"))
          .containsExactly("payments");

      assertThat(run(writer, "DELETE FROM payments WHERE payment_id = 1")).isEqualTo(1);
      assertThat(rows(reader, spend)).isEmpty();
    }
  }

  @Test
  void updatesAndDeletesFindTheirKeys() throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "CREATE TABLE found (id INT PRIMARY KEY, n INT)");
      assertThat(run(db, "INSERT INTO found VALUES (1, 1), (2, 2), (3, 3), (4, 4)")).isEqualTo(4);
      assertThat(run(db, "UPDATE found SET n = n * 10 WHERE n > 2")).isEqualTo(2);
      assertThat(run(db, "UPDATE found SET n = 0 WHERE n < 0")).isZero();
      assertThat(rows(db, "DELETE FROM found WHERE n IN (1, 30) RETURNING id, n + 1"))
          .containsExactlyInAnyOrder("1|2", "3|31");
      assertThat(rows(db, "DELETE FROM found WHERE n < 0 RETURNING id")).isEmpty();
      assertThat(rows(db, "SELECT * FROM found ORDER BY id")).containsExactly("2|2", "4|40");
    }
  }

  @Test
  void badStatementsAreNamedAndSaveNothing() throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "CREATE TABLE strict (id INT PRIMARY KEY, n INT NOT NULL)");
      run(db, "INSERT INTO strict VALUES (1, 1)");
      assertThat(stateOf(db, "INSERT INTO strict VALUES (1, 1)")).isEqualTo("23505");
      assertThat(stateOf(db, "INSERT INTO strict VALUES (2, 2), (3, 3), (4, 4), (1, 9)"))
          .isEqualTo("23505");
      assertThat(stateOf(db, "INSERT INTO strict VALUES (2, 2), (3, NULL)")).isEqualTo("23502");
      assertThat(stateOf(db, "INSERT INTO strict VALUES (2, 'two')")).isEqualTo("22P02");
      assertThat(stateOf(db, "UPDATE strict SET n = n / 0")).isEqualTo("22012");
      assertThat(stateOf(db, "SELECT n / (n - 1) FROM strict")).isEqualTo("22012");
      assertThat(stateOf(db, "SELECT * FROM absent")).isEqualTo("42P01");
      assertThat(stateOf(db, "SELEC 1")).isEqualTo("42601");
      assertThat(error(() -> run(db, "SELECT id, nope FROM strict")).getPosition()).isEqualTo(12);
      assertThat(rows(db, "SELECT * FROM strict")).containsExactly("1|1");
    }
  }

  @Test
  void aNamedWriteCountsOnceOnAnyNode() throws Exception {
    try (Connection first = CLUSTER.connect(0);
        Connection second = CLUSTER.connect(2)) {
      run(
          first,
          "CREATE TABLE counter (id INT PRIMARY KEY, n INT); INSERT INTO counter VALUES (1, 0)");
      String increment = "UPDATE counter SET n = n + 1 WHERE id = 1";
      for (Connection db : List.of(first, second, first)) {
        run(db, "SET write_id = 'till-7:1'");
        assertThat(run(db, increment)).isEqualTo(1);
      }
      assertThat(number(second, "SHOW last_version")).isEqualTo(number(first, "SHOW last_version"));
      run(first, increment);

      run(first, "SET write_id = 'till-7:1'");
      assertThat(stateOf(first, "UPDATE counter SET nope = 1")).isEqualTo("42703");
      run(first, increment);
      assertThat(number(second, "SELECT n FROM counter")).isEqualTo(3);
      assertThat(stateOf(first, "SET write_id = 'no-sequence'")).isEqualTo("22023");
    }
  }

  @Test
  void versionsNeverGoDown() throws Exception {
    try (Connection writer = CLUSTER.connect(0);
        Connection reader = CLUSTER.connect(1)) {
      run(writer, "CREATE TABLE ordered (id INT PRIMARY KEY)");
      run(reader, "SET read_mode = 'latest'");
      long last = 0;
      for (int id = 1; id <= 300; id++) {
        long version = number(writer, "INSERT INTO ordered VALUES (" + id + ") RETURNING _version");
        assertThat(version).isGreaterThanOrEqualTo(last);
        last = version;
        if (id % 30 == 0) {
          run(reader, "SET min_version = " + version);
          assertThat(number(reader, "SELECT count(*) FROM ordered")).isEqualTo(id);
        }
      }
      run(reader, "SET min_version = 999999999999");
      assertThat(stateOf(reader, "SELECT * FROM ordered")).isEqualTo("22023");
      run(reader, "RESET min_version");
      assertThat(number(reader, "SHOW min_version")).isGreaterThanOrEqualTo(last);
    }
  }

  @Test
  void rollbackNeverPretends() throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "CREATE TABLE kept (id INT PRIMARY KEY)");
      db.setAutoCommit(false);
      run(db, "SET application_name = 'undone'");
      assertThat(stateOf(db, "SELECT 1 / 0")).isEqualTo("22012");
      assertThat(stateOf(db, "SELECT 1")).isEqualTo("25P02");
      db.rollback();
      assertThat(rows(db, "SHOW application_name")).doesNotContain("undone");

      run(db, "INSERT INTO kept VALUES (1)");
      db.commit();
      run(db, "INSERT INTO kept VALUES (2)");
      db.rollback();
      run(db, "INSERT INTO kept VALUES (3); ALTER TABLE kept ADD COLUMN n INT");
      db.rollback();
      assertThat(rows(db, "SELECT * FROM kept")).containsExactly("1");
      db.setAutoCommit(true);
      var late = error(() -> run(db, "INSERT INTO kept VALUES (4); SHOW last_version; ROLLBACK"));
      assertThat(late.getSQLState()).isEqualTo("40003");
      assertThat(late.getMessage()).contains("failed with 0A000");
      db.setAutoCommit(false);

      db.setReadOnly(true);
      assertThat(stateOf(db, "DELETE FROM kept")).isEqualTo("25006");
    }
  }

  @Test
  void settingsThatWouldNotBeHonouredAreRefused() throws Exception {
    try (Connection db = CLUSTER.connect(0, "&options=-c%20read_mode=latest")) {
      assertThat(rows(db, "SHOW read_mode")).containsExactly("latest");
      assertThat(stateOf(db, "SET TIME ZONE 'Asia/Atlantis'")).isEqualTo("22023");
      assertThat(stateOf(db, "SET client_encoding = 'LATIN1'")).isEqualTo("0A000");
      assertThat(stateOf(db, "BEGIN ISOLATION LEVEL SERIALIZABLE")).isEqualTo("0A000");
      assertThat(stateOf(db, "SET read_mode = 'soon'")).isEqualTo("22023");
      assertThat(stateOf(db, "SET no_such_thing = 1")).isEqualTo("42704");
      assertThat(stateOf(db, "SET server_version = 1")).isEqualTo("55P02");
    }
  }

  @Test
  void cursorsAndFetchSizesGiveEveryRowOnce() throws Exception {
    try (Connection db = CLUSTER.connect(0);
        Statement paged = db.createStatement()) {
      run(
          db,
          "CREATE TABLE pages (id INT PRIMARY KEY); INSERT INTO pages VALUES (1), (2), (3), (4), (5)");
      db.setAutoCommit(false);
      paged.setFetchSize(2);
      assertThat(rows(paged.executeQuery("SELECT id FROM pages ORDER BY id")))
          .containsExactly("1", "2", "3", "4", "5");

      run(db, "DECLARE held CURSOR WITH HOLD FOR SELECT id FROM pages ORDER BY id");
      run(db, "DECLARE brief CURSOR FOR SELECT 1");
      run(db, "DELETE FROM pages");
      assertThat(rows(db, "FETCH 2 FROM held")).containsExactly("1", "2");
      db.commit();
      run(db, "MOVE 1 FROM held");
      assertThat(rows(db, "FETCH ALL FROM held")).containsExactly("4", "5");
      assertThat(stateOf(db, "FETCH brief")).isEqualTo("34000");
    }
  }

  @Test
  void prepareAndExecuteShareTheProtocolsStatements() throws Exception {
    try (Connection db = CLUSTER.connect(0, "&preferQueryMode=simple")) {
      run(db, "CREATE TABLE prices (id INT PRIMARY KEY, price NUMERIC(6, 2))");
      run(db, "PREPARE put AS INSERT INTO prices VALUES ($1, $2)");
      run(db, "PREPARE above (numeric) AS SELECT * FROM prices WHERE price > $1 LIMIT $2");
      assertThat(run(db, "EXECUTE put (1 + 1, '3.456')")).isEqualTo(1);
      assertThat(rows(db, "EXECUTE above (3, 10)")).containsExactly("2|3.46");
      assertThat(stateOf(db, "EXECUTE above (3)")).isEqualTo("42601");
      assertThat(stateOf(db, "EXECUTE above (true, 1)")).isEqualTo("42804");
      assertThat(stateOf(db, "PREPARE put AS SELECT 1")).isEqualTo("42P05");
      assertThat(stateOf(db, "PREPARE bad AS SELECT nope")).isEqualTo("42703");
      run(db, "DEALLOCATE put");
      assertThat(stateOf(db, "EXECUTE put (1, 1)")).isEqualTo("26000");
    }
  }

  @Test
  void rowsAndConstantsOverTheirLimitsAreRefusedAndNothingIsSaved() throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "CREATE TABLE long_rows (id INT PRIMARY KEY, a TEXT, b TEXT)");
      String half = "'" + "x".repeat(9 << 20) + "'";
      assertThat(
              stateOf(
                  db, "INSERT INTO long_rows VALUES (1, '', ''), (2, " + half + ", " + half + ")"))
          .isEqualTo("54000");
      run(db, "INSERT INTO long_rows VALUES (3, " + half + ")");
      assertThat(stateOf(db, "UPDATE long_rows SET b = a WHERE id = 3")).isEqualTo("54000");
      assertThat(stateOf(db, "VALUES " + "(repeat('x', 1000000)), ".repeat(5000) + "('')"))
          .isEqualTo("54000");
      assertThat(rows(db, "SELECT id, b FROM long_rows")).containsExactly("3|null");
    }
  }
}
