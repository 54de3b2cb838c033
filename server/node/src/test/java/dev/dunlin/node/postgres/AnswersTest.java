package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Answers that need a running cluster: views that a poor plan would suspend, and quoting. */
@Timeout(120)
class AnswersTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  @Test
  void filtersComeBeforeJoinsThatMultiply() throws SQLException {
    String joins = "ka JOIN kb USING (k) JOIN kc USING (k)";
    String where = " WHERE x = 1 AND y = 2 AND z = 3";
    List<String> sources =
        List.of(
            joins + where,
            "(SELECT x, y, z FROM " + joins + ") s" + where,
            "ka LEFT JOIN kb ON ka.k = kb.k AND y = 2 LEFT JOIN kc ON ka.k = kc.k AND z = 3 WHERE x = 1",
            "(SELECT * FROM ka WHERE x = 1) a JOIN twos USING (k) JOIN kc USING (k) WHERE z = 3");
    try (Connection client = CLUSTER.connect(0)) {
      run(client, "CREATE TABLE ka (k INT, x INT); CREATE TABLE kb (k INT, y INT)");
      run(client, "CREATE TABLE kc (k INT, z INT, PRIMARY KEY (k, z))");
      run(client, "CREATE MATERIALIZED VIEW twos AS SELECT * FROM kb WHERE y = 2");
      for (int view = 0; view < sources.size(); view++) {
        run(
            client,
            "CREATE MATERIALIZED VIEW v" + view + " AS SELECT x, y, z FROM " + sources.get(view));
      }
      for (String table : List.of("ka", "kb", "kc")) {
        run(client, "INSERT INTO " + table + " SELECT 1, generate_series(1, 4000)");
      }
      for (int view = 0; view < sources.size(); view++) {
        assertThat(rows(client, "SELECT * FROM v" + view))
            .as(sources.get(view))
            .containsExactly("1|2|3");
      }
    }
  }

  @Test
  void notInOfSeveralColumnsComparesNoPairs() throws SQLException {
    try (Connection client = CLUSTER.connect(0)) {
      run(client, "CREATE TABLE ua (id INT PRIMARY KEY, a INT, b INT)");
      run(client, "CREATE TABLE ub (id INT PRIMARY KEY, a INT, b INT)");
      run(
          client,
          "CREATE MATERIALIZED VIEW absent AS SELECT count(*) FROM ua WHERE (a, b) NOT IN (SELECT a, b FROM ub)");
      run(client, "INSERT INTO ua SELECT i, i, i FROM generate_series(1, 10000) i");
      run(client, "INSERT INTO ub SELECT i, i, -i FROM generate_series(1, 10000) i");
      assertThat(rows(client, "SELECT * FROM absent")).containsExactly("10000");
      run(client, "UPDATE ub SET b = NULL WHERE id <= 4000");
      assertThat(rows(client, "SELECT * FROM absent")).containsExactly("6000");
      run(client, "UPDATE ub SET a = NULL WHERE id = 1");
      assertThat(rows(client, "SELECT * FROM absent")).containsExactly("0");
    }
  }

  @Test
  void quotingIsThatOfPostgres() throws SQLException {
    try (Connection client = CLUSTER.connect(0);
        Connection postgres = PostgresServer.shared().connect()) {
      String query =
          rows(postgres, "SELECT word FROM pg_get_keywords()").stream()
              .map(word -> "quote_ident('" + word + "')")
              .collect(
                  Collectors.joining(
                      ", ",
                      "SELECT quote_literal('a\\b''c'), quote_literal(true), quote_literal(4), ",
                      ""));
      assertThat(rows(client, query)).isEqualTo(rows(postgres, query));
    }
  }
}
