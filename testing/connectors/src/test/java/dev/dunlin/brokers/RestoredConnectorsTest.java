package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.cli.LocalCluster;
import dev.dunlin.cli.Main;
import dev.dunlin.cli.NodeProcess;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The sources and sinks of a cluster that is restored from a backup. */
@ExtendWith(SharedRig.class)
@Timeout(300)
class RestoredConnectorsTest {
  @TempDir private Path folder;
  private final List<LocalCluster> started = new ArrayList<>();

  @AfterEach
  void stop() {
    started.forEach(cluster -> cluster.nodes().forEach(NodeProcess::kill));
  }

  @Test
  void sourcesReadOnOrSayWhyNotAndSinksWaitToBeResumed(Rig rig) throws Exception {
    LocalCluster original = start("original", 3);
    for (String name : List.of("saved_visits", "saved_gaps")) {
      rig.createTopic(name, 2);
      sql(original, "CREATE TABLE %s (page INT)".formatted(name));
      sql(original, "CREATE SOURCE %1$s INTO %1$s WITH (%2$s)".formatted(name, rig.options(name)));
      send(rig, name, 1, 2, 2, 3);
    }
    rig.createTopic("saved_pages", 1);
    sql(
        original,
        "CREATE MATERIALIZED VIEW pages AS SELECT page, count(*) AS n FROM saved_visits GROUP BY 1");
    sql(original, "CREATE SINK pages FROM pages WITH (%s)".formatted(rig.options("saved_pages")));
    Rig.await(() -> sql(original, "SELECT sum(next_offset) FROM dunlin.sources"), List.of("8"));
    sql(original, "DELETE FROM saved_visits WHERE page = 1");
    Path backup = folder.resolve("backup");
    dunlin("backup", "--connect=" + original.addresses().getFirst(), "--to=" + backup);

    try (SinkReader reader = new SinkReader(rig, "saved_pages", "read_committed")) {
      // The topic gets a key that the restored view will lack.
      sql(original, "INSERT INTO saved_visits VALUES (9)");
      Rig.await(reader::rows, List.of("2|2", "3|1", "9|1"));
      original.nodes().forEach(NodeProcess::kill);
      send(rig, "saved_visits", 3, 4);
      send(rig, "saved_gaps", 5, 6, 7);
      rig.admin
          .deleteRecords(
              Map.of(new TopicPartition("saved_gaps", 0), RecordsToDelete.beforeOffset(3)))
          .all()
          .get();

      LocalCluster restored = start("restored", 1);
      assertThat(
              dunlin("restore", "--connect=" + restored.addresses().getFirst(), "--from=" + backup))
          .contains(
              "source \"saved_visits\" reads on",
              "source \"saved_gaps\" cannot go on from its saved position",
              "sink \"pages\" is paused");
      List<String> pages = List.of("2|2", "3|2", "4|1");
      Rig.await(() -> sql(restored, "SELECT * FROM pages ORDER BY 1"), pages);
      Rig.await(
          () ->
              sql(
                  restored,
                  "SELECT state, last_error LIKE '%It now starts at 0:3%' FROM dunlin.sources"
                      + " WHERE name = 'saved_gaps' AND kafka_partition = 0"),
          List.of("stalled|t"));
      assertThat(sql(restored, "SELECT state FROM dunlin.sinks")).containsExactly("paused");
      assertThat(reader.rows()).containsExactly("2|2", "3|1", "9|1");

      sql(restored, "ALTER SINK pages SET (paused = 'false')");
      Rig.await(reader::rows, pages);
      assertThat(reader.repeats).isZero();
    }
  }

  @Test
  void sinksOfEventsPassAGapOnlyOnceItIsAccepted(Rig rig) throws Exception {
    rig.createTopic("saved_alerts", 1);
    try (SinkMigrationsTest.Hook hook = new SinkMigrationsTest.Hook();
        SinkMigrationsTest.Hook other = new SinkMigrationsTest.Hook();
        SinkReader reader = new SinkReader(rig, "saved_alerts", "read_committed")) {
      LocalCluster original = start("original", 1);
      sql(original, "CREATE TABLE alerts (id INT PRIMARY KEY)");
      String sink = "CREATE SINK %s FROM alerts WITH (%s, snapshot = 'false', paused = 'true')";
      sql(original, sink.formatted("pager", "url = '" + hook.url() + "'"));
      sql(original, sink.formatted("other", "url = '" + other.url() + "'"));
      sql(original, sink.formatted("topic", rig.options("saved_alerts")));
      sql(original, "INSERT INTO alerts VALUES (1), (2)");
      sql(original, "DELETE FROM alerts WHERE id = 1");
      Path backup = folder.resolve("backup");
      dunlin("backup", "--connect=" + original.addresses().getFirst(), "--to=" + backup);
      original.nodes().forEach(NodeProcess::kill);

      LocalCluster restored = start("restored", 1);
      dunlin("restore", "--connect=" + restored.addresses().getFirst(), "--from=" + backup);
      for (String name : List.of("pager", "topic")) {
        sql(restored, "ALTER SINK %s SET (paused = 'false')".formatted(name));
        String state =
            "SELECT state, last_error LIKE '%accept_gap%' FROM dunlin.sinks WHERE name = '"
                + name
                + "'";
        Rig.await(() -> sql(restored, state), List.of("stalled|t"));
        sql(restored, "ALTER SINK %s SET (accept_gap = 'true')".formatted(name));
      }
      sql(restored, "ALTER SINK other SET (paused = 'false', accept_gap = 'true')");
      awaitIds(other, "id=2");
      Rig.await(reader::rows, List.of("2"));
      awaitIds(hook, "id=2");
    }
  }

  @Test
  void aRestoredSinkPassesTheVersionsThatTheOldClusterHasGivenSince() throws Exception {
    try (SinkMigrationsTest.Hook hook = new SinkMigrationsTest.Hook()) {
      LocalCluster original = start("original", 1);
      sql(original, "CREATE TABLE alerts (id INT PRIMARY KEY)");
      sql(original, "CREATE SINK pager FROM alerts WITH (url = '%s')".formatted(hook.url()));
      Path backup = folder.resolve("backup");
      dunlin("backup", "--connect=" + original.addresses().getFirst(), "--to=" + backup);
      LocalCluster restored = start("restored", 1);
      dunlin("restore", "--connect=" + restored.addresses().getFirst(), "--from=" + backup);
      original.nodes().forEach(NodeProcess::kill);
      original.restart();
      sql(original, "INSERT INTO alerts VALUES (1)");
      awaitIds(hook, "id=1");
      original.nodes().forEach(NodeProcess::kill);

      sql(restored, "ALTER SINK pager SET (paused = 'false')");
      sql(restored, "INSERT INTO alerts VALUES (2)");
      awaitIds(hook, "id=2");
    }
  }

  @Test
  void webhooksGetASnapshotOrStallAfterCopiesAreAcceptedButNotAfterARestart() throws Exception {
    try (SinkMigrationsTest.Hook copy = new SinkMigrationsTest.Hook();
        SinkMigrationsTest.Hook pager = new SinkMigrationsTest.Hook()) {
      LocalCluster cluster = start("original", 1);
      sql(cluster, "CREATE TABLE alerts (id INT PRIMARY KEY)");
      String sink = "CREATE SINK %s FROM alerts WITH (url = '%s', snapshot = '%s')";
      sql(cluster, sink.formatted("mirror", copy.url(), true));
      sql(cluster, sink.formatted("pager", pager.url(), false));
      Rig.await(
          () ->
              sql(cluster, "SELECT min(last_version) > 0 FROM dunlin.sinks WHERE name = 'mirror'"),
          List.of("t"));
      cluster.stop();
      Path live = folder.resolve("original");
      try (Stream<Path> paths = Files.walk(live)) {
        for (Path path : paths.toList()) {
          Files.copy(path, folder.resolve("copy").resolve(live.relativize(path)));
        }
      }
      cluster.restart();
      sql(cluster, "INSERT INTO alerts VALUES (1)");
      awaitIds(copy, "id=1");
      awaitIds(pager, "id=1");
      assertThat(copy.bodies).filteredOn(body -> body.get("snapshot").asBoolean()).hasSize(1);
      cluster.stop();

      Files.move(live, folder.resolve("aside"));
      Files.move(folder.resolve("copy"), live);
      dunlin("accept-copy", "--dir=" + live);
      cluster.restart();
      sql(cluster, "INSERT INTO alerts VALUES (2)");
      awaitIds(copy, "id=2");
      String state =
          "SELECT state, last_error LIKE '%accept_gap%' FROM dunlin.sinks WHERE name = 'pager'";
      Rig.await(() -> sql(cluster, state), List.of("stalled|t"));
      sql(cluster, "ALTER SINK pager SET (accept_gap = 'true')");
      awaitIds(pager, "id=2");
    }
  }

  private static void awaitIds(SinkMigrationsTest.Hook hook, String... rows) throws Exception {
    Rig.await(() -> hook.rows(List.of("id")).stream().sorted().toList(), List.of(rows));
  }

  /** The partitions take turns. */
  private static void send(Rig rig, String topic, int... pages) throws Exception {
    for (int index = 0; index < pages.length; index++) {
      rig.send(topic, index % 2, null, "{'page': %d}".formatted(pages[index]));
    }
  }

  private LocalCluster start(String name, int shardsPerNode) throws Exception {
    Path directory = folder.resolve(name);
    dunlin(
        "cluster",
        "start",
        "--dir=" + directory,
        "--port=0",
        "--nodes=3",
        "--cores-per-node=1",
        "--memory-per-node=256m",
        "--shards-per-node=" + shardsPerNode);
    started.add(LocalCluster.open(directory));
    return started.getLast();
  }

  private static String dunlin(String... arguments) {
    StringWriter out = new StringWriter();
    assertThat(Main.commandLine().setOut(new PrintWriter(out, true)).execute(arguments)).isZero();
    return out.toString();
  }

  private static List<String> sql(LocalCluster cluster, String text) throws SQLException {
    try (Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://%s/dunlin?user=admin".formatted(cluster.addresses().getFirst()))) {
      return Rig.rows(connection, text);
    }
  }
}
