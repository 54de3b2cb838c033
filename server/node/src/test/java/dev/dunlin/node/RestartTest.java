package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RestartTest {
  @TempDir Path directory;

  @Test
  void inputsAndViewsOutliveTheRestartOfOneNodeAndOfAll() throws SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 5, new Layout(2, 3, false))) {
      load(cluster);
      cluster.restart(1);
      assertThat(totals(cluster, 1)).containsExactly("0=2550", "1=2500");
      cluster.stopAll();
      cluster.startStopped();
      assertThat(totals(cluster, 4)).containsExactly("0=2550", "1=2500");
    }
  }

  @Test
  void aNodeThatLostItsFolderGetsItsInputsBack() throws SQLException, IOException {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      load(cluster);
      cluster.stop(0);
      Files.move(cluster.options(0).directory(), directory.resolve("lost"));
      cluster.startStopped();
      assertThat(totals(cluster, 0)).containsExactly("0=2550", "1=2500");
    }
  }

  @Test
  void aDiskThatIsNearlyFullRefusesWritesAndStillServesReads() throws SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      load(cluster);
      cluster.setDiskReserve(2, Long.MAX_VALUE / 2);
      cluster.restart(2);
      for (int id = 101; id < 104; id++) {
        String insert = "INSERT INTO t VALUES (" + id + ")";
        try (Connection connection = cluster.connect(id % 3);
            Statement sql = connection.createStatement()) {
          assertThatThrownBy(() -> sql.execute(insert))
              .isInstanceOfSatisfying(
                  SQLException.class, error -> assertThat(error.getSQLState()).startsWith("53"));
        }
      }
      assertThat(totals(cluster, 2)).containsExactly("0=2550", "1=2500");

      cluster.setDiskReserve(2, 0);
      cluster.restart(2);
      try (Connection connection = cluster.connect(0);
          Statement sql = connection.createStatement()) {
        sql.execute("INSERT INTO t VALUES (200)");
      }
      assertThat(totals(cluster, 1)).containsExactly("0=2750", "1=2500");
    }
  }

  private static void load(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect(0);
        Statement sql = connection.createStatement()) {
      sql.execute("CREATE TABLE t (id INT PRIMARY KEY)");
      sql.execute("CREATE MATERIALIZED VIEW v AS SELECT id % 2 AS k, sum(id) FROM t GROUP BY 1");
      sql.execute(
          IntStream.rangeClosed(1, 100)
              .mapToObj(id -> "(" + id + ")")
              .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
    }
  }

  private static List<String> totals(TestCluster cluster, int node) throws SQLException {
    try (Connection connection = cluster.connect(node);
        Statement sql = connection.createStatement();
        ResultSet rows = sql.executeQuery("SELECT * FROM v ORDER BY k")) {
      List<String> totals = new ArrayList<>();
      while (rows.next()) {
        totals.add(rows.getString(1) + "=" + rows.getString(2));
      }
      return totals;
    }
  }
}
