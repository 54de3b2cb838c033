package dev.dunlin.brokers;

import dev.dunlin.cli.LocalCluster;
import dev.dunlin.cli.NodeProcess;
import dev.dunlin.testkit.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints how fast a subscription copies and catches up, and how soon inserts at a steady rate show
 * in a view. It runs only by name, with {@code -Dtest=SubscriptionSpeed}.
 */
class SubscriptionSpeed {
  private static final int ROWS_PER_TRANSACTION = 100;
  private static final int BACKLOG_ROWS = 1_000_000;
  private static final int STEADY_SECONDS = 10;

  /** A transaction's last id, and when it was due. */
  private record Sent(long lastId, long dueNanos) {}

  private Subscribed pair;
  private long lastId;

  @Test
  void measure(@TempDir Path folder) throws Exception {
    LocalCluster cluster = Subscribed.startCluster(folder.resolve("cluster"), 3, 2048);
    try {
      pair = new Subscribed(PostgresServer.separate(), cluster, "payments");
      pair.there(
          "CREATE TABLE @ (id bigint PRIMARY KEY, merchant int, amount numeric(12, 2), status text, at timestamptz)");
      insert(BACKLOG_ROWS, Long.MAX_VALUE, new ConcurrentLinkedQueue<>());
      pair.subscribe("@");
      pair.here("CREATE MATERIALIZED VIEW seen AS SELECT count(*) FROM @");
      catchUp("copy");
      for (int pass = 0; pass < 3; pass++) {
        pair.here("ALTER SUBSCRIPTION @_s DISABLE");
        insert(BACKLOG_ROWS, Long.MAX_VALUE, new ConcurrentLinkedQueue<>());
        pair.here("ALTER SUBSCRIPTION @_s ENABLE");
        catchUp("backlog");
      }
      for (int rate : List.of(50_000, 100_000, 200_000)) {
        steady(rate);
      }
      pair.awaitSame("SELECT count(*), sum(id), sum(merchant), sum(amount), max(at) FROM @");
    } finally {
      cluster.nodes().forEach(NodeProcess::kill);
    }
  }

  private void catchUp(String what) throws Exception {
    long start = System.nanoTime();
    Rig.await(() -> pair.here("SELECT * FROM seen"), List.of(Long.toString(lastId)));
    System.out.printf("%s: %.0f rows/s%n", what, BACKLOG_ROWS * 1e9 / (System.nanoTime() - start));
  }

  private void steady(int rate) throws Exception {
    Queue<Sent> sent = new ConcurrentLinkedQueue<>();
    int rows = rate * STEADY_SECONDS;
    CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> insert(rows, rate, sent));
    List<Long> millis = new ArrayList<>();
    try (Connection connection = pair.connectHere("admin")) {
      while (!writer.isDone() || !sent.isEmpty()) {
        long seen = Long.parseLong(Rig.rows(connection, "SELECT * FROM seen").getFirst());
        while (!sent.isEmpty() && sent.element().lastId() <= seen) {
          millis.add((System.nanoTime() - sent.remove().dueNanos()) / 1_000_000);
        }
        Thread.sleep(5);
      }
    }
    writer.get();
    Collections.sort(millis);
    System.out.printf(
        "steady %d rows/s: p50 %d ms, p99 %d ms%n",
        rate, millis.get(millis.size() / 2), millis.get(millis.size() * 99 / 100));
  }

  /** A few merchants get most of the rows. */
  private void insert(int rows, long rate, Queue<Sent> sent) {
    String sql =
        "INSERT INTO payments SELECT g, 10000 * random() ^ 4, g % 9973, 'settled', now() FROM generate_series(?, ?) g";
    try (Connection connection = pair.connectThere();
        PreparedStatement insert = connection.prepareStatement(sql)) {
      long start = System.nanoTime();
      for (long done = 0; done < rows; done += ROWS_PER_TRANSACTION) {
        long dueNanos = start + done * 1_000_000_000 / rate;
        LockSupport.parkNanos(dueNanos - System.nanoTime());
        insert.setLong(1, lastId + 1);
        lastId += ROWS_PER_TRANSACTION;
        insert.setLong(2, lastId);
        insert.execute();
        sent.add(new Sent(lastId, dueNanos));
      }
    } catch (SQLException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
