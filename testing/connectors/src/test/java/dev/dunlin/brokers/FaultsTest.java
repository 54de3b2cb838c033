package dev.dunlin.brokers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.cli.Main;
import dev.dunlin.cli.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/**
 * Node processes are killed, paused, added and all restarted, and the broker is killed, while
 * records flow in and out.
 */
@Timeout(600)
class FaultsTest {
  @TempDir Path folder;
  private Rig rig;

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void eachRecordCountsOnceAndInItsKeysOrderAndTheSinkHasNoGap() throws Exception {
    long seed = Long.getLong("seed", System.nanoTime());
    System.out.println("seed " + seed);
    rig =
        new Rig(
            folder, 4, 384, "--cores-per-node=1", "--checkpoint-millis=300", "--shards-per-node=2");
    rig.createTopic("events", 8);
    rig.createTopic("accounts", 8);
    rig.createTopic("copy", 3);
    rig.sql("CREATE TABLE events (n BIGINT); CREATE TABLE accounts (id INT PRIMARY KEY, n BIGINT)");
    rig.sql(
        "CREATE MATERIALIZED VIEW balances AS SELECT id, max(n) AS n FROM accounts GROUP BY id");
    assertThat(loadedClasses(rig.cluster.nodes().getFirst()))
        .contains("ConnectorHost")
        .doesNotContain("org.apache.kafka");
    rig.createSource("events", "");
    rig.createSource("accounts", ", format = 'upsert'");
    rig.sql("CREATE SINK copy FROM balances WITH (" + rig.options("copy") + ")");
    Load load = new Load(rig, seed);
    awaitFlow();
    assertThat(rig.sql("SELECT DISTINCT node_id FROM dunlin.sources")).hasSizeGreaterThan(2);

    NodeProcess paused = leaveWriter();
    signal("STOP", paused);
    awaitFlow();
    signal("CONT", paused);
    rig.awaitRows("SELECT count(*) FROM dunlin.nodes WHERE up", "4");
    awaitFlow();

    leaveWriter().kill();
    awaitFlow();
    int shards = rig.sql("SELECT * FROM dunlin.shards").size();
    assertThat(
            Main.commandLine()
                .execute("cluster", "start", "--dir=" + rig.cluster.directory(), "--nodes=6"))
        .isZero();
    rig.awaitRows("SELECT count(*) > " + shards + " FROM dunlin.shards", "t");
    awaitFlow();

    rig.cluster.nodes().forEach(NodeProcess::kill);
    rig.cluster.restart();
    awaitFlow();

    rig.brokers.close();
    rig.awaitRows("SELECT DISTINCT state FROM dunlin.sources", "stalled");
    rig.brokers.start();
    awaitFlow();
    load.stop();
    check(load);
  }

  private void check(Load load) throws Exception {
    rig.awaitRead("events");
    rig.awaitRead("accounts");
    assertThat(rig.sql("SELECT count(*), count(DISTINCT n) FROM events"))
        .containsExactly(load.goodEvents() + "|" + load.goodEvents());
    assertThat(rig.sql("SELECT count(*) FROM events_rejects"))
        .containsExactly("" + load.badEvents());
    assertThat(rig.sql("SELECT * FROM accounts"))
        .containsExactlyInAnyOrderElementsOf(load.accounts());
    for (String isolation : List.of("read_committed", "read_uncommitted")) {
      try (SinkReader reader = new SinkReader(rig, "copy", isolation)) {
        Rig.await(reader::rows, load.accounts());
        if (isolation.equals("read_committed")) {
          assertThat(reader.repeats).isZero();
          checkHistory(reader.changes);
        }
      }
    }
  }

  /**
   * A key's values were sent rising, so one that falls was applied again or out of order. A gap
   * shows in the ops.
   */
  private static void checkHistory(List<SinkReader.Change> changes) {
    Map<String, Long> highest = new HashMap<>();
    Set<String> present = new HashSet<>();
    for (SinkReader.Change change : changes) {
      if (change.value() == null) {
        assertThat(present.remove(change.key())).as("%s", change).isTrue();
      } else {
        long n = JsonMapper.shared().readTree(change.value()).get("n").asLong();
        assertThat(n).as("%s", change).isGreaterThan(highest.getOrDefault(change.key(), 0L));
        assertThat(present.add(change.key()) ? "insert" : "replace")
            .as("%s", change)
            .isEqualTo(change.op());
        highest.put(change.key(), n);
      }
    }
  }

  /** The node that runs the sink, and some readers. Statements then go to another. */
  private NodeProcess leaveWriter() throws Exception {
    String address =
        rig.sql("SELECT address FROM dunlin.sinks JOIN dunlin.nodes USING (node_id)").getFirst();
    int index = rig.cluster.addresses().indexOf(address);
    rig.gateway = (index + 1) % 4;
    return rig.cluster.nodes().get(index);
  }

  /** Waits until every partition, and the sink, have moved on. */
  private void awaitFlow() throws Exception {
    rig.awaitRead("events");
    rig.awaitRead("accounts");
    String version =
        rig.sql("SELECT _version FROM accounts LIMIT 1").stream().findFirst().orElse("0");
    rig.awaitRows("SELECT last_version > " + version + " FROM dunlin.sinks", "t");
  }

  private static String loadedClasses(NodeProcess node) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    return new String(
        new ProcessBuilder(jcmd, "" + node.process().orElseThrow().pid(), "VM.class_hierarchy")
            .start()
            .getInputStream()
            .readAllBytes(),
        UTF_8);
  }

  static void signal(String name, NodeProcess node) throws Exception {
    assertThat(
            new ProcessBuilder(
                    "sh", "-c", "kill -" + name + " " + node.process().orElseThrow().pid())
                .start()
                .waitFor())
        .isZero();
  }
}
