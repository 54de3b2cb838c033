package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A commit is whole, and its repeat gets its first answers. */
class CommitTest extends TwoSessions {

  @BeforeEach
  void createTables() throws SQLException {
    run(db, "DROP TABLE IF EXISTS a, b, tickets");
    run(
        db,
        "CREATE TABLE a (id INT PRIMARY KEY, n INT CHECK (n >= 0)); CREATE TABLE b (id INT PRIMARY KEY, n INT)");
    run(db, "INSERT INTO a VALUES (0, 100), (1, 100), (2, 100); INSERT INTO b VALUES (0, 0)");
  }

  @Test
  void transfersThatRaceInTheirSecondTableAreWholeOrRefused() throws Exception {
    int committed =
        race(
            "40001",
            "BEGIN; UPDATE a SET n = n - 1 WHERE id = %d; UPDATE b SET n = n + 1 WHERE id = 0; COMMIT");
    assertThat(committed).isPositive();
    assertThat(rows(db, "SELECT 300 - sum(n), (SELECT n FROM b) FROM a"))
        .containsExactly(committed + "|" + committed);
  }

  @Test
  void statementsThatRaceForTheLastOfABalanceAreWholeOrRefused() throws Exception {
    run(
        db,
        "INSERT INTO a SELECT i, 1000 FROM generate_series(3, 40) i; UPDATE a SET n = 1 WHERE id = 0");
    int paid =
        race(
            "23514",
            "UPDATE a SET n = n - 1 WHERE id = 0 OR id > 2",
            "UPDATE a SET n = 1 WHERE id = 0");
    assertThat(rows(db, "SELECT DISTINCT n FROM a WHERE id > 2"))
        .containsExactly(Integer.toString(1000 - paid));
  }

  @Test
  void nothingIsMadeFromARevisionThatLosesToATombstone() throws Exception {
    run(db, "CREATE TABLE tickets (id INT PRIMARY KEY, rev INT) WITH (revision = 'rev')");
    run(db, "DELETE FROM tickets WHERE id = 1 AND rev <= 5");
    String ship = "INSERT INTO b SELECT id, rev FROM tickets ON CONFLICT DO NOTHING";
    run(db, "BEGIN; DELETE FROM tickets WHERE id = 1 AND rev <= 2");
    assertThat(run(db, "INSERT INTO tickets VALUES (1, 4), (2, 4)")).isEqualTo(1);
    run(db, ship + "; COMMIT");
    assertThat(rows(db, "SELECT id FROM b ORDER BY id")).containsExactly("0", "2");

    run(db, "BEGIN; INSERT INTO tickets VALUES (3, 4);" + ship);
    run(other, "DELETE FROM tickets WHERE id = 3 AND rev <= 5");
    assertThat(stateOf(db, "COMMIT")).isEqualTo("40001");
    assertThat(rows(db, "SELECT id FROM b ORDER BY id")).containsExactly("0", "2");
  }

  @Test
  void rowsAreDeletedOnlyIfTheTableThatTheyMoveToGetsItsName() throws Exception {
    String move =
        "BEGIN; CREATE TABLE tickets AS SELECT * FROM a WHERE id = %d; DELETE FROM a WHERE id = %<d";
    for (int round = 0; round < 5; round++) {
      run(db, "DROP TABLE IF EXISTS tickets");
      run(db, "INSERT INTO a VALUES (1, 100), (2, 100) ON CONFLICT DO NOTHING");
      run(db, move.formatted(1));
      run(other, move.formatted(2));
      assertThat(Stream.of(startCommit(db), startCommit(other)).map(CompletableFuture::join))
          .containsExactlyInAnyOrder("saved", "42P07");
      assertThat(rows(db, "SELECT id FROM a UNION ALL SELECT id FROM tickets ORDER BY 1"))
          .containsExactly("0", "1", "2");
    }
  }

  @Test
  void aRepeatGetsTheFirstAnswersAndComputesNothing() throws SQLException {
    run(
        db,
        "CREATE TABLE tickets (id INT PRIMARY KEY, token UUID DEFAULT gen_random_uuid(), at TIMESTAMP DEFAULT now())");
    List<List<String>> answers = new ArrayList<>();
    for (Connection client : List.of(db, other)) {
      run(client, "BEGIN; SET write_id = 'first:1'");
      List<String> got =
          new ArrayList<>(rows(client, "INSERT INTO tickets (id) VALUES (1) RETURNING token, at"));
      run(client, "SAVEPOINT s");
      got.add(stateOf(client, "INSERT INTO b VALUES (0, 1)"));
      run(client, "ROLLBACK TO s");
      got.addAll(rows(client, "UPDATE a SET n = n - 80 WHERE id = 1 RETURNING n"));
      got.addAll(rows(client, "DELETE FROM b RETURNING id"));
      run(client, "COMMIT");
      got.addAll(rows(client, "SHOW last_version"));
      answers.add(got);
    }
    assertThat(answers.getLast()).isEqualTo(answers.getFirst());
    assertThat(answers.getFirst())
        .startsWith(rows(db, "SELECT token, at FROM tickets").getFirst(), "23505", "20", "0");
    assertThat(rows(db, "SELECT sum(n), (SELECT count(*) FROM b) FROM a")).containsExactly("220|0");
  }

  @Test
  void aLaterTryVoidsTheOneThatIsUnderWay() throws SQLException {
    String move =
        "BEGIN; SET write_id = 'overlap:1'; INSERT INTO b SELECT id + 1, n FROM a; DELETE FROM a";
    run(db, move);
    run(other, move);
    assertThat(stateOf(db, "COMMIT")).isEqualTo("40003");
    assertThat(rows(db, "SELECT count(*) FROM a")).containsExactly("3");
    run(db, move);
    run(db, "COMMIT");
    assertThat(stateOf(other, "COMMIT")).isEqualTo("40003");
    run(other, move + "; COMMIT");
    assertThat(rows(db, "SELECT count(*), (SELECT count(*) FROM a) FROM b")).containsExactly("4|0");
  }

  @Test
  void aTransactionThatUndoesOtherWritesOrHasAnotherTableIsNoRepeat() throws SQLException {
    String start =
        "BEGIN; SET write_id = 'undo:1'; UPDATE a SET n = n + 1; SAVEPOINT s; UPDATE b SET n = n + 1;";
    run(db, start + "ROLLBACK TO s; COMMIT");
    assertThat(stateOf(db, start + "COMMIT")).isEqualTo("22023");

    String both =
        "BEGIN; SET write_id = 'undo:2'; UPDATE a SET n = n + 1; INSERT INTO b VALUES (7, 7); COMMIT";
    run(db, both);
    run(db, "DROP TABLE b");
    run(db, "CREATE TABLE b (id INT PRIMARY KEY, n INT)");
    assertThat(stateOf(db, both)).isEqualTo("40003");
    run(db, "ROLLBACK; SET write_id = 'undo:2'");
    assertThat(stateOf(db, "DELETE FROM a")).isEqualTo("22023");
    assertThat(rows(db, "TABLE b")).isEmpty();
    assertThat(rows(db, "SELECT sum(n) FROM a")).containsExactly("306");
  }

  @Test
  void aRepeatThatGotAnUndoneAnswerDoesNotSucceed() throws SQLException {
    String take = "UPDATE b SET n = n + 1 RETURNING n;";
    run(db, "BEGIN; SET write_id = 'undone:1'; SAVEPOINT s;" + take + "ROLLBACK TO s");
    run(other, take);
    run(db, take + "COMMIT");
    assertThat(stateOf(db, "BEGIN; SET write_id = 'undone:1';" + take + "COMMIT"))
        .isEqualTo("40003");
    run(
        db,
        "BEGIN; SET write_id = 'undone:1'; SAVEPOINT s;"
            + take
            + "ROLLBACK TO s;"
            + take
            + "COMMIT");
    assertThat(rows(db, "SELECT n FROM b")).containsExactly("2");
  }

  @Test
  void aConflictLeavesTheNameFreeForTheNextTry() throws SQLException {
    String writes =
        "BEGIN; SET write_id = 'again:1'; UPDATE a SET n = n - 1; UPDATE b SET n = n + 3";
    run(db, writes);
    run(other, "UPDATE b SET n = 10");
    assertThat(stateOf(db, "COMMIT")).isEqualTo("40001");
    run(db, writes + "; COMMIT");
    assertThat(rows(db, "SELECT sum(n), (SELECT n FROM b) FROM a")).containsExactly("297|13");
  }

  @Test
  void aRowOfOverHalfTheLimitCanBeChanged() throws SQLException {
    run(db, "CREATE TABLE tickets (id INT PRIMARY KEY, paid INT, body TEXT)");
    run(db, "INSERT INTO tickets VALUES (1, 0, '%s')".formatted("x".repeat(9_000_000)));
    run(db, "BEGIN; UPDATE a SET n = n - 5 WHERE id = 1; UPDATE tickets SET paid = 5; COMMIT");
    assertThat(rows(db, "SELECT paid, (SELECT sum(n) FROM a) FROM tickets"))
        .containsExactly("5|295");
  }

  @Test
  void wideRowsOfOneCommitShowInOneVersion() throws SQLException {
    run(db, "CREATE TABLE tickets (id INT PRIMARY KEY, paid INT, body TEXT)");
    run(
        db,
        "INSERT INTO tickets SELECT i, 0, repeat(md5(i::text), 128) FROM generate_series(1, 2000) i");
    run(db, "BEGIN; UPDATE tickets SET paid = 1; UPDATE b SET n = 2000");
    run(other, "SET read_mode = 'latest'");
    CompletableFuture<String> commit = startCommit(db);
    while (!commit.isDone()) {
      assertThat(rows(other, "SELECT coalesce(sum(paid), 0) - (SELECT n FROM b) FROM tickets"))
          .containsExactly("0");
    }
    assertThat(commit.join()).isEqualTo("saved");
  }

  private static CompletableFuture<String> startCommit(Connection client) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            run(client, "COMMIT");
            return "saved";
          } catch (SQLException error) {
            return error.getSQLState();
          }
        },
        Thread::startVirtualThread);
  }

  /** Three clients send it again and again. Gives how often it has succeeded. */
  private static int race(String refusal, String sql, String... afterRefusal) throws Exception {
    List<Callable<Integer>> clients = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      Connection client = CLUSTER.connect(node);
      String own = sql.formatted(node);
      clients.add(() -> {
        int committed = 0;
        try (client) {
          for (int i = 0; i < 20; i++) {
            try {
              run(client, own);
              committed++;
            } catch (SQLException refused) {
              assertThat(refused.getSQLState()).isEqualTo(refusal);
              for (String next : afterRefusal) {
                run(client, next);
              }
            }
          }
        }
        return committed;
      });
    }
    int total = 0;
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Integer> committed : threads.invokeAll(clients)) {
        total += committed.get();
      }
    }
    return total;
  }
}
