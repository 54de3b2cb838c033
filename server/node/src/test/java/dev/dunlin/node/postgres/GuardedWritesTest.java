package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ForwardingDatabase;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.machine.shard.Conflicts;
import dev.dunlin.plan.Violations;
import dev.dunlin.serve.ClientServer;
import dev.dunlin.sql.Binder;
import dev.dunlin.sql.Sql;
import dev.dunlin.sql.Statement;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The whole condition of a write holds for the row that it changes, whoever else writes. */
class GuardedWritesTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final int CLIENTS = 6;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET n = t.n - v.amount FROM (VALUES (1, 80)) v (id, amount) WHERE t.id = v.id AND t.n >= v.amount",
        "UPDATE t SET n = n - 80 WHERE id = 1 AND n >= (SELECT fee FROM fees)",
        "UPDATE t SET n = n - 80 WHERE id = 1 AND EXISTS (SELECT FROM fees WHERE fee <= t.n)",
        "UPDATE t SET n = n - 80 WHERE NOT EXISTS (SELECT FROM (SELECT max(fee) m FROM fees) f WHERE m > n)",
        "UPDATE t SET n = n - 80 WHERE n >= ALL (SELECT fee FROM fees)",
        "UPDATE t SET n = n - 80 WHERE n = 0 OR n >= (SELECT fee FROM fees)",
        "BEGIN; UPDATE t SET n = n - fee FROM fees WHERE n >= fee; COMMIT"
      })
  void aGuardedDebitHasOneWinner(String debit) throws Exception {
    for (String key : List.of("PRIMARY KEY", "")) {
      assertThat(race(key, Collections.nCopies(CLIENTS, debit))).containsExactly("20");
    }
  }

  @Test
  void aNewValueFromASubqueryLosesNoUpdate() throws Exception {
    String credit =
        "UPDATE t SET n = (SELECT min(g) FROM generate_series(0, 200) g WHERE g > t.n) WHERE id = 1";
    assertThat(race("PRIMARY KEY", Collections.nCopies(CLIENTS, credit))).containsExactly("106");
  }

  @Test
  void aSubqueryOfABusyColumnGetsThrough() throws Exception {
    AtomicBoolean isOver = new AtomicBoolean();
    try (Connection db = CLUSTER.connect(0);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      createTables(db, "PRIMARY KEY");
      List<Future<Integer>> credits = new ArrayList<>();
      for (int node = 0; node < 3; node++) {
        Connection client = CLUSTER.connect(node);
        credits.add(
            threads.submit(() -> {
              try (client) {
                int count = 0;
                for (; !isOver.get(); count++) {
                  run(client, "UPDATE t SET n = n + 1 WHERE id = 1");
                }
                return count;
              }
            }));
      }
      String debit =
          "UPDATE t SET n = n - 1 WHERE id = 1 AND 0 < (SELECT count(*) FROM fees WHERE fee < n) RETURNING id";
      try {
        for (int count = 0; count < 3; count++) {
          assertThat(rows(db, debit)).containsExactly("1");
          for (int tries = 0; tries < 2; tries++) {
            run(db, "SET write_id = 'till:" + count + "'");
            assertThat(rows(db, debit)).containsExactly("1");
          }
        }
      } finally {
        isOver.set(true);
      }
      int balance = 100 - 6;
      for (Future<Integer> count : credits) {
        balance += count.get();
      }
      assertThat(rows(db, "SELECT n FROM t")).containsExactly(Integer.toString(balance));
    }
  }

  /** Its RETURNING makes longer texts than the rows' owners would try. */
  @ParameterizedTest
  @CsvSource({"PRIMARY KEY, true", "PRIMARY KEY, false", "'', false"})
  void aCostlyReturningOfABusyRowGetsThrough(String key, boolean listsKeys) throws Exception {
    AtomicBoolean isOver = new AtomicBoolean();
    try (Connection db = CLUSTER.connect(0);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      run(
          db,
          "DROP TABLE IF EXISTS busy; CREATE TABLE busy (id INT %s, n INT, hits INT)"
              .formatted(key));
      run(db, "INSERT INTO busy SELECT g, 0, 0 FROM generate_series(1, 40) g");
      List<Future<Integer>> counters = new ArrayList<>();
      for (int node = 0; node < 3; node++) {
        Connection client = CLUSTER.connect(node);
        counters.add(
            threads.submit(() -> {
              try (client) {
                int count = 0;
                for (; !isOver.get(); count++) {
                  run(client, "UPDATE busy SET hits = hits + 1 WHERE id = 1");
                }
                return count;
              }
            }));
      }
      String keys = IntStream.rangeClosed(1, 40).mapToObj(Integer::toString).collect(joining(","));
      String raise =
          "UPDATE busy SET n = n + 1 WHERE %s RETURNING n * length(lpad(hits::text, 500000))"
              .formatted(listsKeys ? "id IN (" + keys + ")" : "id > 0");
      try {
        assertThat(rows(db, raise)).hasSize(40).containsOnly("500000");
        for (int tries = 0; tries < 2; tries++) {
          run(db, "SET write_id = 'busy-%d-%s:1'".formatted(key.length(), listsKeys));
          assertThat(rows(db, raise)).hasSize(40).containsOnly("1000000");
        }
      } finally {
        isOver.set(true);
      }
      int hits = 0;
      for (Future<Integer> count : counters) {
        hits += count.get();
      }
      assertThat(rows(db, "SELECT sum(n), sum(hits) FROM busy")).containsExactly("80|" + hits);
    }
  }

  /** Its first try loses every commit, and is cut off once a held try has registered its name. */
  @ParameterizedTest
  @CsvSource({"'id IN (%s)', false", "id > 0, false", "id > 0, true"})
  void theRepeatOfAHeldWriteIsSavedOnce(String where, boolean isFirstSaved) throws Exception {
    Database cutOff =
        new ForwardingDatabase(CLUSTER.nodes().database(0)) {
          @Override
          public CompletableFuture<Saved> commit(Commit commit, Caller caller) {
            return commit.isTrial()
                ? super.commit(commit, caller)
                : CompletableFuture.failedFuture(Conflicts.in(commit.writes().getFirst().table()));
          }

          @Override
          public CompletableFuture<Saved> write(Write write, Caller caller) {
            return (isFirstSaved
                    ? super.write(write, caller)
                    : CompletableFuture.completedFuture(write))
                .thenApply(_ -> {
                  throw Violations.unknownOutcome("its node is gone");
                });
          }
        };
    try (Connection db = CLUSTER.connect(1);
        Connection first =
            OneSession.connect(new ClientServer(cutOff, new Memory(2L << 30, () -> false)))) {
      run(db, "DROP TABLE IF EXISTS busy; CREATE TABLE busy (id INT PRIMARY KEY, n INT, s TEXT)");
      run(db, "INSERT INTO busy SELECT g, 0, 'a' FROM generate_series(1, 40) g");
      String keys = IntStream.rangeClosed(1, 40).mapToObj(Integer::toString).collect(joining(","));
      // The list fails on the rows that the write leaves, if it is tried on them again.
      String raise =
          "UPDATE busy SET n = n + 1 WHERE %s RETURNING length(lpad(s, 500000)) / (2 - n)"
              .formatted(where.formatted(keys));
      String name = "SET write_id = '%s:1'".formatted(UUID.randomUUID());
      assertThat(stateOf(first, name + ";" + raise)).isEqualTo("40003");
      for (int tries = 0; tries < 2; tries++) {
        run(db, name);
        assertThat(rows(db, raise)).hasSize(40).containsOnly("500000");
      }
      assertThat(rows(db, "SELECT sum(n) FROM busy")).containsExactly("40");
    }
  }

  @Test
  void aHeldRowIsToldTheFirstVersionThatHasIt() throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      createTables(db, "PRIMARY KEY");
      Database database = CLUSTER.nodes().database(0);
      Database.Write write =
          searched("UPDATE t SET n = n - 1 WHERE n > (SELECT min(fee) FROM fees)");
      Database.Staging holder =
          database.stage(List.of(write.table()), Optional.empty(), database.caller()).join();
      Database.Saved held = database.write(write.heldBy(holder)).join();
      assertThat(rows(db, "SELECT n FROM t")).containsExactly("99");
      CompletableFuture<Database.Saved> next = database.write(write);
      database.unstage(holder).join();
      assertThat(held.version()).isPositive().isLessThanOrEqualTo(next.join().version());
    }
  }

  @Test
  void severalRowsWithASubqueryOfABusyColumnChangeInOneVersion() throws Exception {
    AtomicBoolean isOver = new AtomicBoolean();
    try (Connection db = CLUSTER.connect(0);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      createTables(db, "PRIMARY KEY");
      run(db, "CREATE TABLE even (id INT PRIMARY KEY, n INT, hits INT)");
      run(db, "INSERT INTO even SELECT g, 0, 1000 FROM generate_series(1, 20) g");
      List<Future<?>> others = new ArrayList<>();
      for (int node = 0; node < 6; node++) {
        Connection client = CLUSTER.connect(node % 3);
        boolean reads = node >= 3;
        others.add(
            threads.submit(() -> {
              try (client) {
                while (!isOver.get()) {
                  if (reads) {
                    assertThat(rows(client, "SELECT count(DISTINCT n) FROM even"))
                        .containsExactly("1");
                  } else {
                    run(client, "UPDATE even SET hits = hits + 1 WHERE id = 1");
                  }
                }
                return null;
              }
            }));
      }
      try {
        String raise =
            "UPDATE even SET n = n + 1 WHERE 0 < (SELECT count(*) FROM fees WHERE fee < hits)";
        for (int count = 0; count < 60; count++) {
          assertThat(run(db, raise)).isEqualTo(20);
        }
      } finally {
        isOver.set(true);
      }
      for (Future<?> other : others) {
        other.get();
      }
    }
  }

  @Test
  void aSubqueryBesideAnOrNeitherFailsARowThatHasChangedNorOneThatDoesNotNeedIt() throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      createTables(db, "PRIMARY KEY");
      Database.Write write =
          searched("UPDATE t SET n = n + 1 WHERE n > 0 OR id IN (SELECT fee FROM fees)");
      run(db, "UPDATE t SET n = 5");
      assertThat(CLUSTER.nodes().database(0).write(write).join().rowCount()).isOne();
      assertThat(
              run(
                  db,
                  "UPDATE t SET n = n + 1 WHERE n > 0 OR n = (SELECT 1 / (fee - 80) FROM fees)"))
          .isOne();
      assertThat(rows(db, "SELECT n FROM t")).containsExactly("7");
    }
  }

  @Test
  void anExistsOfOneRowIsCheckedAgainByTheOwner() throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      createTables(db, "PRIMARY KEY");
      run(
          db,
          "CREATE TABLE limits (id INT PRIMARY KEY, lowest INT); INSERT INTO limits VALUES (1, 50)");
      String exists = "EXISTS (SELECT FROM limits l WHERE l.id = t.id AND n > lowest)";
      Database.Write write = searched("UPDATE t SET n = n - 1 WHERE " + exists);
      run(db, "UPDATE t SET n = 51; INSERT INTO t VALUES (2, 99)");
      assertThat(CLUSTER.nodes().database(0).write(write).join().rowCount()).isOne();
      assertThat(CLUSTER.nodes().database(0).write(write).join().rowCount()).isZero();
      assertThat(run(db, "DELETE FROM t WHERE NOT " + exists)).isEqualTo(2);
    }
  }

  @Test
  void aDeleteLeavesARowThatNoLongerMatchesItsJoin() throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      createTables(db, "PRIMARY KEY");
      Database database = CLUSTER.nodes().database(0);
      Database.Write write = searched("DELETE FROM t USING fees WHERE n >= fee");

      run(db, "ALTER TABLE t ADD COLUMN more INT DEFAULT 0");
      run(db, "UPDATE t SET n = 79");
      assertThat(database.write(write).join().rowCount()).isZero();
      run(db, "UPDATE t SET n = 81");
      assertThat(database.write(write).join().rowCount()).isOne();
    }
  }

  /** A write whose keys have been found, and which has not been sent. */
  private static Database.Write searched(String sql) {
    Database database = CLUSTER.nodes().database(0);
    Statement.Write write =
        (Statement.Write) Binder.bind(Sql.parse(sql).getFirst(), database::catalog);
    Batch found = database.read(write.rows().orElseThrow(), 0, false).join().rows();
    return new Database.Write(
        Optional.empty(), write.table(), write.mutation().withRows(found), false);
  }

  private static void createTables(Connection db, String key) throws SQLException {
    run(db, "DROP TABLE IF EXISTS t, fees");
    run(db, "CREATE TABLE t (id INT %s, n INT); CREATE TABLE fees (fee INT)".formatted(key));
    run(db, "INSERT INTO t VALUES (1, 100); INSERT INTO fees VALUES (80)");
  }

  private static List<String> race(String key, List<String> writes) throws Exception {
    try (Connection db = CLUSTER.connect(0);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      createTables(db, key);
      CyclicBarrier start = new CyclicBarrier(writes.size());
      List<Future<?>> clients = new ArrayList<>();
      for (String write : writes) {
        Connection client = CLUSTER.connect(clients.size() % 3);
        clients.add(
            threads.submit(() -> {
              try (client) {
                start.await();
                run(client, write);
              } catch (SQLException refused) {
                assertThat(write).as(refused.toString()).startsWith("BEGIN");
                assertThat(refused.getSQLState()).isEqualTo("40001");
              }
              return null;
            }));
      }
      for (Future<?> client : clients) {
        client.get();
      }
      return rows(db, "SELECT n FROM t");
    }
  }
}
