package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.client.ClientOptions;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.Subscriber;
import dev.dunlin.core.Changes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Today's build and the {@link NextRelease} in one cluster, while a client writes and subscribes.
 */
@Timeout(400)
class RollingUpgradeTest {
  private static final int NODES = 4;

  /** The next release changes reverse, and distrusts the views that call initcap. */
  private static final List<String> OTHER_VIEWS =
      List.of(
          "CREATE MATERIALIZED VIEW above AS SELECT max(reversed) FROM before",
          "CREATE INDEX backwards ON words (reverse(word))",
          "CREATE MATERIALIZED VIEW damaged AS SELECT id, initcap(word) FROM words",
          "CREATE MATERIALIZED VIEW fragile AS SELECT id, reverse(id || '0')::int AS n FROM words",
          "CREATE MATERIALIZED VIEW untouched AS SELECT id, upper(word) FROM words");

  @TempDir Path directory;
  @TempDir Path build;
  private NextRelease next;
  private LocalCluster cluster;
  private Traffic traffic;

  @AfterEach
  void stop() {
    if (traffic != null) {
      traffic.abort();
    }
    if (cluster != null) {
      cluster.nodes().forEach(NodeProcess::kill);
    }
  }

  @Test
  void halfTheNodesGoAheadAndBackAndThenAllGoAheadForGood() throws Exception {
    next = NextRelease.build(Path.of("../.."), build);
    cluster = Run.cluster(directory, NODES);
    traffic = new Traffic(address(0));
    sql(0, "CREATE TABLE words (id INT PRIMARY KEY, word TEXT)");
    sql(0, "INSERT INTO words VALUES (1, 'abc'), (2, 'de')");
    createView(0, "before");
    for (String definition : OTHER_VIEWS) {
      sql(0, definition);
    }

    upgrade(0);
    upgrade(1);
    createView(0, "mixed");
    assertThat(sql(3, "SELECT newest_level - level FROM dunlin.nodes"))
        .containsExactly("0", "0", "1", "1");
    raise().assertFailure("needs the new release on %s, %s".formatted(address(2), address(3)));

    goBack(0);
    cluster.nodes().get(1).kill();
    goBack(1);
    for (int node = 0; node < NODES; node++) {
      upgrade(node);
    }
    assertThat(sql(0, "SELECT reverse(word) FROM words")).containsExactly("cba", "ed");
    assertThat(headerVersions()).isNotEmpty().doesNotContain(NextRelease.HEADER_VERSION);

    assertThat(sql(0, "SELECT DISTINCT query_version FROM dunlin.queries")).containsExactly("1");

    try (DunlinClient client = DunlinClient.connect(List.of(address(0)), ClientOptions.DEFAULT);
        Subscriber changed = client.subscribe("before");
        Subscriber damaged = client.subscribe("damaged")) {
      assertThat(changed.next().rows().size()).isEqualTo(2);
      assertThat(damaged.next().rows().size()).isEqualTo(2);
      theOldReleaseMissesTheRaiseAndIsRefused(NODES - 1);
      onlyAViewThatMayBeWrongIsSuspended(changed, damaged);
    }
    for (int node = 0; node < NODES; node++) {
      assertThat(sql(node, "SELECT reverse(word) FROM words")).containsExactly("cba!", "ed!");
    }
    createView(1, "after");
    while (!headerVersions().contains(NextRelease.HEADER_VERSION)) {
      traffic.check(address(0));
    }

    cluster.nodes().forEach(NodeProcess::kill);
    for (int node = 0; node < NODES; node++) {
      end(node);
    }
    startOld().assertFailure("has format " + NextRelease.LEVEL);
    startNext();
    traffic.check(address(2));
    justTheViewsThatTheLevelChangesAreBuiltAgain();
  }

  private void theOldReleaseMissesTheRaiseAndIsRefused(int node) throws Exception {
    cluster.nodes().get(node).kill();
    end(node);
    assertThat(raise().assertSuccess()).contains("at level " + NextRelease.LEVEL);
    startOld()
        .assertFailure(
            "the cluster is at level %d, and this release of Dunlin runs at"
                .formatted(NextRelease.LEVEL));
    startNext();
    traffic.check(address(node));
  }

  /** A suspension would end a subscription, where a replace sends it the difference. */
  private static void onlyAViewThatMayBeWrongIsSuspended(Subscriber changed, Subscriber damaged)
      throws InterruptedException {
    Changes difference = nextRows(changed);
    assertThat(difference.queryVersion()).isEqualTo(2);
    assertThat(
            IntStream.range(0, difference.rows().size())
                .mapToObj(
                    row -> difference.ops().get(row) + " " + difference.rows().column(0).cell(row)))
        .containsExactlyInAnyOrder("DELETE cba", "DELETE ed", "INSERT cba!", "INSERT ed!");
    assertThatThrownBy(() -> nextRows(damaged)).hasMessageContaining("it may be wrong");
  }

  private static Changes nextRows(Subscriber subscriber) throws InterruptedException {
    while (true) {
      Changes changes = subscriber.poll(Duration.ofMinutes(1)).orElseThrow();
      if (changes.rows().size() > 0) {
        return changes;
      }
    }
  }

  /** The new text of fragile gives only errors, so its replace is refused and it goes on. */
  private void justTheViewsThatTheLevelChangesAreBuiltAgain() throws Exception {
    String renewed = "SELECT name FROM dunlin.queries WHERE state = 'live' AND query_version > 1";
    String lookup = "SELECT id FROM words WHERE reverse(word) = 'yx!'";
    sql(0, "UPDATE words SET word = 'xy' WHERE id = 1");
    while (!sql(0, renewed).containsAll(List.of("damaged", "mixed"))
        || !sql(0, "EXPLAIN " + lookup).toString().contains("backwards")) {
      traffic.check(address(0));
    }
    assertThat(sql(0, renewed))
        .contains("above", "before")
        .doesNotContain("after", "fragile", "untouched", "v");
    for (String view : List.of("before", "mixed", "after")) {
      assertThat(sql(1, "SELECT reversed FROM " + view)).containsExactly("ed!", "yx!");
    }
    assertThat(sql(2, "SELECT * FROM above")).containsExactly("yx!");
    assertThat(sql(2, lookup)).containsExactly("1");
    assertThat(sql(3, "SELECT initcap FROM damaged")).containsExactly("De", "Xy");
    sql(3, "INSERT INTO words VALUES (3, 'f')");
    assertThat(sql(3, "SELECT n FROM fragile")).containsExactly("1", "2", "3");
  }

  private void createView(int node, String name) throws SQLException {
    sql(
        node,
        "CREATE OR REPLACE MATERIALIZED VIEW %s AS SELECT reverse(word) AS reversed, count(*) FROM words GROUP BY 1"
            .formatted(name));
  }

  private void upgrade(int node) throws Exception {
    end(node);
    startNext();
    checkWhole(node);
  }

  private void goBack(int node) throws Exception {
    end(node);
    startOld().assertSuccess();
    checkWhole(node);
  }

  private void checkWhole(int node) throws Exception {
    while (!sql(node, "SELECT 1 FROM dunlin.shards WHERE complete < 3 OR NOT active").isEmpty()) {
      Thread.sleep(50);
    }
    traffic.check(address(node));
  }

  private void end(int node) throws Exception {
    for (ProcessHandle process : cluster.nodes().get(node).process().stream().toList()) {
      process.destroy();
      process.onExit().get();
    }
  }

  private Run startOld() {
    return Run.start(directory);
  }

  private void startNext() throws Exception {
    next.dunlin("cluster", "start", "--dir", directory).assertSuccess();
  }

  private Run raise() throws Exception {
    return next.dunlin("raise-level", "--connect", address(0));
  }

  /** Of the first header in each pack of deltas. */
  private Set<Integer> headerVersions() throws IOException {
    Set<Integer> versions = new HashSet<>();
    for (NodeProcess node : cluster.nodes()) {
      try (Stream<Path> files = Files.list(node.folder().resolve("checkpoints"))) {
        for (Path pack : files.filter(file -> file.toString().endsWith(".pack")).toList()) {
          try (InputStream in = Files.newInputStream(pack)) {
            ByteBuffer header = ByteBuffer.wrap(in.readNBytes(Long.BYTES));
            if (header.remaining() == Long.BYTES) {
              versions.add((int) header.getShort(Integer.BYTES));
            }
          } catch (NoSuchFileException _) {
            // A merge has just replaced it.
          }
        }
      }
    }
    return versions;
  }

  private List<String> sql(int node, String text) throws SQLException {
    try (Connection connection = Jdbc.connect(address(node))) {
      return EveryKind.run(connection, text);
    }
  }

  private String address(int node) {
    return cluster.nodes().get(node).address().toString();
  }
}
