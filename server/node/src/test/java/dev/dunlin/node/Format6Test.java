package dev.dunlin.node;

import static dev.dunlin.node.ReleasedFolders.assertFails;
import static dev.dunlin.node.ReleasedFolders.checkAnswers;
import static dev.dunlin.node.ReleasedFolders.post;
import static dev.dunlin.node.ReleasedFolders.rows;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the folders that {@code format-6/make.py} had the release of format 6 write, and compares
 * them with that release's answers.
 */
@Timeout(240)
final class Format6Test {
  private static final int FIRST_PORT = 24_461;

  @TempDir Path directory;

  /** The last folders have been upgraded once already, by the release of format 7. */
  @ParameterizedTest
  @CsvSource({
    "format-6/every-kind.zip, false",
    "format-6/every-kind.zip, true",
    "format-7/from-format-6.zip, false"
  })
  void everyKindOfThingOpensWhole(String folders, boolean isInterrupted) throws Exception {
    ReleasedFolders.unzip(folders, directory);
    try (FileChannel _ = ReleasedFolders.lockPorts("format-6");
        TestCluster cluster = open(4, isInterrupted)) {
      try (Connection connection = cluster.connect(0);
          Statement sql = connection.createStatement()) {
        checkAnswers(sql, "format-6/every-kind.txt");
        repeatNamedWrites(cluster, sql, 1);
        repeatNamedWrites(cluster, sql, 2);
        checkAnswers(sql, "format-6/every-kind.txt");
        checkRulesStillHold(cluster, sql);
        awaitBuilds(sql);
        assertThat(rows(sql, "TABLE building")).containsExactlyInAnyOrder("1|18003000", "7|-3");
        assertThat(rows(sql, "TABLE replaced")).containsExactly("2");
        assertFails(sql, "TABLE runaway", "55000");
        sql.execute("DELETE FROM payments WHERE id % 4 = 1");
        sql.execute("UPDATE payments SET merchant = 7, card = 1 WHERE id % 4 = 2");
      }
      cluster.restart(0);
      try (Connection connection = cluster.connect(1);
          Statement sql = connection.createStatement()) {
        List<String> views = rows(sql, "SELECT name FROM dunlin.queries WHERE state = 'live'");
        assertThat(views).hasSize(23);
        for (String view : views) {
          ReleasedFolders.assertEqualsItsQuery(sql, view);
        }
      }
    }
  }

  /** The kill came among commits and large updates, while a large insert showed in part. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesThatAKillCutOffEndAsUnderThatRelease(boolean isInterrupted) throws Exception {
    ReleasedFolders.unzip("format-6/under-load.zip", directory);
    try (FileChannel _ = ReleasedFolders.lockPorts("format-6");
        TestCluster cluster = open(3, isInterrupted);
        Connection connection = cluster.connect(0);
        Statement sql = connection.createStatement()) {
      // A write waits for the rows that a large write holds.
      assertThat(sql.executeUpdate("UPDATE moving SET id = id WHERE id % 1000 = 0")).isEqualTo(60);
      assertThat(sql.executeUpdate("UPDATE staged SET n = n WHERE id % 1000 = 0")).isEqualTo(12);
      checkAnswers(sql, "format-6/under-load.txt");
    }
  }

  private TestCluster open(int nodes, boolean isInterrupted) throws Exception {
    return ReleasedFolders.upgrade(
        directory, Address.loopbackRange(FIRST_PORT, nodes), isInterrupted);
  }

  /** The first are in the checkpoints, and the second only in the logs. */
  private static void repeatNamedWrites(TestCluster cluster, Statement admin, int sequence)
      throws Exception {
    try (Connection connection = connectAs(cluster, "feed");
        Statement feed = connection.createStatement()) {
      feed.execute("SET write_id = 'till:" + sequence + "'");
      assertThat(feed.executeUpdate("UPDATE accounts SET balance = balance - 1 WHERE id = 1"))
          .isOne();
      feed.execute("BEGIN");
      feed.execute("SET write_id = 'bank:" + sequence + "'");
      feed.execute("UPDATE accounts SET balance = balance - 5 WHERE id = 1");
      feed.execute("UPDATE accounts SET balance = balance + 5 WHERE id = 2");
      feed.execute("COMMIT");
    }
    admin.execute("SET write_id = 'loader:" + sequence + "'");
    assertThat(admin.executeUpdate("INSERT INTO visits SELECT 'load', generate_series(1, 3)"))
        .isEqualTo(3);
    admin.execute("SET write_id = 'schema:" + sequence + "'");
    admin.execute("CREATE TABLE named_" + sequence + " (id INT)");
    String lines =
        """
        {"page": "post", "n": 1}
        {"page": "post", "n": "bad"}
        {"page": "post", "n": 3}
        """;
    assertThat(post(cluster.port(2), "admin", "visits", "web:" + sequence, lines))
        .contains("\"saved\":2", "22P02");
  }

  private static void checkRulesStillHold(TestCluster cluster, Statement sql) throws SQLException {
    assertThat(sql.executeUpdate("INSERT INTO orders VALUES (3, 7, '2027-01-04')")).isZero();
    assertFails(sql, "INSERT INTO orders VALUES (11, 1, '1950-01-01')", "23514");
    assertFails(sql, "INSERT INTO people (id, name) VALUES (9, 'Smith')", "23514");
    // This row passed its CHECK when it was saved, so it must stay open to corrections.
    assertThat(sql.executeUpdate("UPDATE people SET folded = NULL WHERE id = 1")).isOne();
    assertThat(rows(sql, "SELECT name FROM dunlin.sinks")).containsExactly("outgoing");
    try (Connection connection = connectAs(cluster, "ann");
        Statement ann = connection.createStatement()) {
      assertThat(rows(ann, "TABLE anns")).isNotEmpty();
      assertFails(ann, "TABLE merchants", "42501");
    }
  }

  private static void awaitBuilds(Statement sql) throws SQLException, InterruptedException {
    while (!rows(sql, "SELECT 1 FROM dunlin.queries WHERE state = 'building'").isEmpty()
        || !rows(sql, "TABLE replaced").equals(List.of("2"))) {
      Thread.sleep(100);
    }
  }

  private static Connection connectAs(TestCluster cluster, String user) throws SQLException {
    return DriverManager.getConnection(cluster.jdbcUrl(2).replace("user=admin", "user=" + user));
  }
}
