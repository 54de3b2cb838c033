package dev.dunlin.node.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.node.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What an operator can see of other users' work, and can do about it and about a full disk. */
@Timeout(120)
class OperatorViewsTest {
  private static final String ENDLESS = "SELECT sum(power(k + 2.0, 400.5) * 0) FROM t";

  @Test
  void aViewPaysForItsOwnFunctionsThroughAReplaceAndAFailover(@TempDir Path directory)
      throws Exception {
    String slow = "md5(md5(md5(%s::text))) ~ '(ab|cd)+0f[a-c]'";
    String counts =
        "CREATE OR REPLACE MATERIALIZED VIEW %s AS SELECT k / 2 AS half, count(*) FROM t %s";
    try (TestCluster cluster = TestCluster.start(directory, 3);
        Connection admin = cluster.connect(0);
        Statement sql = admin.createStatement()) {
      sql.execute("CREATE TABLE t (k INT PRIMARY KEY)");
      sql.execute(counts.formatted("cheap", "WHERE k % 50 = 0 GROUP BY 1"));
      sql.execute(
          "CREATE USER ann; GRANT SELECT ON t TO ann; GRANT CREATE ON SCHEMA public TO ann");
      String url = "jdbc:postgresql://127.0.0.1:%d/shop?user=ann".formatted(cluster.port(0));
      try (Connection ann = DriverManager.getConnection(url)) {
        SqlCluster.run(
            ann, counts.formatted("filtering", "WHERE " + slow.formatted("k") + " GROUP BY 1"));
      }
      assertThat(costliest(sql)).containsExactly("filtering ann");
      assertThat(viewMetrics(cluster))
          .contains("dunlin_view_owner{owner=\"ann\",view=\"filtering\"}")
          .contains("dunlin_view_recent_cores{view=\"cheap\"}");

      sql.execute("DROP MATERIALIZED VIEW filtering; CREATE MATERIALIZED VIEW plain AS TABLE t");
      sql.execute("CREATE MATERIALIZED VIEW tail AS SELECT k FROM t WHERE k < 0");
      sql.execute(
          "CREATE OR REPLACE MATERIALIZED VIEW tail AS SELECT k FROM t WHERE "
              + slow.formatted("k"));
      sql.execute("DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE tail WITHOUT SNAPSHOT");
      cluster.restart(2);
      assertThat(costliest(sql)).containsExactly("tail admin");
      assertThat(
              column(
                  sql, "SELECT name FROM dunlin.queries WHERE name = 'cheap' AND disk_bytes > 0"))
          .hasSize(1);
    }
  }

  /** Writes until one view has cost twice as much as all others together, and over 0.3 s. */
  private static List<String> costliest(Statement sql) throws Exception {
    List<String> found = List.of();
    while (found.isEmpty()) {
      sql.execute(
          "INSERT INTO t SELECT (SELECT coalesce(max(k), 0) FROM t) + i FROM generate_series(1, 20000) i");
      found =
          column(
              sql,
              """
              SELECT name || ' ' || owner FROM dunlin.queries
              WHERE cpu_millis > 300 AND recent_cores > (SELECT sum(recent_cores) * 2 / 3 FROM dunlin.queries)\
              """);
    }
    return found;
  }

  @Test
  void anOperatorFindsAndCancelsWorkAndMakesRoom(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      try (Connection admin = cluster.connect(0);
          Statement sql = admin.createStatement()) {
        sql.execute("CREATE TABLE t (k INT PRIMARY KEY, g INT)");
        sql.execute("CREATE MATERIALIZED VIEW v AS SELECT g, count(*) FROM t GROUP BY g");
        sql.execute("INSERT INTO t SELECT i, i % 7 FROM generate_series(1, 60000) i");
        cancelsOnAnotherNode(cluster, sql);
        seesWhatAViewCosts(cluster, sql);
        sql.execute(
            "CREATE MATERIALIZED VIEW ratio AS SELECT k, 1 / (k - 7) AS x FROM t WHERE k < 9");
        assertThatThrownBy(() -> column(sql, "SELECT * FROM ratio"))
            .hasMessageContainingAll("division by zero", "(k, x)=(7, error)");
        findsTheCausesOfErrors(cluster, sql);
      }
      cluster.setDiskReserve(1, Long.MAX_VALUE / 2);
      cluster.restart(1);
      try (Connection admin = cluster.connect(0);
          Statement sql = admin.createStatement()) {
        makesRoomOnAFullDisk(sql);
      }
    }
  }

  private static void cancelsOnAnotherNode(TestCluster cluster, Statement sql) throws Exception {
    try (Connection careless = cluster.connect(2)) {
      FutureTask<List<String>> query =
          new FutureTask<>(() -> column(careless.createStatement(), ENDLESS));
      Thread.startVirtualThread(query);
      String running = " FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'SELECT sum%'";
      while (column(sql, "SELECT pid" + running + " AND query_start <= now()").isEmpty()) {
        Thread.sleep(20);
      }
      assertThat(column(sql, "SELECT query" + running)).containsExactly(ENDLESS);
      assertThat(column(sql, "SELECT pg_cancel_backend(pid)" + running)).containsExactly("t");
      assertThatThrownBy(query::get).cause().hasFieldOrPropertyWithValue("SQLState", "57014");
      assertThat(column(sql, "SELECT pg_cancel_backend(-5)")).containsExactly("f");
    }
  }

  private static void seesWhatAViewCosts(TestCluster cluster, Statement sql) throws Exception {
    String costs =
        "SELECT name FROM dunlin.queries WHERE cpu_millis > 0 AND memory_bytes >= 0 AND lag_versions >= 0";
    while (column(sql, costs).isEmpty()) {
      Thread.sleep(100);
    }
    assertThat(viewMetrics(cluster)).contains("dunlin_view_cpu_seconds{view=\"v\"}");
    sql.execute("CREATE INDEX by_g ON t (g)");
    String ofIndex = "SELECT name FROM dunlin.queries WHERE name = 'by_g' AND cpu_millis >= 0";
    for (int tries = 0; tries < 300 && column(sql, ofIndex).isEmpty(); tries++) {
      Thread.sleep(100);
    }
    assertThat(column(sql, ofIndex)).hasSize(1);
    sql.execute("DROP INDEX by_g");
  }

  private static void findsTheCausesOfErrors(TestCluster cluster, Statement sql) throws Exception {
    sql.execute(
"""
SET error_search_timeout = '1min';
CREATE TABLE notes (id INT PRIMARY KEY, shop INT, amount TEXT);
CREATE MATERIALIZED VIEW sums AS SELECT shop, sum(amount::int) AS total FROM notes GROUP BY 1;
CREATE MATERIALIZED VIEW shares AS SELECT shop, 100 / total AS share FROM sums;
INSERT INTO notes VALUES (1, 5, '3'), (2, 5, 'lots'), (3, 6, 'few'), (4, 7, '0'), (5, 8, '1');
CREATE USER ann; GRANT SELECT ON shares TO ann\
""");
    assertThatThrownBy(() -> column(sql, "SELECT total FROM sums WHERE shop = 6"))
        .hasMessageContainingAll(
            "\"sums\" has an error in its row (shop)=(6)",
            "amount::integer fails as 'few'::integer, in the row (id)=(3) from \"notes\"");
    assertThatThrownBy(() -> column(sql, "SELECT share FROM shares WHERE shop = 5"))
        .hasMessageContainingAll("\"shares\" has an error in its row (shop)=(5)", "'lots'");
    assertThatThrownBy(() -> column(sql, "SELECT max(share) FROM shares WHERE shop > 6"))
        .hasMessageContainingAll("(shop)=(7)", "(100 / 0");
    try (Connection ann = DriverManager.getConnection(cluster.jdbcUrl(1).replace("admin", "ann"))) {
      ann.createStatement().execute("SET error_search_timeout = '1min'");
      assertThatThrownBy(() -> column(ann.createStatement(), "TABLE shares"))
          .hasMessageContaining("A row is in error")
          .hasMessageNotContainingAny("(shop)", "fails as");
    }
    awaitErrorRows(sql, "ratio=1", "shares=3", "sums=2", "v=0");
    sql.execute("DELETE FROM notes WHERE id = 3");
    awaitErrorRows(sql, "ratio=1", "shares=2", "sums=1", "v=0");
    assertThat(viewMetrics(cluster)).contains("dunlin_view_error_rows{view=\"v\"} 0");
    sql.execute("DROP TABLE notes CASCADE");
  }

  /** A count that takes over a second comes with a later answer. */
  private static void awaitErrorRows(Statement sql, String... counts) throws Exception {
    while (!column(sql, "SELECT name || '=' || error_rows FROM dunlin.queries ORDER BY name")
        .equals(List.of(counts))) {
      Thread.sleep(200);
    }
  }

  private static String viewMetrics(TestCluster cluster) throws Exception {
    URI metrics = URI.create("http://127.0.0.1:" + cluster.port(1) + "/metrics/views");
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(
              HttpRequest.newBuilder(metrics).build(), HttpResponse.BodyHandlers.ofString())
          .body();
    }
  }

  private static void makesRoomOnAFullDisk(Statement sql) throws Exception {
    assertThatThrownBy(() -> sql.execute("INSERT INTO t VALUES (0, 0)"))
        .hasFieldOrPropertyWithValue("SQLState", "53100");
    assertThatThrownBy(() -> sql.execute("CREATE MATERIALIZED VIEW w AS SELECT k FROM t"))
        .hasFieldOrPropertyWithValue("SQLState", "53100");
    assertThat(sql.executeUpdate("DELETE FROM t WHERE k <= 100")).isEqualTo(100);
    sql.execute("TRUNCATE t");
    assertThat(column(sql, "SELECT count(*) FROM v")).containsExactly("0");
    sql.execute("DROP TABLE t CASCADE");
    assertThat(column(sql, "SELECT name FROM dunlin.queries")).isEmpty();
  }

  private static List<String> column(Statement sql, String query) throws SQLException {
    List<String> cells = new ArrayList<>();
    try (ResultSet rows = sql.executeQuery(query)) {
      while (rows.next()) {
        cells.add(rows.getString(1));
      }
    }
    return cells;
  }
}
