package dev.dunlin.cli;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.Subscriber;
import dev.dunlin.core.SqlException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A writer to a table of its own, and a reader and a subscriber of a view of that table. */
final class Bystanders implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(50);

  private final Service writer = new Service();
  private final Service reader = new Service();
  private final Service subscriber = new Service();
  private final List<Service> all = List.of(writer, reader, subscriber);
  private final List<Thread> threads;
  private final String address;

  private static final class Service {
    final AtomicLong count = new AtomicLong();
    final AtomicLong servedNanos = new AtomicLong(System.nanoTime());
    final AtomicLong longestNanos = new AtomicLong();

    void served() {
      long now = System.nanoTime();
      longestNanos.accumulateAndGet(now - servedNanos.getAndSet(now), Math::max);
      count.incrementAndGet();
    }
  }

  Bystanders(String address) throws SQLException {
    this.address = address;
    try (Connection connection = connect(address);
        Statement sql = connection.createStatement()) {
      sql.execute("CREATE TABLE tick (id UUID PRIMARY KEY)");
      sql.execute("CREATE MATERIALIZED VIEW ticks AS SELECT count(*) FROM tick");
    }
    threads =
        List.of(
            Thread.startVirtualThread(
                () -> repeat("INSERT INTO tick VALUES (gen_random_uuid())", writer)),
            Thread.startVirtualThread(() -> repeat("SELECT * FROM ticks", reader)),
            Thread.startVirtualThread(this::subscribe));
  }

  static Connection connect(String address) throws SQLException {
    return DriverManager.getConnection("jdbc:postgresql://" + address + "/dunlin?user=admin");
  }

  /** Waits until each has been served again. */
  void awaitService() throws InterruptedException {
    long[] before = all.stream().mapToLong(service -> service.count.get()).toArray();
    for (int place = 0; place < before.length; place++) {
      while (all.get(place).count.get() < before[place] + 2) {
        Thread.sleep(PAUSE);
      }
    }
  }

  /** Since the last call. */
  Duration takeLongestWait() {
    return Duration.ofNanos(
        all.stream().mapToLong(service -> service.longestNanos.getAndSet(0)).max().orElseThrow());
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private void repeat(String statement, Service service) {
    while (pause()) {
      try (Connection connection = connect(address);
          Statement sql = connection.createStatement()) {
        while (pause()) {
          sql.execute(statement);
          service.served();
        }
      } catch (SQLException _) {
        // An error only makes the wait longer.
      }
    }
  }

  private void subscribe() {
    while (pause()) {
      try (DunlinClient client = DunlinClient.connect(List.of(address));
          Subscriber ticks = client.subscribe("ticks")) {
        while (true) {
          if (!ticks.next().rows().isEmpty()) {
            subscriber.served();
          }
        }
      } catch (SqlException _) {
        // An error only makes the wait longer.
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  private static boolean pause() {
    try {
      Thread.sleep(PAUSE);
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
