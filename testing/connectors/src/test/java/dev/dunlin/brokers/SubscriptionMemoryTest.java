package dev.dunlin.brokers;

import dev.dunlin.cli.LocalCluster;
import dev.dunlin.cli.NodeProcess;
import dev.dunlin.testkit.PostgresServer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Subscriptions whose rows weigh more than their nodes' heaps can hold at once. */
@Timeout(300)
@Execution(ExecutionMode.SAME_THREAD)
class SubscriptionMemoryTest {
  private static final AtomicLong NAMES = new AtomicLong();

  @TempDir private static Path folder;
  private static PostgresServer server;
  private static LocalCluster cluster;

  private Subscribed pair;

  @BeforeAll
  static void start() throws Exception {
    server = PostgresServer.separate();
    cluster = Subscribed.startCluster(folder.resolve("cluster"), 3, 256);
  }

  @AfterAll
  static void stop() {
    cluster.nodes().forEach(NodeProcess::kill);
  }

  @BeforeEach
  void connect() throws Exception {
    pair = new Subscribed(server, cluster, "t" + NAMES.incrementAndGet());
  }

  @AfterEach
  void dropAndAskEachNode() throws Exception {
    for (int node = 0; node < cluster.nodes().size(); node++) {
      pair.gateway = node;
      pair.here("DROP SUBSCRIPTION IF EXISTS @_s");
    }
  }

  @Test
  void smallChangesOfManyWideRowsGoThrough() throws Exception {
    pair.there(
        "CREATE TABLE @ (id int PRIMARY KEY, n int, body text); ALTER TABLE @ ALTER body SET STORAGE EXTERNAL; INSERT INTO @ SELECT i, 0, i || repeat('x', 250000) FROM generate_series(1, 400) i");
    pair.subscribe("@");
    String sums = "SELECT count(*), sum(n), sum(id * ascii(body)) FROM @";
    pair.awaitSame(sums);
    pair.there("UPDATE @ SET n = 1, id = id - 1");
    pair.awaitSame(sums);
  }

  @Test
  void aDeleteOfRowsThatOutweighAnEpochGoesThrough() throws Exception {
    pair.there(
        "CREATE TABLE @ (id int PRIMARY KEY, body text); INSERT INTO @ SELECT i, i || repeat('x', 10000) FROM generate_series(1, 3000) i");
    pair.subscribe("@");
    pair.awaitSame("SELECT count(*) FROM @");
    pair.there("DELETE FROM @ WHERE id > 1");
    pair.there("INSERT INTO @ VALUES (2, 'back')");
    pair.awaitSame("SELECT count(*), max(id) FROM @");
  }

  @Test
  void aHugeValueStallsItAndStopsNoNode() throws Exception {
    pair.there("CREATE TABLE @ (id int PRIMARY KEY, body text)");
    pair.subscribe("@");
    pair.awaitState("running", "");
    pair.there("INSERT INTO @ VALUES (1, repeat('x', 130000000))");
    pair.awaitState("stalled", "sends a row of 130000");
    pair.there("UPDATE @ SET body = repeat('x', 120000000)");
    pair.here("ALTER SUBSCRIPTION @_s REFRESH PUBLICATION");
    pair.awaitState("stalled", "sends a row of 120000");
    pair.there("UPDATE @ SET body = 'short'");
    pair.awaitSame("TABLE @");
  }
}
