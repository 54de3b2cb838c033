package dev.dunlin.node;

import java.sql.Connection;
import java.sql.Statement;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** ADD PRIMARY KEY in the transaction that creates the table. */
@Timeout(120)
final class AddedKeyTest extends CaseTable {
  private static final String CASES =
      """
      # rows, defaults and checks stay, and the key holds
      INSERT INTO t (k) VALUES (1), (2)
      DELETE FROM t WHERE k = 2
      ALTER TABLE t ADD CONSTRAINT t_pk PRIMARY KEY (k)
      INSERT INTO t VALUES (3, 9)
      CREATE INDEX ON t (n)
      COMMIT
      SELECT k, n FROM t ORDER BY k => 1|7,3|9
      INSERT INTO t VALUES (1) -> 23505
      INSERT INTO t VALUES (NULL) -> 23502
      INSERT INTO t VALUES (4, 0) -> 23514
      ALTER TABLE t ADD PRIMARY KEY (n) -> 42P16
      ALTER TABLE t ALTER n TYPE BIGINT
      SELECT k FROM t WHERE n = 9 => 3

      # two tables, one with a serial column and a retention
      CREATE TABLE u (k SERIAL, at TIMESTAMPTZ DEFAULT now()) WITH (event_time = 'at', retention = '1 day')
      ALTER TABLE t ADD PRIMARY KEY (k, n)
      ALTER TABLE u ADD PRIMARY KEY (k)
      COMMIT
      INSERT INTO u DEFAULT VALUES
      SELECT k FROM u => 1
      INSERT INTO u (k) VALUES (1) -> 23505
      INSERT INTO u VALUES (2, now() - interval '2 days') -> 23514

      # rows that do not fit the key are kept as they were
      INSERT INTO t VALUES (1, 1), (1, NULL)
      SAVEPOINT s
      ALTER TABLE t ADD PRIMARY KEY (k) -> 23505
      ROLLBACK TO s
      ALTER TABLE t ADD PRIMARY KEY (k, n) -> 23502
      ROLLBACK TO s
      ALTER TABLE t ADD PRIMARY KEY (missing) -> 42703
      ROLLBACK TO s
      COMMIT
      SELECT count(*) FROM t => 2

      # it is undone by a rollback
      INSERT INTO t VALUES (1)
      SAVEPOINT s
      ALTER TABLE t ADD PRIMARY KEY (k)
      ROLLBACK TO s
      INSERT INTO t VALUES (1)
      SELECT count(*) FROM t => 2
      ROLLBACK
      TABLE t -> 42P01

      # what a copy would lose
      SAVEPOINT s
      GRANT SELECT ON t TO PUBLIC
      ALTER TABLE t ADD PRIMARY KEY (k) -> 0A000
      ROLLBACK TO s
      ALTER TABLE t ADD extra INT
      ALTER TABLE t ADD PRIMARY KEY (k) -> 0A000
      ROLLBACK TO s
      CREATE MATERIALIZED VIEW v AS TABLE t
      ALTER TABLE t ADD PRIMARY KEY (k) -> 2BP01
      ROLLBACK TO s
      CREATE INDEX ON t (n)
      ALTER TABLE t ADD PRIMARY KEY (k) -> 0A000
      ROLLBACK TO s
      CREATE TABLE u (k SERIAL)
      INSERT INTO u DEFAULT VALUES
      ALTER TABLE u ADD PRIMARY KEY (k) -> 0A000
      ROLLBACK TO s
      COMMIT
      ALTER TABLE t ADD PRIMARY KEY (k) -> 0A000
      """;

  static Stream<Named<String>> cases() {
    return scriptsIn(CASES);
  }

  @ParameterizedTest
  @MethodSource("cases")
  void aNewTableTakesAKey(String script) throws Exception {
    try (Connection connection = cluster.connect(0);
        Statement sql = connection.createStatement()) {
      sql.execute("DROP TABLE IF EXISTS t, u CASCADE");
      sql.execute("BEGIN");
      sql.execute("CREATE TABLE t (k INT, n INT DEFAULT 7 CHECK (n > 0))");
      play(sql, script);
    }
  }
}
