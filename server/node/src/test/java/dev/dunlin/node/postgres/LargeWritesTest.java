package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.disk.MemoryScratch;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ForwardingDatabase;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.api.MemoryUse;
import dev.dunlin.node.Layout;
import dev.dunlin.node.TestCluster;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.plan.Violations;
import dev.dunlin.rows.transaction.MappedCatalog;
import dev.dunlin.serve.ClientServer;
import dev.dunlin.serve.monitor.Monitor;
import java.io.StringReader;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Updates and deletes whose keys fill several pieces on each shard, and more than one read. */
@Timeout(120)
class LargeWritesTest {
  private static final int ROWS = 90_000;

  @TempDir Path folder;

  @Test
  void aSearchThatFailsInItsPagesIsNotRunAnewByItsRepeats() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection plain = cluster.connect(0);
        Connection paging = withOnlyPages(cluster.database(1))) {
      run(plain, "CREATE TABLE t (id INT PRIMARY KEY, d INT)");
      run(plain, "INSERT INTO t SELECT i, i % 50 FROM generate_series(1, 99) i");
      String write = "SET write_id = 'till:1'; DELETE FROM t WHERE 50 / d > 0";
      assertThat(stateOf(paging, write)).isEqualTo("22012");
      run(plain, "UPDATE t SET d = 1");

      // The name was registered before the error, which is therefore not kept.
      assertThat(stateOf(paging, write)).isIn("22012", "22023");
      assertThat(stateOf(plain, write)).isIn("22012", "22023");
      assertThat(rows(plain, "SELECT count(*) FROM t")).containsExactly("99");
      run(paging, write.replace(":1", ":2"));
      assertThat(rows(plain, "TABLE t")).isEmpty();
    }
  }

  @Test
  void aRepeatThatFindsOtherKeysChangesNoRowTwice() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection plain = cluster.connect(0);
        Connection limited = withSmallReads(cluster.database(1))) {
      run(plain, "CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE TABLE bag (id INT, n INT)");
      String csv =
          IntStream.range(0, ROWS)
              .mapToObj(id -> id + "," + id % 10 + "\n")
              .collect(Collectors.joining());
      for (String table : List.of("t", "bag")) {
        plain
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY " + table + " FROM STDIN (FORMAT csv)", new StringReader(csv));
        String totals = "SELECT count(*), sum(n) FROM " + table;
        Set<List<String>> versions = new HashSet<>();
        for (Connection each : List.of(limited, plain, limited)) {
          run(each, "SET write_id = '" + table + ":1'");
          assertThat(run(each, "UPDATE " + table + " SET n = n + 1 WHERE n < 9"))
              .isEqualTo(ROWS / 10 * 9);
          versions.add(rows(each, "SHOW last_version"));
          assertThat(rows(plain, totals)).containsExactly(ROWS + "|" + ROWS / 10 * 54);
        }
        assertThat(versions).hasSize(1);
        assertThat(
                stateOf(limited, "SET write_id = '%s:1'; DELETE FROM %s".formatted(table, table)))
            .isEqualTo("22023");
        assertThat(
                stateOf(
                    limited,
                    "DELETE FROM %s WHERE n >= (SELECT min(n) FROM %s)".formatted(table, table)))
            .isEqualTo("54000");
        run(limited, "BEGIN; UPDATE " + table + " SET n = 0 WHERE id = 5");
        assertThat(run(limited, "DELETE FROM " + table + " WHERE n > 1"))
            .isEqualTo(ROWS / 10 * 9 - 1);
        assertThat(rows(limited, totals)).containsExactly(ROWS / 10 + 1 + "|" + ROWS / 10);
        run(limited, "ROLLBACK");
        assertThat(run(limited, "DELETE FROM " + table + " WHERE n > 1")).isEqualTo(ROWS / 10 * 9);
        assertThat(rows(plain, totals)).containsExactly(ROWS / 10 + "|" + ROWS / 10);
      }
      run(plain, "CREATE TABLE copied (id INT, n INT)");
      String copy =
          "SET write_id = 'copy:1'; INSERT INTO copied SELECT * FROM t UNION ALL SELECT * FROM bag";
      run(plain, copy);
      run(limited, copy);
      assertThat(rows(plain, "SELECT count(*), count(DISTINCT id) FROM copied"))
          .containsExactly(ROWS / 5 + "|" + ROWS / 10);
    }
  }

  @Test
  void oneBadRowInAnyPageSavesNoRow() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection plain = cluster.connect(0);
        Connection limited = withSmallReads(cluster.database(1))) {
      run(plain, "CREATE TABLE t (id INT PRIMARY KEY, n INT CHECK (n >= 0))");
      run(plain, "INSERT INTO t SELECT i, 1 FROM generate_series(1, %d) i".formatted(ROWS));
      for (int bad = 1; bad <= 4; bad++) {
        run(limited, "SET write_id = '%s'".formatted(bad % 2 == 0 ? "bad:" + bad : ""));
        assertThat(
                stateOf(
                    limited, "UPDATE t SET n = CASE id WHEN %d THEN -1 ELSE 2 END".formatted(bad)))
            .isEqualTo("23514");
        assertThat(
                stateOf(
                    plain,
                    "UPDATE t SET n = 3 WHERE id < 99 AND length(repeat('x', CASE id WHEN %d THEN 1000000000 ELSE 1 END)) > 0"
                        .formatted(bad)))
            .isEqualTo("54000");
      }
      assertThat(rows(plain, "SELECT max(n) FROM t")).containsExactly("1");
    }
  }

  @Test
  void aDeleteWithNoRoomForItsKeysRemovesJustTheRowsThatItCounts() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection plain = cluster.connect(0)) {
      AtomicReference<String> meanwhile = new AtomicReference<>("");
      Database full =
          new ForwardingDatabase(cluster.database(1)) {
            @Override
            public CompletableFuture<Saved> write(Write write, Caller caller) {
              if (write.staging().stream()
                  .allMatch(staging -> staging.stagingTables().getFirst().condition().isEmpty())) {
                return CompletableFuture.failedFuture(StagingTable.noRoom());
              }
              return super.write(write, caller);
            }

            @Override
            public CompletableFuture<Saved> commit(Commit commit, Caller caller) {
              assertThatCode(() -> run(plain, meanwhile.getAndSet(""))).doesNotThrowAnyException();
              return super.commit(commit, caller);
            }
          };
      run(plain, "CREATE TABLE t (id INT PRIMARY KEY, n INT, s TEXT)");
      run(plain, "CREATE TABLE bag (id INT, n INT, s TEXT)");
      run(plain, "CREATE TABLE revised (id INT PRIMARY KEY, n INT, s TEXT) WITH (revision = 'n')");
      try (Connection db =
          OneSession.connect(new ClientServer(full, new Memory(2L << 30, () -> false)))) {
        for (String table : List.of("t", "bag", "revised")) {
          String count = "SELECT count(*) FROM " + table;
          run(
              plain,
              "INSERT INTO " + table + " SELECT i, i % 4, 'a' FROM generate_series(1, 400) i");
          for (String rest :
              List.of(
                  "WHERE s ~ 'a$'",
                  "WHERE s LIKE s",
                  "WHERE id IN (SELECT id FROM t)",
                  "RETURNING id")) {
            assertThat(stateOf(db, "DELETE FROM " + table + " " + rest)).isEqualTo("53100");
          }
          assertThat(rows(plain, count)).containsExactly("400");

          meanwhile.set("INSERT INTO " + table + " VALUES (1000, 0, 'a')");
          String delete = "DELETE FROM " + table + " WHERE n % 2 = 0 AND upper(s) LIKE '%A'";
          run(db, "SET write_id = '" + table + ":1'");
          assertThat(run(db, delete)).isEqualTo(200);
          assertThat(rows(plain, count)).containsExactly("201");
          run(plain, "SET write_id = '" + table + ":1'");
          assertThat(run(plain, delete)).isEqualTo(200);
          assertThat(rows(plain, count + " WHERE id = 1000")).containsExactly("1");

          assertThat(run(db, "DELETE FROM " + table + " WHERE id > 10")).isEqualTo(196);
        }
        run(plain, "INSERT INTO revised VALUES (2, 1, 'late')");
        assertThat(rows(plain, "SELECT count(*) FROM revised")).containsExactly("5");
        run(db, "TRUNCATE t");
        run(db, "TRUNCATE bag");
        assertThat(rows(plain, "TABLE t UNION ALL TABLE bag")).isEmpty();
      }
    }
  }

  @Test
  void pagesWhoseSubqueryIsOutdatedAreReadAgain() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection plain = cluster.connect(0)) {
      run(plain, "CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE TABLE fees (fee INT)");
      run(plain, "INSERT INTO fees VALUES (2), (3)");
      run(plain, "INSERT INTO t SELECT i, 2 FROM generate_series(1, %d) i".formatted(ROWS));
      AtomicBoolean hasRaced = new AtomicBoolean();
      Database racing =
          withSteps(
              cluster.database(1),
              (_, step) -> {
                if (!hasRaced.getAndSet(true)) {
                  assertThatCode(() -> run(plain, "UPDATE t SET n = 3 WHERE id <= 100"))
                      .doesNotThrowAnyException();
                }
                return step.get();
              });
      try (Connection limited = withSmallReads(racing)) {
        String debit =
            "UPDATE t SET n = n - 1 WHERE id <= %d AND n IN (SELECT fee FROM fees)"
                .formatted(ROWS * 2 / 3);
        assertThat(run(limited, debit)).isEqualTo(ROWS * 2 / 3);
      }
      assertThat(rows(plain, "SELECT sum(n) FROM t")).containsExactly("" + (ROWS * 4 / 3 + 100));
    }
  }

  @Test
  void allPagesHaveOneVersionOfEveryTable() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection plain = cluster.connect(0)) {
      run(
          plain,
          "CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE TABLE rates AS SELECT 0 AS rate");
      int rowCount = ROWS / 2 + 1;
      run(plain, "INSERT INTO t SELECT i, 0 FROM generate_series(1, %d) i".formatted(rowCount));
      AtomicReference<String> meanwhile = new AtomicReference<>();
      Database racing =
          withSteps(
              cluster.database(1),
              (_, step) -> {
                assertThatCode(() -> run(plain, meanwhile.getAndSet("")))
                    .doesNotThrowAnyException();
                return step.get();
              });
      try (Connection limited = withSmallReads(racing)) {
        meanwhile.set("UPDATE rates SET rate = 7");
        assertThat(run(limited, "UPDATE t SET n = (SELECT rate FROM rates)")).isEqualTo(rowCount);
        List<String> values = rows(plain, "SELECT DISTINCT n FROM t");

        meanwhile.set("INSERT INTO t SELECT -i, 0 FROM generate_series(1, 100) i");
        run(limited, "DELETE FROM t");
        assertThat(Lists.concat(values, rows(plain, "SELECT count(*) FROM t")))
            .containsExactly("0", "100");
      }
    }
  }

  @Test
  void withNoDiskForItsPagesOnlyADeleteOfOneTableGoesOn() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection db = withSmallReads(withNoDiskForPages(cluster.database(1)));
        Connection plain = cluster.connect(0)) {
      run(plain, "CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE bounds AS SELECT 0 AS low");
      run(plain, "INSERT INTO t SELECT generate_series(0, %d)".formatted(ROWS / 2 + 1));
      assertThat(stateOf(db, "DELETE FROM t USING bounds WHERE id > low")).isEqualTo("53100");
      run(db, "BEGIN; DELETE FROM t WHERE id = 0");
      assertThat(run(db, "DELETE FROM t")).isEqualTo(ROWS / 2 + 1);
      run(db, "ROLLBACK");
      assertThat(run(db, "DELETE FROM t WHERE id::text ~ '^[1-9]'")).isEqualTo(ROWS / 2 + 1);
    }
  }

  @Test
  void withNoDiskForItsPagesADeleteTakesNoPartOfALaterCommit() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection plain = cluster.connect(0)) {
      run(plain, "CREATE TABLE t (id INT PRIMARY KEY)");
      run(plain, "INSERT INTO t SELECT generate_series(1, %d)".formatted(ROWS / 2 + 1));
      AtomicLong commitCount = new AtomicLong();
      Database racing =
          withSteps(
              cluster.database(1),
              (isCommit, step) -> {
                Database.Saved saved = step.get().join();
                if (!isCommit) {
                  String insert =
                      "INSERT INTO t SELECT -i - %d FROM generate_series(1, 100) i"
                          .formatted(100 * commitCount.getAndIncrement());
                  assertThatCode(() -> run(plain, insert)).doesNotThrowAnyException();
                }
                return CompletableFuture.completedFuture(saved);
              });
      try (Connection db = withSmallReads(withNoDiskForPages(racing))) {
        assertThat(stateOf(db, "DELETE FROM t WHERE id::text ~ '.'")).isEqualTo("53100");
        long deleted = run(db, "DELETE FROM t WHERE id <> 0");
        List<String> left = rows(plain, "SELECT count(*) FROM t GROUP BY (-id - 1) / 100");
        assertThat(left).containsOnly("100");
        assertThat(deleted + 100L * left.size()).isEqualTo(ROWS / 2 + 1 + 100 * commitCount.get());
      }
    }
  }

  @Test
  void aLargeUpdateWithASubqueryOfABusyColumnGetsThrough() throws Exception {
    AtomicBoolean isOver = new AtomicBoolean();
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection plain = cluster.connect(0);
        Connection limited = withSmallReads(cluster.database(1));
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      run(plain, "CREATE TABLE t (id INT PRIMARY KEY, n INT, hits INT)");
      run(plain, "CREATE TABLE fees AS SELECT 0 AS fee");
      int rowCount = ROWS / 2 + 1;
      run(plain, "INSERT INTO t SELECT i, 0, 1 FROM generate_series(1, %d) i".formatted(rowCount));
      Future<?> hits =
          threads.submit(() -> {
            while (!isOver.get()) {
              run(plain, "UPDATE t SET hits = hits + 1 WHERE id = 1");
            }
            return null;
          });
      try {
        String raise =
            "UPDATE t SET n = 1 WHERE 0 < (SELECT count(*) FROM fees WHERE fee = hits / 1000000)";
        assertThat(run(limited, raise)).isEqualTo(rowCount);
      } finally {
        isOver.set(true);
      }
      hits.get();
    }
  }

  @Test
  void aTransactionBeyondMemoryWaitsOnDiskAndIsSavedInParts() throws Exception {
    MemoryScratch disk = new MemoryScratch(() -> false);
    Memory memory = new Memory(256 << 20, () -> false);
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection other = cluster.connect(0);
        Connection db =
            OneSession.connect(
                new ClientServer(
                    new Monitor(cluster.database(1), 1),
                    memory,
                    disk,
                    Optional.empty(),
                    List.of()))) {
      run(db, "CREATE TABLE t (id INT PRIMARY KEY, n INT, note TEXT)");
      String load =
          "BEGIN; INSERT INTO t SELECT i, 1, repeat('x', 400) || i FROM generate_series(1, 60000) AS i";
      String totals = "SELECT count(*), sum(n) FROM t";
      run(db, load);
      run(other, "INSERT INTO t VALUES (777, 5)");
      assertThat(rows(db, totals)).containsExactly("60000|60000");
      assertThat(stateOf(db, "COMMIT")).isEqualTo("40001");
      assertThat(run(other, "DELETE FROM t")).isEqualTo(1);

      run(db, load + "; SAVEPOINT s; UPDATE t SET n = 2 WHERE id % 2 = 0");
      assertThat(disk.totalBytes()).isPositive();
      assertThat(rows(db, totals)).containsExactly("60000|90000");
      run(db, "ROLLBACK TO s; DELETE FROM t WHERE id = 7; COMMIT");
      assertThat(rows(other, totals)).containsExactly("59999|59999");
      assertThat(disk.totalBytes()).isZero();
    }
  }

  @Test
  void aLargeCommitThatStopsAtAnyStepIsSavedWholeOrNotAtAll() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection plain = cluster.connect(0)) {
      AtomicInteger stepsLeft = new AtomicInteger();
      Database stopping =
          withSteps(
              cluster.database(1),
              (_, step) ->
                  stepsLeft.getAndDecrement() > 0
                      ? step.get()
                      : CompletableFuture.failedFuture(
                          new SqlException(SqlState.UNAVAILABLE, "cut off")));
      run(plain, "CREATE TABLE live (id INT PRIMARY KEY); CREATE TABLE archive (id INT)");
      String counts =
          "SELECT count(*), count(DISTINCT id), (SELECT count(*) FROM live) FROM archive";
      try (Connection small =
          OneSession.connect(new ClientServer(stopping, new Memory(2L << 30, () -> false)))) {
        run(plain, "INSERT INTO live SELECT generate_series(1, 2000)");
        String move =
            "BEGIN; SET write_id = 'mover:1'; INSERT INTO archive SELECT * FROM live; DELETE FROM live; COMMIT";
        for (int steps = 0; ; steps++) {
          stepsLeft.set(steps);
          try {
            run(small, move);
            assertThat(steps).isGreaterThan(2);
            break;
          } catch (SQLException stopped) {
            assertThat(stopped.getSQLState()).isEqualTo("57P03");
            assertThat(rows(plain, counts)).containsExactly("0|0|2000");
          }
        }
        assertThat(rows(plain, counts)).containsExactly("2000|2000|0");
        run(plain, "INSERT INTO live VALUES (1)");
        try (Connection other = cluster.connect(2)) {
          run(other, move);
          assertThat(rows(other, "SHOW last_version")).isEqualTo(rows(small, "SHOW last_version"));
        }
        assertThat(rows(plain, counts)).containsExactly("2000|2000|1");
        assertThat(StagingTable.allIn(cluster.database(1).catalog())).isEmpty();
      }
    }
  }

  @Test
  void rowsThatACommitInPartsMovesAreInOneOfTheTablesAtEveryVersion() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection plain = cluster.connect(0);
        Connection small =
            OneSession.connect(
                new ClientServer(
                    withSteps(cluster.database(1), (_, step) -> step.get()),
                    new Memory(2L << 30, () -> false)))) {
      run(plain, "CREATE TABLE live (id INT PRIMARY KEY); CREATE TABLE archive (id INT)");
      run(plain, "INSERT INTO live SELECT generate_series(1, 2000)");
      try (Follower live = new Follower(cluster.connect(0), "live");
          Follower archive = new Follower(cluster.connect(2), "archive")) {
        // The table that loses its rows is both the older and the first to be written.
        run(
            small,
            "BEGIN; SET LOCAL write_mode = parts; DELETE FROM live WHERE id = 1; INSERT INTO archive SELECT generate_series(1, 2000); DELETE FROM live; COMMIT");
        long moved = Long.parseLong(rows(small, "SHOW last_version").getFirst());
        Map<String, Long> left = versionsById(live.through(moved), "delete");
        Map<String, Long> arrived = versionsById(archive.through(moved), "insert");

        assertThat(left).hasSize(2000);
        assertThat(arrived.keySet()).isEqualTo(left.keySet());
        left.forEach((id, version) ->
            assertThat(arrived.get(id)).as("arrival of %s", id).isLessThanOrEqualTo(version));
        assertThat(Collections.min(arrived.values()))
            .as("a commit that shows in one version has no order to check")
            .isLessThan(Collections.max(left.values()));
      }
    }
  }

  /** It has few rows, and is large only by their width. */
  @Test
  void aLargeCommitShowsInOneVersionOfAllItsTables() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection plain = cluster.connect(0);
        Connection small =
            OneSession.connect(
                new ClientServer(
                    withSteps(cluster.database(1), (_, step) -> step.get()),
                    new Memory(2L << 30, () -> false)))) {
      run(
          plain,
          "CREATE TABLE live (id INT PRIMARY KEY); CREATE TABLE archive (id INT, body TEXT)");
      run(plain, "INSERT INTO live SELECT generate_series(1, 400)");
      try (Follower live = new Follower(cluster.connect(0), "live");
          Follower archive = new Follower(cluster.connect(2), "archive")) {
        run(
            small,
            "BEGIN; INSERT INTO archive SELECT id, repeat('x', 8000) FROM live; DELETE FROM live");
        FutureTask<Integer> commit = new FutureTask<>(() -> run(small, "COMMIT"));
        Thread.startVirtualThread(commit);
        do {
          assertThat(rows(plain, "SELECT count(*) FROM archive").getFirst()).isIn("0", "400");
        } while (!commit.isDone());
        commit.get();

        long moved = Long.parseLong(rows(small, "SHOW last_version").getFirst());
        Map<String, Long> left = versionsById(live.through(moved), "delete");
        assertThat(left).hasSize(400).isEqualTo(versionsById(archive.through(moved), "insert"));
        assertThat(Set.copyOf(left.values())).hasSize(1);
      }
    }
  }

  @Test
  void aLargeCommitSavesItsNewTablesTogetherWithItsRows() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection plain = cluster.connect(0);
        Connection small =
            OneSession.connect(
                new ClientServer(
                    withSteps(cluster.database(1), (_, step) -> step.get()),
                    new Memory(2L << 30, () -> false)))) {
      run(plain, "CREATE TABLE t (id INT PRIMARY KEY)");
      run(
          small,
          "BEGIN; DROP TABLE t; CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t SELECT i, 1 FROM generate_series(1, 2000) i; COMMIT");
      assertThat(rows(plain, "SELECT sum(n) FROM t")).containsExactly("2000");

      String wipe = "BEGIN; CREATE TABLE saved AS SELECT * FROM t; UPDATE t SET n = 0";
      run(small, wipe);
      run(plain, "CREATE TABLE saved (id INT)");
      assertThat(stateOf(small, "COMMIT")).isEqualTo("42P07");
      assertThat(rows(plain, "SELECT sum(n) FROM t")).containsExactly("2000");

      run(plain, "DROP TABLE saved");
      run(small, wipe + "; UPDATE saved SET n = n + 1; COMMIT");
      assertThat(rows(plain, "SELECT sum(n), (SELECT sum(n) FROM saved) FROM t"))
          .containsExactly("0|4000");
    }
  }

  @Test
  void noOtherWriteSplitsALargeCommit() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection plain = cluster.connect(0)) {
      run(
          plain,
          "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t SELECT i, 0 FROM generate_series(1, 2000) i");
      CountDownLatch isStaged = new CountDownLatch(1);
      CompletableFuture<Void> goesOn = new CompletableFuture<>();
      Database pausing =
          withSteps(
              cluster.database(1),
              (isCommit, step) -> {
                if (!isCommit) {
                  return step.get();
                }
                isStaged.countDown();
                return goesOn.thenComposeAsync(_ -> step.get());
              });
      try (Connection small =
              OneSession.connect(new ClientServer(pausing, new Memory(2L << 30, () -> false)));
          ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        Future<?> large = threads.submit(() -> run(small, "BEGIN; UPDATE t SET n = n + 1; COMMIT"));
        isStaged.await();
        String raise = "UPDATE t SET n = n + 10 WHERE id = 7";
        Future<?> alone;
        try {
          assertThat(rows(plain, "SELECT sum(n) FROM t")).containsExactly("0");
          assertThat(stateOf(plain, "BEGIN;" + raise + "; COMMIT")).isEqualTo("40001");
          alone = threads.submit(() -> run(plain, raise));
        } finally {
          goesOn.complete(null);
        }
        large.get();
        alone.get();
      }
      assertThat(rows(plain, "SELECT sum(n) FROM t")).containsExactly("2010");
    }
  }

  @Test
  void aSearchWaitsForTheRowsOfACommittedWrite() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection plain = cluster.connect(0)) {
      run(plain, "CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE u (id INT PRIMARY KEY)");
      Database database = cluster.database(1);
      Relation.Table table = (Relation.Table) database.catalog().find("t").orElseThrow();
      // Only the session sees this stage, and its rows reach the table when that waits for them.
      Relation.Table stage =
          StagingTable.tableFor(new StagedName(0, 1), table).withId(new RelationId(99));
      Relation.Table committed = stage.named(stage.name() + ", committed");
      CompletableFuture<Long> moved = new CompletableFuture<>();
      AtomicBoolean isStuck = new AtomicBoolean();
      Database moving =
          new ForwardingDatabase(database) {
            @Override
            public Catalog catalog() {
              return new MappedCatalog(super.catalog(), Optional::of) {
                @Override
                public List<Relation> relations() {
                  return Lists.concat(
                      super.relations(), moved.isDone() ? List.of() : List.of(committed));
                }
              };
            }

            @Override
            public CompletableFuture<Long> awaitStaged(RelationId staging) {
              if (isStuck.get()) {
                return CompletableFuture.failedFuture(Violations.unknownOutcome("no room"));
              }
              assertThatCode(() -> run(plain, "INSERT INTO t VALUES (1), (2)"))
                  .doesNotThrowAnyException();
              moved.complete(0L);
              return moved;
            }
          };
      try (Connection db =
          OneSession.connect(new ClientServer(moving, new Memory(2L << 30, () -> false)))) {
        run(db, "DELETE FROM u");
        assertThat(moved).isNotDone();
        isStuck.set(true);
        assertThat(stateOf(db, "DELETE FROM t")).isEqualTo("57P03");
        // The write that is stuck could be its own first try.
        assertThat(stateOf(db, "SET write_id = 'sweeper:1'; DELETE FROM t")).isEqualTo("40003");
        isStuck.set(false);
        assertThat(run(db, "DELETE FROM t")).isEqualTo(2);
      }
    }
  }

  @Test
  void aTransactionWaitsForThoseOfItsKeysThatACommittedWriteHasYetToMove() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection plain = cluster.connect(0)) {
      run(plain, "CREATE TABLE t (id INT PRIMARY KEY)");
      Database database = cluster.database(1);
      Relation.Table table = (Relation.Table) database.catalog().find("t").orElseThrow();
      // Only the session sees this stage, and its rows reach the table when a trial waits for them.
      Relation.Table stage =
          StagingTable.tableFor(new StagedName(0, 1), table).withId(new RelationId(99));
      Relation.Table committed = stage.named(stage.name() + ", committed");
      Database moving =
          new ForwardingDatabase(database) {
            @Override
            public Catalog catalog() {
              return new MappedCatalog(super.catalog(), Optional::of) {
                @Override
                public List<Relation> relations() {
                  return Lists.concat(super.relations(), List.of(committed));
                }
              };
            }

            @Override
            public CompletableFuture<Saved> commit(Commit commit, Caller caller) {
              if (commit.isTrial()) {
                assertThatCode(() -> run(plain, "INSERT INTO t VALUES (1), (2), (3)"))
                    .doesNotThrowAnyException();
              }
              return super.commit(commit, caller);
            }
          };
      try (Connection db =
          OneSession.connect(new ClientServer(moving, new Memory(2L << 30, () -> false)))) {
        run(db, "BEGIN");
        assertThat(run(db, "DELETE FROM t WHERE id IN (1, 2)")).isEqualTo(2);
        run(db, "COMMIT");
        assertThat(rows(plain, "TABLE t")).containsExactly("3");
      }
    }
  }

  @Test
  void aSearchTakesNoPartOfLargeWritesThatBeginAndEndDuringItsReads() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection plain = cluster.connect(0);
        Connection small =
            OneSession.connect(
                new ClientServer(
                    withSteps(cluster.database(2), (_, step) -> step.get()),
                    new Memory(2L << 30, () -> false)));
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      run(plain, "CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE copied (id INT)");
      run(plain, "INSERT INTO t SELECT generate_series(1, 1000)");
      run(small, "SET write_mode = parts");
      AtomicInteger wholeCount = new AtomicInteger();
      AtomicInteger racesLeft = new AtomicInteger();
      AtomicInteger sign = new AtomicInteger(1);
      Database racing =
          new ForwardingDatabase(cluster.database(1)) {
            // Negates all keys until an answer has both old and new ones, and gives that.
            @Override
            public CompletableFuture<Answer> read(Query query, long versionMin, boolean latest) {
              List<Answer> parts = new ArrayList<>();
              for (boolean races = racesLeft.getAndDecrement() > 0; races && parts.isEmpty(); ) {
                String negate =
                    "BEGIN; DELETE FROM t; INSERT INTO t SELECT i * %d FROM generate_series(1, 1000) i; COMMIT"
                        .formatted(sign.updateAndGet(old -> -old));
                Future<?> large = threads.submit(() -> run(small, negate));
                while (!large.isDone()) {
                  Answer answer = super.read(query, versionMin, false).join();
                  if (answer.rows().size() > wholeCount.get()) {
                    parts.add(answer);
                  }
                }
                var _ = large.resultNow();
              }
              return parts.isEmpty()
                  ? super.read(query, versionMin, latest)
                  : CompletableFuture.completedFuture(parts.getFirst());
            }
          };
      try (Connection db =
          OneSession.connect(new ClientServer(racing, new Memory(2L << 30, () -> false)))) {
        wholeCount.set(1);
        racesLeft.set(1);
        run(db, "BEGIN");
        int lookedUp = run(db, "DELETE FROM t WHERE id IN (1, -1)");
        run(db, "ROLLBACK");

        wholeCount.set(1000);
        racesLeft.set(3);
        int copied = run(db, "INSERT INTO copied TABLE t");
        assertThat(List.of(lookedUp, copied)).containsExactly(1, 1000);
      }
    }
  }

  @Test
  void largeStatementsThatRaceAreEachSavedWhole() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection one = cluster.connect(0);
        Connection other = cluster.connect(1);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      // Wide rows are over the size of one epoch on any heap.
      run(
          one,
          "CREATE TABLE t (id INT PRIMARY KEY, rev INT, n INT CHECK (n >= 0), note TEXT) WITH (revision = 'rev')");
      run(one, "INSERT INTO t SELECT i, 1, 1, repeat('x', 20000) FROM generate_series(1, 2000) i");
      List<Future<String>> debits =
          Stream.of(one, other)
              .map(db ->
                  threads.submit(() -> {
                    try {
                      return "UPDATE " + run(db, "UPDATE t SET n = n - 1");
                    } catch (SQLException refused) {
                      return refused.getSQLState();
                    }
                  }))
              .toList();
      assertThat(List.of(debits.getFirst().get(), debits.getLast().get()))
          .containsExactlyInAnyOrder("UPDATE 2000", "23514");
      assertThat(rows(one, "SELECT count(*), max(n) FROM t")).containsExactly("2000|0");

      assertThat(run(one, "DELETE FROM t")).isEqualTo(2000);
      assertThat(run(other, "INSERT INTO t VALUES (5, 1, 0, ''), (6, 2, 0, '')")).isEqualTo(1);
    }
  }

  @Test
  void aCopyBeyondMemoryIsCheckedWholeAndThenSaved() throws Exception {
    MemoryScratch disk = new MemoryScratch(() -> false);
    Memory memory = new Memory(48 << 20, () -> false);
    try (TestCluster cluster = TestCluster.start(folder, 3, new Layout(1, 32, false));
        Connection db =
            OneSession.connect(
                new ClientServer(
                    new Monitor(withMemory(cluster.database(1), memory), 1),
                    memory,
                    disk,
                    Optional.empty(),
                    List.of()))) {
      run(db, "CREATE TABLE t (id INT PRIMARY KEY, note TEXT)");
      String csv =
          IntStream.range(0, ROWS)
              .mapToObj(id -> id + "," + "x".repeat(200) + id + "\n")
              .collect(Collectors.joining());
      assertThat((long) csv.length()).isGreaterThan(memory.of(MemoryUse.SESSIONS).bytesMax());
      CopyManager copies = db.unwrap(PGConnection.class).getCopyAPI();
      String copy = "COPY t FROM STDIN (FORMAT csv)";

      Map.of("last,row\n", "22P02", "0,another\n", "23505")
          .forEach((bad, state) ->
              assertThatThrownBy(() -> copies.copyIn(copy, new StringReader(csv + bad)))
                  .hasFieldOrPropertyWithValue("SQLState", state));
      assertThat(rows(db, "SELECT count(*) FROM t")).containsExactly("0");

      assertThat(copies.copyIn(copy, new StringReader(csv))).isEqualTo(ROWS);
      assertThat(rows(db, "SELECT count(*), max(id) FROM t"))
          .containsExactly(ROWS + "|" + (ROWS - 1));
      assertThat(disk.totalBytes()).isZero();
    }
  }

  /** When each id had this change. Any other but an insert fails, and so does a second one. */
  private static Map<String, Long> versionsById(List<List<Follower.Change>> versions, String op) {
    List<Follower.Change> changes = versions.stream().flatMap(List::stream).toList();
    assertThat(changes).extracting(Follower.Change::op).isSubsetOf("insert", op);
    return changes.stream()
        .filter(change -> change.op().equals(op))
        .collect(Collectors.toMap(change -> change.cells().getFirst(), Follower.Change::version));
  }

  /** A session of a node whose reads fail as too large once they have half of the rows. */
  private static Connection withSmallReads(Database database) throws Exception {
    Database limited =
        (Database)
            Proxy.newProxyInstance(
                Database.class.getClassLoader(),
                new Class<?>[] {Database.class},
                (_, method, arguments) ->
                    method.getName().equals("read")
                        ? database
                            .read((Query) arguments[0], (long) arguments[1], (boolean) arguments[2])
                            .thenApply(LargeWritesTest::requireSmall)
                        : method.invoke(database, arguments));
    return OneSession.connect(new ClientServer(limited, new Memory(2L << 30, () -> false)));
  }

  private static Connection withOnlyPages(Database database) throws Exception {
    Database limited =
        new ForwardingDatabase(database) {
          @Override
          public CompletableFuture<Answer> read(Query query, long versionMin, boolean latest) {
            return CompletableFuture.failedFuture(
                new SqlException(SqlState.LIMIT_EXCEEDED, "the result is too large"));
          }
        };
    return OneSession.connect(new ClientServer(limited, new Memory(2L << 30, () -> false)));
  }

  private static Database.Answer requireSmall(Database.Answer answer) {
    if (answer.rows().size() > ROWS / 2) {
      throw new SqlException(SqlState.LIMIT_EXCEEDED, "the result is too large");
    }
    return answer;
  }

  /** Its commits are large from 1,024 rows on. Each part, and then the commit, is a step. */
  private static Database withSteps(
      Database database,
      BiFunction<
              Boolean,
              Supplier<CompletableFuture<Database.Saved>>,
              CompletableFuture<Database.Saved>>
          steps) {
    return new ForwardingDatabase(withMemory(database, new Memory(8 << 20, () -> false))) {
      @Override
      public CompletableFuture<Saved> write(Write write, Caller caller) {
        return steps.apply(false, () -> super.write(write, caller));
      }

      @Override
      public CompletableFuture<Saved> commit(Commit commit, Caller caller) {
        return steps.apply(true, () -> super.commit(commit, caller));
      }
    };
  }

  private static Database withNoDiskForPages(Database database) {
    return new ForwardingDatabase(database) {
      @Override
      public CompletableFuture<Answer> readInPages(Query query, RelationId table, long versionMin) {
        return CompletableFuture.failedFuture(new SqlException(SqlState.DISK_FULL, "no room"));
      }
    };
  }

  private static Database withMemory(Database database, Memory memory) {
    return new ForwardingDatabase(database) {
      @Override
      public Memory memory() {
        return memory;
      }
    };
  }
}
