package dev.dunlin.bench;

import dev.dunlin.bench.load.Waits;
import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.client.RelationInfo;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Times single statements through JDBC while a trial runs: on every node, each kind has a session
 * that sends one at a steady pace. A wait counts from when the statement was due.
 */
final class Probes {
  private static final Duration GAP = Duration.ofMillis(50);
  private static final int SAMPLE_ROWS = 1000;

  private final List<Thread> threads = new ArrayList<>();
  private final Map<String, Queue<Duration>> waits = new LinkedHashMap<>();
  private final Queue<SQLException> failures = new ConcurrentLinkedQueue<>();
  private final long measuredFromNanos;
  private volatile boolean stopped;

  private record Kind(String label, String sql, Supplier<List<Object>> parameters) {}

  /** Starts at once. {@code views} are those to choose from for a lookup. */
  Probes(List<String> addresses, List<RelationInfo> views, long payments, Duration warmUp) {
    List<Kind> kinds = new ArrayList<>();
    AtomicLong nextId = new AtomicLong();
    kinds.add(
        new Kind(
            "insert",
            "INSERT INTO probes VALUES (?, 19.99, 'sale')",
            () -> List.of(nextId.incrementAndGet())));
    kinds.add(
        new Kind(
            "table lookup",
            "SELECT * FROM payments WHERE payment_id = ?",
            () -> List.of(ThreadLocalRandom.current().nextLong(payments + 1))));
    try (Connection connection = Jdbc.connect(addresses.getFirst())) {
      // The rows go to a table of their own, so that the check of the answers need not know of
      // them.
      Jdbc.execute(
          connection,
          "DROP TABLE IF EXISTS probes; CREATE TABLE probes (id BIGINT PRIMARY KEY, amount NUMERIC(12, 2), kind TEXT)");
      viewLookup(connection, views).ifPresent(kinds::add);
    } catch (SQLException e) {
      throw new BenchException("could not start the probes", e);
    }
    measuredFromNanos = System.nanoTime() + warmUp.toNanos();
    for (Kind kind : kinds) {
      Queue<Duration> measured = new ConcurrentLinkedQueue<>();
      waits.put(kind.label(), measured);
      addresses.forEach(address ->
          threads.add(Thread.ofPlatform().daemon().start(() -> send(kind, address, measured))));
    }
  }

  /** Stops, and gives the waits of each kind. */
  Map<String, Waits> finish() throws InterruptedException {
    stopped = true;
    for (Thread thread : threads) {
      thread.join();
    }
    if (!failures.isEmpty()) {
      throw new BenchException("a probe failed", failures.remove());
    }
    Map<String, Waits> all = new LinkedHashMap<>();
    waits.forEach((label, measured) -> all.put(label, Waits.of(measured)));
    return all;
  }

  /** Of the first view that has a key and rows. */
  private static Optional<Kind> viewLookup(Connection connection, List<RelationInfo> views)
      throws SQLException {
    for (RelationInfo view : views) {
      List<String> key =
          view.key().orElse(List.of()).stream()
              .map(column -> '"' + view.fields().get(column).name() + '"')
              .toList();
      List<List<Object>> sample = key.isEmpty() ? List.of() : sample(connection, view.name(), key);
      if (!sample.isEmpty()) {
        return Optional.of(
            new Kind(
                "view lookup",
                "SELECT * FROM %s WHERE %s = ?"
                    .formatted(view.name(), String.join(" = ? AND ", key)),
                () -> sample.get(ThreadLocalRandom.current().nextInt(sample.size()))));
      }
    }
    return Optional.empty();
  }

  private static List<List<Object>> sample(Connection connection, String view, List<String> key)
      throws SQLException {
    List<List<Object>> keys = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT %s FROM %s LIMIT %d"
                    .formatted(String.join(", ", key), view, SAMPLE_ROWS))) {
      while (rows.next()) {
        keys.add(new ArrayList<>());
        for (int c = 1; c <= key.size(); c++) {
          keys.getLast().add(rows.getObject(c));
        }
      }
    }
    return keys;
  }

  private void send(Kind kind, String address, Queue<Duration> measured) {
    try (Connection connection = Jdbc.connect(address);
        PreparedStatement statement = connection.prepareStatement(kind.sql())) {
      Jdbc.execute(connection, "SET read_mode = 'latest'");
      for (long turn = System.nanoTime(); !stopped; turn += GAP.toNanos()) {
        // A fixed gap would fall into step with the epochs.
        long due = turn + ThreadLocalRandom.current().nextLong(GAP.toNanos());
        awaitTime(due);
        int place = 0;
        for (Object value : kind.parameters().get()) {
          statement.setObject(++place, value);
        }
        statement.execute();
        if (due - measuredFromNanos >= 0) {
          measured.add(Duration.ofNanos(System.nanoTime() - due));
        }
      }
    } catch (SQLException e) {
      failures.add(e);
    }
  }

  private static void awaitTime(long nanos) {
    while (nanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(nanos - System.nanoTime());
    }
  }
}
