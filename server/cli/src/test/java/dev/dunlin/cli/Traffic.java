package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.client.ClientOptions;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.RelationInfo;
import dev.dunlin.client.Subscriber;
import dev.dunlin.core.Batch;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.LongColumn;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * One Java client, told of one node, that keeps revising a table and follows a view of it. No write
 * may fail, and every version that the subscriber gets must be the sums of the writes saved up to
 * it.
 */
final class Traffic {
  private static final int KEYS = 3000;
  private static final int ROWS_PER_WRITE = 50;
  private static final int GROUPS = 7;
  private static final int WRITES_PER_CHECK = 30;

  private record Input(long position, long id, long amount) {}

  private final DunlinClient client;
  private final RelationInfo table;
  private final Subscriber subscriber;
  private final CompletableFuture<Void> writer;

  /** Saved, in the order written, and not yet in {@link #amounts}. */
  private final List<Input> unseen = new ArrayList<>();

  private final Map<Long, Long> amounts = new HashMap<>();
  private final Map<Long, Long> followed = new HashMap<>();
  private final Semaphore turn = new Semaphore(1, true);
  private final Semaphore writes = new Semaphore(0);
  private long followedVersion = -1;

  Traffic(String address) throws SQLException {
    try (Connection connection = Jdbc.connect(address)) {
      Jdbc.execute(connection, "CREATE TABLE t (id BIGINT PRIMARY KEY, amount BIGINT)");
      Jdbc.execute(
          connection,
          "CREATE MATERIALIZED VIEW v AS SELECT id % "
              + GROUPS
              + " AS k, sum(amount)::bigint FROM t GROUP BY 1");
    }
    client =
        DunlinClient.connect(
            List.of(address), ClientOptions.DEFAULT.withDeadline(Duration.ofMinutes(3)));
    table = client.describe("t");
    subscriber = client.subscribe("v");
    writer = CompletableFuture.runAsync(this::write, Thread::startVirtualThread);
  }

  /**
   * Waits for more writes, and then checks the subscriber, and the table and view as a node reads
   * them.
   */
  void check(String address) throws Exception {
    writes.drainPermits();
    while (!writes.tryAcquire(WRITES_PER_CHECK, 100, TimeUnit.MILLISECONDS)) {
      writer.getNow(null);
    }
    turn.acquire();
    try {
      while (followedVersion < client.lastVersion()) {
        follow(subscriber.next());
      }
      assertThat(pairs(address, "t")).isEqualTo(amounts);
      assertThat(pairs(address, "v")).isEqualTo(followed);
    } finally {
      turn.release();
    }
  }

  void abort() {
    client.abort();
  }

  private void write() {
    for (long first = 0; ; first += ROWS_PER_WRITE) {
      long[] values = LongStream.range(first, first + ROWS_PER_WRITE).toArray();
      long[] ids = LongStream.of(values).map(value -> value % KEYS).toArray();
      Batch rows = Batch.inserts(List.of(new LongColumn(ids), new LongColumn(values)), ids.length);
      turn.acquireUninterruptibly();
      try {
        long[] positions = client.write(table, rows).join().positions().values();
        for (int row = 0; row < ids.length; row++) {
          unseen.add(new Input(positions[row], ids[row], values[row]));
        }
      } finally {
        turn.release();
      }
      writes.release();
    }
  }

  private void follow(Changes changes) {
    assertThat(changes.version()).isGreaterThan(followedVersion);
    followedVersion = changes.version();
    for (int row = 0; row < changes.rows().size(); row++) {
      Long before =
          followed.put(
              (Long) changes.rows().column(0).cell(row), (Long) changes.rows().column(1).cell(row));
      assertThat(changes.ops().get(row))
          .isEqualTo(before == null ? ChangeOp.INSERT : ChangeOp.REPLACE);
    }
    unseen.stream()
        .filter(input -> input.position() <= followedVersion)
        .forEach(input -> amounts.put(input.id(), input.amount()));
    unseen.removeIf(input -> input.position() <= followedVersion);
    Map<Long, Long> sums = new HashMap<>();
    amounts.forEach((id, amount) -> sums.merge(id % GROUPS, amount, Long::sum));
    assertThat(followed).as("version " + followedVersion).isEqualTo(sums);
  }

  private Map<Long, Long> pairs(String address, String relation) throws SQLException {
    try (Connection connection = Jdbc.connect(address);
        Statement sql = connection.createStatement()) {
      sql.execute("SET min_version = " + client.lastVersion());
      Map<Long, Long> pairs = new HashMap<>();
      try (ResultSet rows = sql.executeQuery("SELECT * FROM " + relation)) {
        while (rows.next()) {
          assertThat(pairs.put(rows.getLong(1), rows.getLong(2))).isNull();
        }
      }
      return pairs;
    }
  }
}
