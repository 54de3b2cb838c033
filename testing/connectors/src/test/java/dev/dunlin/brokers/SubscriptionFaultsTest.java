package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.cli.LocalCluster;
import dev.dunlin.cli.NodeProcess;
import dev.dunlin.testkit.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Transfers between two tables, while the nodes that follow them and the database fail. */
@Timeout(600)
class SubscriptionFaultsTest {
  /** A transfer takes from an account and adds an entry, so this is 0 between transactions. */
  private static final String TOTAL =
      "SELECT coalesce(sum(amount), 0) AS total FROM (SELECT amount FROM accounts UNION ALL SELECT amount FROM entries) t";

  @TempDir private Path folder;
  private final List<LocalCluster> clusters = new ArrayList<>();
  private final AtomicBoolean isOver = new AtomicBoolean();
  private Subscribed pair;

  @AfterEach
  void stop() {
    clusters.forEach(cluster -> cluster.nodes().forEach(NodeProcess::kill));
  }

  @Test
  void everyTransactionShowsWholeAndOnce() throws Exception {
    PostgresServer server = PostgresServer.separate();
    pair = new Subscribed(server, start("original"), "bank");
    pair.there(
        """
        CREATE TABLE accounts (id int PRIMARY KEY, amount bigint, note text);
        CREATE TABLE entries (id bigserial PRIMARY KEY, amount bigint);
        INSERT INTO accounts SELECT i, 0, CASE WHEN i = 0 THEN (SELECT string_agg(md5(g::text), '') FROM generate_series(1, 400) g) END
        FROM generate_series(0, 499) i\
        """);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> load = new ArrayList<>();
      try {
        load.add(threads.submit(() -> transfer(1)));
        load.add(threads.submit(() -> transfer(2)));
        pair.subscribe("accounts, entries");
        pair.here("CREATE MATERIALIZED VIEW total AS " + TOTAL);
        load.add(threads.submit(this::watch));
        awaitProgress();
        injectFaults(server);
      } finally {
        isOver.set(true);
      }
      for (Future<?> each : load) {
        each.get();
      }
    }
    awaitSameTables();
    checkRestore();

    server.failOver();
    pair.awaitState("stalled", "timeline 1, and the database is now%timeline 2");
    pair.there("DELETE FROM entries WHERE id % 2 = 0");
    pair.here("ALTER SUBSCRIPTION bank_s REFRESH PUBLICATION");
    awaitSameTables();
  }

  private void injectFaults(PostgresServer server) throws Exception {
    NodeProcess paused = reader();
    signal("STOP", paused);
    try {
      awaitProgress();
    } finally {
      signal("CONT", paused);
    }
    awaitProgress();
    reader().kill();
    pair.cluster.restart();
    awaitProgress();
    server.crash();
    awaitProgress();
    pair.cluster.nodes().forEach(NodeProcess::kill);
    pair.cluster.restart();
    awaitProgress();
  }

  private void checkRestore() throws Exception {
    LocalCluster original = pair.cluster;
    Path backup = folder.resolve("backup");
    Subscribed.dunlin("backup", "--connect=" + original.addresses().getFirst(), "--to=" + backup);
    pair.there("INSERT INTO entries (amount) VALUES (0)");
    String end = pair.there("SELECT pg_current_wal_lsn()").getFirst();
    Rig.await(
        () ->
            pair.there(
                "SELECT confirmed_flush_lsn >= '%s' FROM pg_replication_slots".formatted(end)),
        List.of("t"));
    original.nodes().forEach(NodeProcess::kill);

    pair.cluster = start("restored");
    Subscribed.dunlin(
        "restore", "--connect=" + pair.cluster.addresses().getFirst(), "--from=" + backup);
    pair.awaitState("paused", "");
    pair.here("ALTER SUBSCRIPTION bank_s ENABLE");
    pair.awaitState("stalled", "there is a gap");
    pair.here("ALTER SUBSCRIPTION bank_s REFRESH PUBLICATION");
    awaitSameTables();
    // The other one is the original's.
    assertThat(pair.there("SELECT count(*) FROM pg_replication_slots WHERE NOT temporary"))
        .containsExactly("2");
  }

  private LocalCluster start(String name) throws Exception {
    clusters.add(Subscribed.startCluster(folder.resolve(name), 4, 384));
    return clusters.getLast();
  }

  /** Statements go to another node from then on. */
  private NodeProcess reader() throws Exception {
    pair.awaitState("running", "");
    String id = pair.here("SELECT node_id FROM dunlin.subscriptions").getFirst();
    String address = pair.here("SELECT address FROM dunlin.nodes WHERE node_id = " + id).getFirst();
    int index = pair.cluster.addresses().indexOf(address);
    pair.gateway = (index + 1) % pair.cluster.nodes().size();
    return pair.cluster.nodes().get(index);
  }

  private static void signal(String name, NodeProcess node) throws Exception {
    String pid = Long.toString(node.process().orElseThrow().pid());
    assertThat(new ProcessBuilder("kill", "-" + name, pid).start().waitFor()).isZero();
  }

  private void awaitProgress() throws Exception {
    String count = "SELECT count(*) FROM entries";
    long wanted = Long.parseLong(pair.there(count).getFirst()) + 200;
    Rig.await(() -> Long.parseLong(pair.here(count).getFirst()) >= wanted, true);
  }

  private void awaitSameTables() throws Exception {
    pair.awaitSame("SELECT * FROM accounts ORDER BY 1");
    pair.awaitSame("SELECT * FROM entries ORDER BY 1");
  }

  private boolean transfer(long seed) throws InterruptedException {
    Random random = new Random(seed);
    while (!isOver.get()) {
      try (Connection connection = pair.connectThere()) {
        while (!isOver.get()) {
          Rig.rows(
              connection,
              "UPDATE accounts SET amount = amount - %1$d WHERE id = %2$d; INSERT INTO entries (amount) VALUES (%1$d)"
                  .formatted(1 + random.nextInt(1000), random.nextInt(500)));
          Thread.sleep(2);
        }
      } catch (SQLException _) {
        // The database is starting again.
        Thread.sleep(50);
      }
    }
    return true;
  }

  /** A change that was applied twice would take an account back, or the total off 0. */
  private boolean watch() throws InterruptedException {
    long last = 0;
    while (!isOver.get()) {
      try {
        assertThat(pair.here("SELECT * FROM total")).containsExactly("0");
        long now =
            Long.parseLong(pair.here("SELECT coalesce(sum(amount), 0) FROM accounts").getFirst());
        assertThat(now).isLessThanOrEqualTo(last);
        last = now;
      } catch (SQLException _) {
        // Its node is down.
        Thread.sleep(50);
      }
    }
    assertThat(last).isNegative();
    return true;
  }
}
