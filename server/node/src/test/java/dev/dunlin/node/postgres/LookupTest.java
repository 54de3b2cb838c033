package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Reads by key, and the table of hot keys. */
@Timeout(120)
class LookupTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  @Test
  void aKeyThatFailedStillFailsTheLookupsThatItMightAnswer() throws Exception {
    try (Connection connection = CLUSTER.connect(0)) {
      run(
          connection,
          "CREATE TABLE codes (id INT PRIMARY KEY, code TEXT); INSERT INTO codes VALUES (1, '7'), (2, '8')");
      run(
          connection,
          "CREATE MATERIALIZED VIEW numbers AS SELECT code::int AS n, count(*) FROM codes GROUP BY 1");
      assertThat(rows(connection, "SELECT * FROM numbers WHERE n IN (7, 9)"))
          .containsExactly("7|1");
      run(connection, "INSERT INTO codes VALUES (3, 'nine')");
      for (int key = 7; key < 30; key++) {
        assertThat(stateOf(connection, "SELECT * FROM numbers WHERE n = " + key))
            .isEqualTo("22P02");
      }
      run(connection, "UPDATE codes SET code = '7' WHERE id = 3");
      assertThat(rows(connection, "SELECT * FROM numbers WHERE n = 7")).containsExactly("7|2");
    }
  }

  /** In each view the key {@code a} fails for one input, and the key 3 has a row. */
  @Test
  void aLookupFailsAsItsScanDoesWhereverTheKeyFailed() throws Exception {
    List<String> queries =
        List.of(
            "SELECT a, n FROM ratios",
            "SELECT a, n FROM ratios WHERE a = 3",
            "SELECT a, sum(n) FROM ratios GROUP BY a",
            "SELECT a, max(n) FROM ratios GROUP BY a",
            "SELECT DISTINCT ON (a) a, n FROM ratios ORDER BY a, n",
            "SELECT r.a, u.x FROM ratios r LEFT JOIN others u ON u.id = r.a",
            "SELECT u.id AS a, r.n FROM others u LEFT JOIN ratios r ON r.a = u.id",
            "SELECT u.id AS a, t.id FROM parts t LEFT JOIN others u ON u.id = 6 / t.x",
            "SELECT u.id AS a, t.id FROM others u LEFT JOIN parts t ON u.id = 6 / t.x",
            "SELECT u.id AS a, t.id FROM others u FULL JOIN parts t ON u.id = 6 / t.x",
            "SELECT u.id AS a, count(*) FROM parts t LEFT JOIN others u ON u.id = 6 / t.x GROUP BY 1",
            "SELECT u.id AS a, count(*) FROM parts t LEFT JOIN others u ON u.id = t.id + 2 AND 6 / t.x > 0 GROUP BY 1",
            "SELECT u.name::int AS a, count(*) FROM parts t LEFT JOIN others u ON u.id = 6 / t.x GROUP BY 1");
    try (Connection connection = CLUSTER.connect(0)) {
      run(
          connection,
          """
          CREATE TABLE parts (id INT PRIMARY KEY, x INT); INSERT INTO parts VALUES (1, 2), (2, 3);
          CREATE TABLE others (id INT PRIMARY KEY, x INT, name TEXT);
          INSERT INTO others VALUES (2, 0, '2'), (3, 0, '3'), (4, 0, '4')\
          """);
      run(
          connection,
          "CREATE MATERIALIZED VIEW ratios AS SELECT 6 / x AS a, count(*) AS n FROM parts GROUP BY 1");
      for (int at = 0; at < queries.size(); at++) {
        run(connection, "CREATE MATERIALIZED VIEW v" + at + " AS " + queries.get(at));
      }
      run(connection, "UPDATE parts SET x = 0 WHERE id = 2");
      for (int at = 0; at < queries.size(); at++) {
        String rest = queries.get(at).contains("a, t.id") ? " AND id IN (1, 2)" : "";
        for (String condition : List.of("a = 3" + rest, "CASE WHEN a = 3 THEN true END" + rest)) {
          assertThat(stateOf(connection, "SELECT * FROM v" + at + " WHERE " + condition))
              .as("%s in %s", condition, queries.get(at))
              .isEqualTo("22012");
        }
      }
      run(connection, "UPDATE parts SET x = 3 WHERE id = 2");
      for (int at = 0; at < queries.size(); at++) {
        assertThat(rows(connection, "SELECT a FROM v" + at + " WHERE a = 3")).containsExactly("3");
      }
    }
  }

  @Test
  void aCastThatMergesKeysDoesNotPassOverOneThatFailed() throws Exception {
    try (Connection connection = CLUSTER.connect(0)) {
      run(
          connection,
          "CREATE TABLE visits (at TEXT); INSERT INTO visits VALUES ('2027-01-04 10:00'), ('2027-01-04 11:00')");
      run(
          connection,
          "CREATE MATERIALIZED VIEW hours AS SELECT at::timestamp AS hour, count(*) AS n FROM visits GROUP BY 1");
      String total = "SELECT sum(n) FROM hours WHERE hour::date = '2027-01-04'";
      run(connection, "CREATE MATERIALIZED VIEW day AS " + total);
      assertThat(rows(connection, total)).containsExactly("2");

      run(connection, "INSERT INTO visits VALUES ('2027-01-04 noon')");

      assertThat(stateOf(connection, total)).isEqualTo("22007");
      assertThat(stateOf(connection, "TABLE day")).isEqualTo("22007");
    }
  }

  @Test
  void equalValuesThatAreSpelledOtherwiseAreFound() throws Exception {
    try (Connection connection = CLUSTER.connect(0)) {
      run(
          connection,
          "CREATE TABLE odd (n NUMERIC, f FLOAT8, i INTERVAL); INSERT INTO odd VALUES (1.50, '-0', '24 hours')");
      run(connection, "CREATE MATERIALIZED VIEW kept AS SELECT * FROM odd");
      run(connection, "CREATE MATERIALIZED VIEW grouped AS SELECT DISTINCT * FROM odd");
      for (String view : List.of("kept", "grouped")) {
        assertThat(
                rows(
                    connection,
                    "SELECT 1 FROM " + view + " WHERE n = 1.500 AND f = 0 AND i = '1 day'"))
            .hasSize(1);
      }
    }
  }

  @Test
  void everyNodeNamesTheHotKeyOfEachRoute() throws Exception {
    try (Connection connection = CLUSTER.connect(0);
        Connection other = CLUSTER.connect(2)) {
      run(
          connection,
          "CREATE TABLE sales (id INT PRIMARY KEY, shop TEXT, day DATE); CREATE TABLE shops (shop TEXT PRIMARY KEY)");
      run(
          connection,
          "CREATE MATERIALIZED VIEW daily AS SELECT shop, day, count(*) FROM sales GROUP BY 1, 2");
      run(
          connection,
          "CREATE MATERIALIZED VIEW known AS SELECT id FROM sales JOIN shops USING (shop)");
      for (int first = 0; first < 10_000; first += 1000) {
        run(
            connection,
            IntStream.range(first, first + 1000)
                .mapToObj(id ->
                    "(%d, '%s', '2027-01-04')".formatted(id, id % 4 > 0 ? "big" : "shop " + id))
                .collect(Collectors.joining(", ", "INSERT INTO sales VALUES ", "")));
        rows(other, "SELECT count(*) FROM known");
      }
      assertThat(rows(other, "SELECT key FROM dunlin.hot_keys WHERE share > 0.5 AND rows > 1000"))
          .containsExactlyInAnyOrder("(big)", "(2027-01-04, big)");
      assertThat(
              rows(
                  other,
                  "SELECT handling FROM dunlin.hot_keys JOIN dunlin.nodes ON node_id = root WHERE share > 0.5 AND rows > 1000"))
          .containsExactlyInAnyOrder("rows", "folded");

      run(
          connection,
          "CREATE MATERIALIZED VIEW newest AS SELECT shop, max(id) FROM sales GROUP BY 1");
      String query =
          "SELECT handling, root IS NULL FROM dunlin.hot_keys WHERE key = '(big)' AND handling <> 'rows' ORDER BY 1";
      for (int first = 10_000;
          !rows(other, query).equals(List.of("split|f", "spread|t"));
          first += 1000) {
        assertThat(first).as("%s", rows(other, query)).isLessThan(1_000_000);
        run(
            connection,
            "INSERT INTO sales SELECT id, 'big', NULL FROM generate_series(%d, %d) id"
                .formatted(first, first + 999));
      }
    }
  }
}
