package dev.dunlin.node;

import static dev.dunlin.node.ReleasedFolders.assertFails;

import dev.dunlin.backup.Backup;
import dev.dunlin.backup.Place;
import dev.dunlin.backup.Restore;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A plain view or a function is replaced under materialized views, against the other features. */
@Timeout(240)
final class ReplacedUnderRulesTest extends CaseTable {
  private static final String START =
      """
      DROP TABLE IF EXISTS pay, renamed, other CASCADE;
      DROP FUNCTION IF EXISTS fee;
      CREATE TABLE pay (id INT PRIMARY KEY, n INT, at TIMESTAMPTZ);
      INSERT INTO pay VALUES (1, 10, now()), (2, 20, now()), (3, 30, now() - interval '2 days');
      CREATE FUNCTION fee(n INT) RETURNS INT RETURN n;
      CREATE VIEW ok AS SELECT id, n FROM pay WHERE n > 10;
      CREATE VIEW charged AS SELECT id, fee(n) AS fee FROM ok;
      CREATE MATERIALIZED VIEW a AS SELECT * FROM ok;
      CREATE MATERIALIZED VIEW b AS SELECT sum(fee) AS fees FROM charged;
      CREATE MATERIALIZED VIEW c AS SELECT (SELECT count(*) FROM a), fees FROM b\
      """;

  private static final String FEE = "CREATE OR REPLACE FUNCTION fee(n INT) RETURNS INT RETURN ";

  private static final String CASES =
      """
      # all readers switch at one version, and are signed
      CREATE OR REPLACE VIEW ok AS SELECT id, n, at FROM pay
      TABLE c => 3|60
      SELECT * FROM a WHERE id = 1 => 1|10
      SELECT count(*), count(DISTINCT first_version), min(author) FROM dunlin.query_versions WHERE query_version = 2 => 3|1|admin
      CREATE OR REPLACE FUNCTION fee(n INT) RETURNS INT RETURN 2 * n
      UPDATE pay SET n = 11 WHERE id = 1
      TABLE c => 3|122
      SELECT name, query_version FROM dunlin.queries ORDER BY 1 => a|2,b|3,c|3

      # dependencies follow the new text
      CREATE TABLE other (id INT PRIMARY KEY, n INT)
      CREATE VIEW inner_view AS TABLE other
      CREATE OR REPLACE VIEW ok AS TABLE inner_view
      DROP TABLE pay
      DROP VIEW inner_view -> 2BP01
      CREATE OR REPLACE VIEW inner_view AS SELECT id, n + 1 AS n FROM other
      INSERT INTO other VALUES (1, 4)
      TABLE c => 1|5

      # the same text changes nothing, unless its star has grown
      CREATE OR REPLACE FUNCTION fee(n INT) RETURNS INT RETURN n
      CREATE OR REPLACE VIEW ok AS SELECT id, n FROM pay WHERE n > 10
      SELECT _query_version FROM c => 1
      CREATE OR REPLACE VIEW ok AS TABLE pay
      ALTER TABLE pay ADD extra INT DEFAULT 7
      CREATE OR REPLACE VIEW ok AS TABLE pay
      SELECT max(extra), (SELECT _query_version FROM c) FROM ok => 7|3

      # a refusal changes nothing
      CREATE OR REPLACE VIEW ok AS SELECT id FROM pay -> 42P16
      CREATE OR REPLACE VIEW ok AS TABLE a -> 42P17
      CREATE OR REPLACE VIEW ok AS SELECT id, fee AS n FROM charged -> 42P17
      CREATE OR REPLACE FUNCTION fee(n INT) RETURNS INT RETURN (SELECT fees::int FROM c) -> 42P17
      CREATE OR REPLACE FUNCTION fee(n INT) RETURNS BIGINT RETURN n -> 42P13
      CREATE OR REPLACE FUNCTION fee(n INT) RETURNS INT RETURN extract(year FROM now()) -> 0A000
      CREATE OR REPLACE FUNCTION fee(n INT) RETURNS INT RETURN 100 / (n - 20) -> 22012
      SELECT *, _query_version FROM c => 2|50|1
      SELECT fee(20) => 20

      # in a transaction
      BEGIN
      CREATE OR REPLACE VIEW ok AS SELECT id, n FROM pay
      TABLE c => 3|60
      ROLLBACK
      BEGIN
      CREATE OR REPLACE VIEW ok AS SELECT id, n FROM pay
      CREATE OR REPLACE FUNCTION fee(n INT) RETURNS INT RETURN 2 * n
      CREATE OR REPLACE MATERIALIZED VIEW a AS SELECT * FROM ok WHERE id > 1
      CREATE OR REPLACE VIEW ok AS SELECT id, n + 1 AS n FROM pay
      INSERT INTO pay VALUES (4, 39)
      COMMIT
      SELECT *, _query_version FROM c => 3|206|2
      CREATE OR REPLACE FUNCTION fee(n INT) RETURNS INT RETURN n
      TABLE c => 3|103

      # migrations
      ALTER TABLE pay RENAME TO renamed
      ALTER VIEW charged RENAME TO billed
      CREATE OR REPLACE VIEW ok AS SELECT id, n FROM renamed WHERE at IS NOT NULL
      ALTER TABLE renamed DROP at -> 2BP01
      ALTER TABLE renamed ALTER id TYPE BIGINT
      INSERT INTO renamed VALUES (5000000000, 1, now())
      TABLE c => 4|61

      # a retention
      ALTER TABLE pay SET (event_time = 'at', retention = '1 day')
      CREATE OR REPLACE VIEW ok AS SELECT id, n FROM pay WHERE at > now() - interval '3 days'
      TABLE c => 2|30

      # an index, and a history with each change
      CREATE INDEX by_n ON a (n)
      CREATE SINK keep FROM c INTO other
      CREATE OR REPLACE VIEW ok AS SELECT id, n FROM pay
      SELECT id FROM a WHERE n = 10 => 1
      SELECT cause, old_row->>'fees', new_row->>'fees' FROM other ORDER BY version => snapshot||50,query|50|60
      DROP TABLE other_state CASCADE

      # a quoted body would see another column
      CREATE OR REPLACE FUNCTION fee(n INT) RETURNS INT AS 'SELECT count(*)::int FROM (SELECT DISTINCT * FROM ok) x'
      TABLE c => 2|4
      CREATE OR REPLACE VIEW ok AS SELECT id, n, at FROM pay -> 0A000
      """;

  static Stream<Named<String>> cases() {
    return scriptsIn(CASES);
  }

  @ParameterizedTest
  @MethodSource("cases")
  void rulesFollow(String script) throws Exception {
    try (Connection connection = cluster.connect(0);
        Statement sql = begin(connection)) {
      play(sql, script);
    }
  }

  @Test
  void anOwnerCannotChangeTheRulesOfOthers() throws Exception {
    try (Connection connection = cluster.connect(0);
        Statement sql = begin(connection)) {
      sql.execute(
          "CREATE USER ann; GRANT CREATE ON SCHEMA public TO ann; GRANT SELECT ON ok TO ann");
      try (Connection ann = HistoryTest.connectAs(cluster, "ann");
          Statement hers = ann.createStatement()) {
        hers.execute("CREATE FUNCTION score(n INT) RETURNS INT RETURN n");
        hers.execute("CREATE MATERIALIZED VIEW own AS SELECT sum(score(n)) FROM ok");
        hers.execute("CREATE OR REPLACE FUNCTION score(n INT) RETURNS INT RETURN -n");
        assertSoon(hers, "TABLE own", "-50");
        sql.execute("CREATE MATERIALIZED VIEW secret AS SELECT score(n) FROM pay");
        assertFails(
            hers,
            "CREATE OR REPLACE FUNCTION score(n INT) RETURNS INT RETURN 1 / (n - 10)",
            "42501");
      }
    }
  }

  @Test
  void racingDefinitionsLeaveNoRuleWithAnOldBody() throws Exception {
    try (Connection connection = cluster.connect(0);
        Statement sql = begin(connection);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<String> forms =
          List.of(
              FEE + "n * #",
              "CREATE OR REPLACE VIEW ok AS SELECT id, n + # AS n FROM pay",
              "CREATE MATERIALIZED VIEW late# AS SELECT sum(fee) FROM charged");
      List<Future<?>> racers = new ArrayList<>();
      for (String form : forms) {
        racers.add(
            threads.submit(() -> {
              try (Connection own = cluster.connect(forms.indexOf(form));
                  Statement racer = own.createStatement()) {
                for (int round = 1; round <= 8; round++) {
                  racer.execute(form.replace("#", Integer.toString(round)));
                }
              }
              return null;
            }));
      }
      for (Future<?> racer : racers) {
        racer.get();
      }
      assertSoon(sql, "TABLE c", "3|672");
      for (int round = 1; round <= 8; round++) {
        assertSoon(sql, "TABLE late" + round, "672");
      }
    }
  }

  @Test
  void itSurvivesAFailoverAColdStartAndARestore(@TempDir Path directory) throws Exception {
    try (Place place = Place.of(directory.resolve("backup").toString(), Map.of())) {
      try (TestCluster old = TestCluster.startWithTinySegments(directory.resolve("old"), 4);
          ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        try (Connection connection = old.connect(0);
            Connection author = old.connect(0);
            Statement sql = begin(connection);
            Statement authors = author.createStatement()) {
          sql.execute("INSERT INTO pay SELECT id, 11 FROM generate_series(4, 1003) id");
          Future<?> replace = threads.submit(() -> authors.execute(FEE + "n - 11"));
          assertSoon(sql, "SELECT count(*) FROM dunlin.queries WHERE state = 'building'", "2");
          old.stop(3);
          replace.get();
          assertSoon(sql, "TABLE c", "1002|28");
        }
        old.stopAll();
        old.startStopped();
        var _ = Backup.run(old.addresses(), Optional.empty(), place, _ -> {});
      }
      try (TestCluster next = TestCluster.start(directory.resolve("new"), 3)) {
        var _ = Restore.run(next.addresses(), Optional.empty(), place, _ -> {});
        try (Connection connection = next.connect(0);
            Statement sql = connection.createStatement()) {
          assertSoon(sql, "TABLE c", "1002|28");
          sql.execute(FEE + "1");
          assertSoon(sql, "TABLE c", "1002|1002");
        }
      }
    }
  }

  private static Statement begin(Connection connection) throws SQLException {
    Statement sql = connection.createStatement();
    for (String statement : START.split(";\n", -1)) {
      sql.execute(statement);
    }
    return sql;
  }
}
