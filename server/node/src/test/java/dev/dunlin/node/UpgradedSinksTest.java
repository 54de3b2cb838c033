package dev.dunlin.node;

import static dev.dunlin.node.ReleasedFolders.rows;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Opens folders of format 7 whose sinks of a view asked for no snapshot. */
@Timeout(120)
final class UpgradedSinksTest {
  private static final int PORT = 21_481;

  private interface Scene {
    void run(Statement sql, List<String> bodies) throws Exception;
  }

  @Test
  void onlyASinkThatWasNotBehindGoesOnByItself(@TempDir Path directory) throws Exception {
    upgrade(
        directory,
        (sql, bodies) -> {
          sql.execute("ALTER SINK resting SET (paused = 'false')");
          sql.execute("INSERT INTO t VALUES (2)");
          String atGap = "SELECT name FROM dunlin.sinks WHERE last_error LIKE '%accept_gap%'";
          List<String> stalled = List.of();
          while (stalled.size() < 2
              || bodies.stream().noneMatch(body -> body.contains("\"id\":2"))) {
            Thread.sleep(50);
            stalled = rows(sql, atGap);
            assertThat(stalled).isSubsetOf("behind", "resting");
          }
          assertThat(bodies).allMatch(body -> body.contains("\"sink\":\"level\""));
        });
  }

  @Test
  void aRowThatComesAndGoesDuringTheRebuildIsSentOrStallsTheSink(@TempDir Path directory)
      throws Exception {
    upgrade(
        directory,
        (sql, bodies) -> {
          sql.execute("INSERT INTO t VALUES (7)");
          assertThat(rows(sql, "SELECT id FROM t WHERE id = 7")).hasSize(1);
          sql.execute("DELETE FROM t WHERE id = 7");
          sql.execute("INSERT INTO t VALUES (8)");
          String atGap = "SELECT name FROM dunlin.sinks WHERE last_error LIKE '%accept_gap%'";
          boolean isAccepted = false;
          while (bodies.stream().noneMatch(body -> body.contains("\"id\":8"))) {
            Thread.sleep(50);
            if (!isAccepted && rows(sql, atGap).contains("level")) {
              isAccepted = true;
              sql.execute("ALTER SINK level SET (accept_gap = 'true')");
            }
          }
          if (!isAccepted) {
            assertThat(bodies).anyMatch(body -> body.contains("\"id\":7"));
          }
        });
  }

  private static void upgrade(Path directory, Scene scene) throws Exception {
    ReleasedFolders.unzipInPlace("format-7/sinks.zip", directory);
    try (FileChannel _ = ReleasedFolders.lockPorts("format-7-sinks");
        RecordingWebhook hook = new RecordingWebhook(PORT + 3);
        TestCluster cluster = TestCluster.open(directory, Address.loopbackRange(PORT, 3));
        Connection connection = cluster.connect(0);
        Statement sql = connection.createStatement()) {
      scene.run(sql, hook.bodies);
    }
  }
}
