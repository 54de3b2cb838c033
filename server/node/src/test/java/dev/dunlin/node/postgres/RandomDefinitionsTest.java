package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.outcome;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Another session acts while a transaction with definitions is open. The tables, and each version
 * that a subscriber gets, must be those of running the ones that succeeded one after the other.
 */
class RandomDefinitionsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final int CASES = Integer.getInteger("definitions.cases", 12);
  private static final String REPLACE = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT ";

  private static final List<String> DEFINITIONS =
      List.of(
          "ALTER TABLE t ADD w bigint; UPDATE t SET w = n; ALTER TABLE t DROP n; ALTER TABLE t RENAME w TO n",
          "UPDATE t SET m = m * 10 WHERE id = 1;" + REPLACE + "sum(m / 10) FROM t",
          "CREATE TABLE u AS SELECT * FROM t WHERE id = 1; DELETE FROM t WHERE id = 1;"
              + REPLACE
              + "sum(m) FROM (SELECT m FROM t UNION ALL SELECT m FROM u) b",
          "ALTER TABLE t ALTER n TYPE bigint; INSERT INTO t (id, n) VALUES (9, 5000000000)",
          "ALTER TABLE t ALTER m DROP NOT NULL",
          "ALTER TABLE t DROP n",
          "ALTER TABLE t RENAME n TO old; ALTER TABLE t ADD n INT DEFAULT 7",
          "ALTER TABLE t RENAME TO u; CREATE TABLE t (id INT PRIMARY KEY, n INT, m INT)",
          "ALTER TABLE t ALTER n SET DEFAULT 4; CREATE VIEW u AS SELECT n FROM t",
          REPLACE + "sum(m + 1) FROM t");

  private static final List<String> WRITES =
      List.of(
          "INSERT INTO t (id, n, m) VALUES (3, 30, 300)",
          "UPDATE t SET n = n + 1, m = m + 1 WHERE id = 2",
          "DELETE FROM t WHERE id = 1");

  /** The last one fails as it backfills. */
  private static final List<String> ENDS =
      List.of("COMMIT", "ROLLBACK", REPLACE + "sum(1 / (id - id)) FROM kept; COMMIT");

  private static int schemaCount;

  record Case(String transaction, String meanwhile, String end) {}

  /** The relations in the end, and the totals that the view has had. */
  private record History(List<List<String>> relations, List<String> totals) {}

  static List<Case> cases() {
    List<Case> all = new ArrayList<>();
    for (String transaction : DEFINITIONS) {
      Stream.concat(DEFINITIONS.stream(), WRITES.stream())
          .forEach(
              meanwhile -> ENDS.forEach(end -> all.add(new Case(transaction, meanwhile, end))));
    }
    Collections.shuffle(all, new Random(1));
    return all.subList(0, Math.min(CASES, all.size()));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void theOutcomeIsThatOfASerialOrder(Case race) throws Exception {
    try (Connection db = CLUSTER.connect(0);
        Connection other = CLUSTER.connect(1);
        Connection watcher = CLUSTER.connect(2)) {
      List<String> committed = new ArrayList<>();
      List<String> totals = new ArrayList<>();
      create(db, other, watcher);
      try (Follower view = new Follower(watcher, "v")) {
        run(db, "BEGIN;" + race.transaction());
        if (outcome(other, race.meanwhile()).isEmpty()) {
          committed.add(race.meanwhile());
        }
        // Otherwise the two could share a version.
        rows(other, "TABLE v");
        if (outcome(db, race.end()).isEmpty() && !race.end().equals("ROLLBACK")) {
          committed.add("BEGIN;" + race.transaction() + ";" + race.end());
        }
        run(db, "ROLLBACK");
        for (var version : view.through(number(db, "SELECT _version FROM v"))) {
          addIfNew(version.getLast().cells().getFirst(), totals);
        }
      }
      History seen = finish(db, totals);
      if (!seen.equals(inOrder(db, committed))) {
        assertThat(seen).as("%s: %s", race, committed).isEqualTo(inOrder(db, committed.reversed()));
      }
    }
  }

  private static History inOrder(Connection db, List<String> transactions) throws SQLException {
    create(db);
    List<String> totals = new ArrayList<>(rows(db, "TABLE v"));
    for (String transaction : transactions) {
      totals.addAll(outcome(db, transaction));
      run(db, "ROLLBACK");
      addIfNew(rows(db, "TABLE v").getFirst(), totals);
    }
    return finish(db, totals);
  }

  private static void addIfNew(String total, List<String> totals) {
    if (totals.isEmpty() || !totals.getLast().equals(String.valueOf(total))) {
      totals.add(String.valueOf(total));
    }
  }

  private static void create(Connection... sessions) throws SQLException {
    run(sessions[0], "CREATE SCHEMA s" + ++schemaCount);
    for (Connection session : sessions) {
      run(session, "SET search_path = s" + schemaCount);
    }
    run(
        sessions[0],
        """
        CREATE TABLE t (id INT PRIMARY KEY, n INT, m INT NOT NULL DEFAULT 0); CREATE TABLE kept (id INT);
        CREATE MATERIALIZED VIEW v AS SELECT sum(m) FROM t;
        INSERT INTO t VALUES (1, 10, 100), (2, 20, 200); INSERT INTO kept VALUES (1)\
        """);
  }

  private static History finish(Connection db, List<String> totals) throws SQLException {
    List<List<String>> relations =
        Stream.of("t", "u").map(name -> outcome(db, "TABLE " + name + " ORDER BY 1")).toList();
    run(db, "DROP SCHEMA s%d CASCADE".formatted(schemaCount));
    return new History(relations, totals);
  }
}
