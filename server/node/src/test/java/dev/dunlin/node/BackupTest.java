package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class BackupTest {
  @TempDir Path directory;

  @Test
  void copiesOfAllStoppedFoldersBringTheClusterBackAsItWas() throws Exception {
    Path live = directory.resolve("live");
    Path backup = directory.resolve("backup");
    try (TestCluster cluster = TestCluster.start(live, 3)) {
      run(cluster, "CREATE TABLE t (k INT PRIMARY KEY)");
      run(cluster, "CREATE MATERIALIZED VIEW v AS SELECT sum(k) AS total FROM t");
      run(cluster, "INSERT INTO t VALUES (1), (2)");
      cluster.stopAll();
      copy(live, backup);

      cluster.startStopped();
      run(cluster, "INSERT INTO t VALUES (40)");
      cluster.stopAll();
      Files.move(live, directory.resolve("aside"));
      copy(backup, live);

      cluster.startStopped();
      assertThat(total(cluster)).isEqualTo(3);
      run(cluster, "INSERT INTO t VALUES (500)");
      cluster.stopAll();
      cluster.startStopped();
      assertThat(total(cluster)).isEqualTo(503);
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }

  private static void run(TestCluster cluster, String sql) throws SQLException {
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static long total(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT total FROM v")) {
      assertThat(rows.next()).isTrue();
      return rows.getLong(1);
    }
  }
}
