package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.node.FolderCopies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What an operator sees who puts folders back, or gives one up. */
@Timeout(240)
class CopiedFoldersTest {
  @TempDir Path directory;
  @TempDir Path copies;

  @AfterEach
  void stopCluster() {
    Run.dunlin("cluster", "stop", "--dir", directory).assertSuccess();
  }

  @Test
  void theNodesFoldersAloneAreAcceptedAsACluster() throws Exception {
    LocalCluster cluster = Run.cluster(directory, 3);
    cluster.stop();
    for (NodeProcess node : cluster.nodes()) {
      copy(node);
      Files.move(copies.resolve("copy-" + node.index()), copies.resolve("node-" + node.index()));
    }
    Run.dunlin("accept-copy", "--dir", copies).assertSuccess();
    for (NodeProcess node : cluster.nodes()) {
      assertThat(FolderCopies.isCopy(copies.resolve("node-" + node.index()))).isFalse();
    }
  }

  @Test
  void copiesOfRunningFoldersServeNothingUntilTheyAreForced() throws Exception {
    LocalCluster cluster = Run.cluster(directory, 3);
    sql(cluster, "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)");
    for (NodeProcess node : cluster.nodes()) {
      Run.signal("STOP", node);
      copy(node);
      Run.signal("CONT", node);
    }
    cluster.restart();
    sql(cluster, "INSERT INTO t VALUES (2)");
    cluster.stop();
    for (NodeProcess node : cluster.nodes()) {
      putBack(node);
    }

    Run.dunlin("cluster", "start", "--dir", directory).assertFailure("dunlin accept-copy");
    for (NodeProcess node : cluster.nodes()) {
      node.launch(List.of(node.address()));
    }
    for (NodeProcess node : cluster.nodes()) {
      awaitLine(node, "this node's folder is a copy");
      assertThat(node.ask().orElseThrow().ready()).isFalse();
    }
    cluster.stop();

    Run.dunlin("accept-copy", "--dir", directory).assertFailure("while its node ran");
    Run.dunlin("accept-copy", "--dir", directory, "--force").assertSuccess();
    cluster.restart();
    assertThat(sql(cluster, "SELECT 'ids ' || sum(id) FROM t")).contains("ids 1");
  }

  @Test
  void copiesThatAreOlderThanARetentionKeepTheirRows() throws Exception {
    LocalCluster cluster = Run.cluster(directory, 3);
    String options = " (at TIMESTAMPTZ) WITH (event_time = 'at', retention = '5 seconds')";
    sql(cluster, "CREATE TABLE t" + options);
    // Whenever the nodes stop, some of these come due while they are down.
    sql(
        cluster,
        "INSERT INTO t SELECT now() + i * INTERVAL '1 second' FROM generate_series(1, 300) i");
    cluster.stop();
    Instant stopped = Instant.now();
    for (NodeProcess node : cluster.nodes()) {
      copy(node);
      putBack(node);
    }
    Thread.sleep(Duration.ofSeconds(7));
    assertThat(Run.dunlin("accept-copy", "--dir", directory).assertSuccess())
        .contains("expiry_paused");
    cluster.restart();

    sql(
        cluster,
        "CREATE TABLE clock"
            + options
            + "; INSERT INTO clock VALUES (now() + INTERVAL '1 second')");
    awaitNone(cluster, "clock");
    String overdue = "t WHERE at < TIMESTAMPTZ '%s' + INTERVAL '1 second'".formatted(stopped);
    assertThat(sql(cluster, "SELECT 'kept' FROM " + overdue)).contains("kept");
    sql(cluster, "ALTER TABLE t SET (expiry_paused = 'false')");
    awaitNone(cluster, overdue);
  }

  private static void awaitNone(LocalCluster cluster, String from) throws Exception {
    while (sql(cluster, "SELECT 'kept' FROM " + from).contains("kept")) {
      Thread.sleep(100);
    }
  }

  /** So a cluster can move to other disks, one node after another, with no command. */
  @Test
  void aMinorityOfCopiesCatchesUpAndThenCountsAsOriginal() throws Exception {
    LocalCluster cluster = Run.cluster(directory, 3);
    sql(cluster, "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)");
    cluster.stop();
    List<NodeProcess> two = cluster.nodes().subList(0, 2);
    for (NodeProcess node : two) {
      copy(node);
    }
    cluster.restart();
    sql(cluster, "INSERT INTO t VALUES (2)");
    cluster.stop();
    for (NodeProcess node : two) {
      putBack(node);
      assertThat(FolderCopies.isCopy(node.folder())).isTrue();
    }

    cluster.restart();
    assertThat(sql(cluster, "SELECT 'ids ' || sum(id) FROM t")).contains("ids 3");
    for (NodeProcess node : two) {
      while (FolderCopies.isCopy(node.folder())) {
        Thread.sleep(100);
      }
    }
  }

  @Test
  void aForcedRemovalNamesTheLastKeptVersionAsClientsKnowIt() throws Exception {
    LocalCluster cluster = Run.cluster(directory, 4);
    sql(cluster, "CREATE TABLE t (id INT PRIMARY KEY)");
    // After a cold start, versions and epochs differ.
    cluster.stop();
    cluster.restart();
    long saved = number("(\\d{12,})", sql(cluster, "INSERT INTO t VALUES (1) RETURNING _version"));
    sql(cluster, "SELECT * FROM t");
    cluster.stop();
    for (NodeProcess node : cluster.nodes().subList(0, 3)) {
      node.launch(List.of(node.address()));
    }
    NodeProcess first = cluster.nodes().getFirst();
    while (first.ask().filter(info -> info.rosterNumber() > 0).isEmpty()) {
      Thread.sleep(100);
    }
    // The member counts as up until it has been silent for a moment.
    while (!sql(cluster, "SELECT DISTINCT waiting_for FROM dunlin.shards")
        .contains(cluster.nodes().getLast().address().toString())) {
      Thread.sleep(100);
    }

    Run.dunlin("remove-node", 3, "--force", "--connect", first.address()).assertSuccess();
    long kept = number("up to version (\\d+) is kept", awaitLine(first, " is kept"));
    assertThat(kept).isBetween(saved, saved + 100_000);
  }

  private static String sql(LocalCluster cluster, String text) {
    return Run.dunlin("sql", "--connect", cluster.addresses().getFirst(), "-c", text)
        .assertSuccess();
  }

  private static long number(String pattern, String text) {
    Matcher found = Pattern.compile(pattern).matcher(text);
    assertThat(found.find()).as(text).isTrue();
    return Long.parseLong(found.group(1));
  }

  /** Gives the whole log. */
  private static String awaitLine(NodeProcess node, String part) throws Exception {
    while (!Files.readString(node.logFile()).contains(part)) {
      Thread.sleep(100);
    }
    return Files.readString(node.logFile());
  }

  private void copy(NodeProcess node) throws IOException {
    try (Stream<Path> files = Files.walk(node.folder())) {
      for (Path file : files.toList()) {
        Files.copy(
            file,
            copies.resolve("copy-" + node.index()).resolve(node.folder().relativize(file)),
            StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  private void putBack(NodeProcess node) throws IOException {
    Files.move(node.folder(), copies.resolve("aside-" + node.index()));
    Files.move(copies.resolve("copy-" + node.index()), node.folder());
  }
}
