package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Relation;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a write leaves behind when it cannot be finished. */
@Timeout(120)
class UnfinishedWritesTest {
  @Test
  void aWriteWhoseClientLeftInAnOutageNeverLands(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3);
        Connection stays = cluster.connect(0);
        Statement sql = stays.createStatement()) {
      sql.execute("CREATE TABLE t (k INT PRIMARY KEY)");
      Connection leaves = DriverManager.getConnection(cluster.jdbcUrl(0) + "&socketTimeout=1");
      cluster.stop(2);
      while (cluster.database(0).status().roster().isActive()) {
        Thread.sleep(10);
      }
      assertThatThrownBy(() -> leaves.createStatement().execute("INSERT INTO t VALUES (1)"))
          .hasFieldOrPropertyWithValue("SQLState", "08006");
      cluster.startStopped();
      try (Connection later = cluster.connect(0)) {
        later.createStatement().execute("INSERT INTO t VALUES (2)");
      }
      assertThat(column(sql, "SELECT k FROM t")).containsExactly("2");
    }
  }

  @Test
  void aTableThatWasNotFilledIsNotLeft(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      try (Connection connection = cluster.connect(0);
          Statement sql = connection.createStatement()) {
        sql.execute("CREATE TABLE whole AS SELECT * FROM generate_series(1, 3) AS n");
        assertThat(column(sql, "SELECT count(*) FROM whole")).containsExactly("3");
        sql.execute("BEGIN; CREATE TABLE undone AS SELECT 1 AS n");
        sql.execute("ROLLBACK");
      }
      cluster.setDiskReserve(1, Long.MAX_VALUE / 2);
      cluster.restart(1);
      try (Connection connection = cluster.connect(0);
          Statement sql = connection.createStatement()) {
        assertThatThrownBy(() -> sql.execute("CREATE TABLE unfilled AS SELECT * FROM whole"))
            .hasFieldOrPropertyWithValue("SQLState", "53100");
        assertThat(column(sql, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'"))
            .containsExactly("whole");
        awaitOnly("whole", cluster.database(0));
      }
    }
  }

  @Test
  void theClusterDropsTheTableOfANodeThatDied(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 4);
        Connection dying = cluster.connect(3);
        Connection other = cluster.connect(1);
        Statement sql = other.createStatement()) {
      sql.execute("CREATE TABLE kept AS SELECT 1 AS n");
      dying.createStatement().execute("BEGIN; CREATE TABLE lost AS SELECT * FROM kept");
      assertThat(cluster.database(1).confirmCatalog().join().relations()).hasSize(2);
      assertThat(column(sql, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'"))
          .containsExactly("kept");
      cluster.stop(3);
      awaitOnly("kept", cluster.database(1));
    }
  }

  private static void awaitOnly(String table, Database database) throws InterruptedException {
    while (!database.catalog().relations().stream()
        .map(Relation::name)
        .toList()
        .equals(List.of(table))) {
      Thread.sleep(10);
    }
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
