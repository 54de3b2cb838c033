package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.error;
import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that would succeed and leave other values than they should, beside PostgreSQL. */
@Timeout(120)
class SavedValuesTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private Connection ours;
  private Connection theirs;

  @BeforeEach
  void connect() throws SQLException {
    ours = CLUSTER.connect(0);
    theirs = PostgresServer.shared().connect();
    inBoth("SET TIME ZONE 'UTC'");
  }

  @AfterEach
  void close() throws SQLException {
    inBoth("DROP TABLE IF EXISTS s, t CASCADE");
    ours.close();
    theirs.close();
  }

  @Test
  void aConstantDefaultIsRoundedAsItsColumnNowIs() throws SQLException {
    inBoth(
        "CREATE TABLE t (id INT PRIMARY KEY, ends TIMESTAMP(0) DEFAULT '2027-01-31 23:59:59.9876')",
        "INSERT INTO t VALUES (0)",
        "ALTER TABLE t ADD opens TIME(0) DEFAULT '10:00:00.55'");
    for (int digits = 2; digits <= 6; digits += 2) {
      inBoth(
          "ALTER TABLE t ALTER ends TYPE TIMESTAMP(" + digits + ")",
          "ALTER TABLE t ALTER opens TYPE TIME(" + digits + ")",
          "INSERT INTO t VALUES (" + digits + ")");
    }
    assertSame("TABLE t");
  }

  @Test
  void aTableFromAQueryKeepsOnlyDeclaredPrecisions() throws SQLException {
    inBoth(
        "CREATE TABLE s (id INT PRIMARY KEY, n NUMERIC(12, 2), m NUMERIC(10, 2), v VARCHAR(5))",
        "INSERT INTO s VALUES (1, 10, 1.5, 'a'), (2, 2.5, 3, 'b')",
        "CREATE MATERIALIZED VIEW kept AS SELECT n, sum(m) AS total, 1::numeric(7, 3) AS one FROM s GROUP BY n",
        "CREATE VIEW plain AS SELECT n * 2 AS twice, id::numeric(6, 1) AS c FROM s");
    for (String query :
        List.of(
            "SELECT 0.5 a, 0.5::numeric(5, 3) b, n c, n + 1 d, round(n, 1) e, abs(n) f, -n g FROM s",
            "SELECT coalesce(n, n) a, coalesce(n, 0) b, coalesce(n, m) c, greatest(m, m) d FROM s",
            "SELECT CASE WHEN id = 1 THEN n ELSE n END a, CASE WHEN id = 1 THEN n END b, nullif(n, 1) c FROM s",
            "SELECT n, sum(m) a, min(m) b, sum(id::bigint) c, lag(n) OVER (ORDER BY n) d FROM s GROUP BY n",
            "SELECT n a, n b, 1.5 c FROM s UNION SELECT n, m, 2.5 FROM s",
            "VALUES (1.5), (2.5)",
            "SELECT a.n, b.m FROM s a LEFT JOIN s b ON a.id = b.id + 1 ORDER BY a.n * 2 LIMIT 1",
            "SELECT * FROM kept, plain")) {
      inBoth("DROP TABLE IF EXISTS t", "CREATE TABLE t AS " + query);
      assertSame(
          "SELECT column_name, numeric_precision, numeric_scale FROM information_schema.columns "
              + "WHERE table_name = 't' AND table_schema = current_schema()");
      assertSame("TABLE t");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "America/Los_Angeles", "Pacific/Kiritimati"})
  void aDefaultFollowsTheZoneOfItsWriter(String authorsZone) throws SQLException {
    List<String> defaults =
        List.of(
            "TIMESTAMP DEFAULT now()",
            "TIMESTAMPTZ DEFAULT current_date",
            "TIMESTAMPTZ DEFAULT localtimestamp",
            "TIMESTAMPTZ DEFAULT date_trunc('day', now())",
            "TIMESTAMPTZ DEFAULT date_trunc('day', now(), 'Europe/Paris')",
            "DATE DEFAULT now()",
            "INT DEFAULT extract(hour FROM now())",
            "TEXT DEFAULT to_char(now() + interval '1 day', 'DD HH24')",
            "BOOLEAN DEFAULT (now() = localtimestamp)");
    for (String column : defaults) {
      run(ours, "SET TIME ZONE '" + authorsZone + "'");
      run(ours, "DROP TABLE IF EXISTS t");
      run(ours, "CREATE TABLE t (a %s, b %s)".formatted(column, column.split(" ", 2)[0]));
      for (String zone : List.of("UTC", "Asia/Tokyo", "Pacific/Honolulu")) {
        run(ours, "SET TIME ZONE '" + zone + "'");
        run(ours, "INSERT INTO t (b) VALUES (" + column.split(" DEFAULT ", 2)[1] + ")");
      }
      assertThat(number(ours, "SELECT count(*) FROM t WHERE a = b")).as(column).isEqualTo(3);
    }
  }

  @Test
  void theFirstRowInAQuerysOrderWinsItsKey() throws SQLException {
    inBoth(
        "CREATE TABLE s (id INT PRIMARY KEY, card INT, seen INT)",
        "INSERT INTO s VALUES (1, 7, 10), (2, 7, 30), (3, 7, 20), (4, 8, 5), (5, 8, 6)",
        "CREATE TABLE t (card INT PRIMARY KEY, seen INT)",
        "INSERT INTO t SELECT card, seen FROM s ORDER BY seen DESC ON CONFLICT DO NOTHING",
        "INSERT INTO t SELECT card + 10, seen FROM s ORDER BY id DESC LIMIT 4 ON CONFLICT DO NOTHING",
        "INSERT INTO t VALUES (1, (SELECT 9)), (1, 3) ON CONFLICT DO NOTHING",
        "BEGIN",
        "INSERT INTO s VALUES (6, 8, 7)",
        "INSERT INTO t (SELECT card + 20, seen FROM s ORDER BY -seen) ON CONFLICT DO NOTHING",
        "COMMIT");
    assertSame("TABLE t");
  }

  @Test
  void anArrayParameterHasTheTypeThatWasDeclared() throws SQLException {
    inBoth(
        "CREATE TABLE t (id INT, at TIMESTAMP, day DATE, city TEXT, body JSONB)",
        "INSERT INTO t VALUES (1, '2027-01-01 10:00', '2027-01-01', 'Kyoto', '{\"a\": [5]}')",
        "INSERT INTO t VALUES (2, '2027-01-01 12:00', '2027-01-02', 'Kyoto\u3000', '{}')");
    for (List<String> test :
        List.of(
            List.of("at = ANY (?)", "timestamptz", "2027-01-01 12:00+02"),
            List.of("day = ANY (?)", "timestamp", "2027-01-01 12:00", "2027-01-02"),
            List.of("to_jsonb(?) = body -> 'a'", "int4", "5"),
            List.of("id <> ALL (?)", "numeric", "1.0", "2.5"),
            List.of("city = ANY (?)", "text", "Kyoto\u3000"),
            List.of("body #>> ? = '5'", "text", "a", "0"))) {
      assertThat(withArray(ours, test)).as("%s", test).isEqualTo(withArray(theirs, test));
    }
    assertThat(error(() -> withArray(ours, List.of("body - ? = '{}'", "text", "a"))).getSQLState())
        .isEqualTo("0A000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM s WHERE card IN (SELECT card FROM blocked)",
        "SELECT id FROM s WHERE card IN (SELECT card FROM (SELECT * FROM blocked) b)",
        "SELECT id FROM s WHERE card IN (SELECT card FROM (TABLE blocked) b)",
        "SELECT id FROM s NATURAL JOIN blocked",
        "SELECT first FROM blocked b (first)"
      })
  void aReplaceCannotTakeAwayAColumnThatAViewUses(String query) throws SQLException {
    String replace = "CREATE OR REPLACE MATERIALIZED VIEW blocked AS SELECT %s FROM s";
    run(ours, "CREATE TABLE s (id INT PRIMARY KEY, card INT, why INT)");
    run(ours, replace.formatted("card, why + 1 AS reason"));
    for (String kind : List.of("MATERIALIZED VIEW", "VIEW")) {
      run(ours, "CREATE " + kind + " flagged AS " + query);
      assertThat(stateOf(ours, replace.formatted("card AS card_id, why + 1 AS reason")))
          .isEqualTo("2BP01");
      run(ours, "DROP " + kind + " flagged");
    }
    run(
        ours,
        "CREATE VIEW w AS SELECT id FROM s WHERE EXISTS (SELECT * FROM blocked WHERE card = id)");
    run(ours, replace.formatted("card"));
    assertThat(rows(ours, "TABLE w")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "Europe/Paris"})
  void aDeleteUpToARevisionHoldsWhateverTypesItIsWrittenIn(String zone) throws SQLException {
    run(ours, "SET TIME ZONE '" + zone + "'");
    String at = "'2027-01-01 11:00'";
    String later = "'2027-01-01 11:00:00.000001'";
    String day = "'2027-01-01'";
    // The key's type and value, the revision's type, the last one that loses and the next.
    for (List<String> test :
        List.of(
            List.of("INT", "1", "TIMESTAMP", at, later, "k = 1 AND r <= timestamptz " + at),
            List.of("INT", "1", "TIMESTAMPTZ", at, later, "k = 1 AND timestamp " + later + " > r"),
            List.of("INT", "1", "INT", "7", "8", "k = 1::float8 AND r <= 7::float8"),
            List.of("INT", "1", "BIGINT", "7", "8", "k = 1.0 AND r < 7.5"),
            List.of("INT", "1", "SMALLINT", "7", "8", "k IN (1, 2.5) AND r <= 7 AND r < 99999"),
            List.of("INT", "1", "INT", "7", "8", "k = 2 AND r <= 9 OR k = 1 AND r <= 7"),
            List.of("INT", "1", "INT", "7", "8", "k = 1 AND (r <= 7 OR r <= 3)"),
            List.of("BOOLEAN", "true", "INT", "7", "8", "k AND r <= 7"),
            List.of("BOOLEAN", "false", "INT", "7", "8", "NOT k AND r <= 7"),
            List.of("DATE", day, "INT", "7", "8", "k = timestamp '2027-01-01' AND r <= 7"),
            List.of("DATE", day, "INT", "7", "8", "k = timestamptz '2027-01-01' AND r <= 7"),
            List.of("TIMESTAMP", at, "INT", "7", "8", "k = timestamptz " + at + " AND r <= 7"),
            List.of("TIMESTAMPTZ", at, "INT", "7", "8", "k = timestamp " + at + " AND r <= 7"))) {
      run(ours, "DROP TABLE IF EXISTS t");
      run(
          ours,
          "CREATE TABLE t (k %s PRIMARY KEY, r %s) WITH (revision = 'r')"
              .formatted(test.get(0), test.get(2)));
      run(ours, "DELETE FROM t WHERE " + test.getLast());
      for (int rowCount = 0; rowCount <= 1; rowCount++) {
        run(ours, "INSERT INTO t VALUES (%s, %s)".formatted(test.get(1), test.get(3 + rowCount)));
        assertThat(number(ours, "SELECT count(*) FROM t")).as("%s", test).isEqualTo(rowCount);
      }
    }
  }

  /** The test has a condition, the type of its array, and then the elements. */
  private static List<String> withArray(Connection db, List<String> test) throws SQLException {
    try (PreparedStatement query =
        db.prepareStatement("SELECT id FROM t WHERE " + test.getFirst() + " ORDER BY 1")) {
      query.setArray(1, db.createArrayOf(test.get(1), test.subList(2, test.size()).toArray()));
      return rows(query.executeQuery());
    }
  }

  private void inBoth(String... statements) throws SQLException {
    for (String statement : statements) {
      run(ours, statement);
      run(theirs, statement);
    }
  }

  private void assertSame(String query) throws SQLException {
    assertThat(rows(ours, query))
        .as(query)
        .containsExactlyInAnyOrderElementsOf(rows(theirs, query));
  }
}
