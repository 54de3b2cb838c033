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
      cluster.acceptCopies();

      cluster.startStopped();
      assertThat(total(cluster)).isEqualTo(3);
      run(cluster, "INSERT INTO t VALUES (500)");
      cluster.stopAll();
      cluster.startStopped();
      assertThat(total(cluster)).isEqualTo(503);
    }
  }

  @Test
  void aVersionThatARestoreLostIsRefusedAndOneFromBeforeARestartIsNot() throws Exception {
    Path live = directory.resolve("live");
    Path backup = directory.resolve("backup");
    try (TestCluster cluster = TestCluster.start(live, 3)) {
      run(cluster, "CREATE TABLE t (k INT PRIMARY KEY)");
      assertThat(follow(cluster, "", 0)).isEmpty();
      long shared = insert(cluster, 1);
      cluster.stopAll();
      copy(live, backup);

      cluster.startStopped();
      long lost = insert(cluster, 2);
      assertThat(follow(cluster, "AFTER " + shared, lost)).containsExactly(lost + ": 2");
      cluster.stopAll();
      Files.move(live, directory.resolve("aside"));
      copy(backup, live);
      cluster.acceptCopies();

      cluster.startStopped();
      List<String> changes = new ArrayList<>();
      long last = 0;
      // Enough to use the lost version's epoch again.
      for (int key = 100; key < 200; key++) {
        last = insert(cluster, key);
        changes.add(last + ": " + key);
      }
      long goal = last;
      assertThatThrownBy(() -> follow(cluster, "AFTER " + lost, goal))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("72000"));
      assertThat(follow(cluster, "AFTER " + shared, goal)).isEqualTo(changes);
      assertThat(number(cluster, "SELECT min(_version) FROM t")).isGreaterThan(lost);
      // What a client has seen of either history holds it back from nothing.
      for (long seen : List.of(lost, goal)) {
        run(cluster, "SET min_version = %d; SELECT * FROM t".formatted(seen));
        run(cluster, "SET write_id = 'till@v%d:1'; DELETE FROM t WHERE k = 1".formatted(seen));
      }
    }
  }

  /** Gives its version, which a read has then reached. */
  private static long insert(TestCluster cluster, int key) throws SQLException {
    long version = number(cluster, "INSERT INTO t VALUES (%d) RETURNING _version".formatted(key));
    assertThat(number(cluster, "SELECT _version FROM t WHERE k = " + key))
        .isGreaterThanOrEqualTo(version);
    return version;
  }

  /** The version and the key of each change, until the subscription has come to a version. */
  private static List<String> follow(TestCluster cluster, String how, long through)
      throws SQLException {
    List<String> changes = new ArrayList<>();
    try (Connection connection = cluster.connect(1);
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; DECLARE c CURSOR FOR SUBSCRIBE t " + how);
      while (true) {
        try (ResultSet row = statement.executeQuery("FETCH 1 FROM c")) {
          assertThat(row.next()).isTrue();
          if (!row.getString("_op").equals("progress")) {
            changes.add(row.getLong("_version") + ": " + row.getInt("k"));
          } else if (row.getLong("_version") >= through) {
            return changes;
          }
        }
      }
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
    return number(cluster, "SELECT total FROM v");
  }

  private static long number(TestCluster cluster, String sql) throws SQLException {
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      assertThat(rows.next()).isTrue();
      return rows.getLong(1);
    }
  }
}
