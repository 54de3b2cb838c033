package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static dev.dunlin.node.postgres.WireClient.message;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a write_id covers, and that an error of a request is true of all its statements. */
class RequestsTest extends TwoSessions {
  private static final String DEBIT = "UPDATE a SET n = n - 5 WHERE id = 1";
  private static final String CREDIT = "UPDATE a SET n = n + 5 WHERE id = 2";

  @BeforeEach
  void createTable() throws SQLException {
    run(db, "DROP TABLE IF EXISTS a CASCADE");
    run(db, "CREATE TABLE a (id INT PRIMARY KEY, n INT); INSERT INTO a VALUES (1, 100), (2, 0)");
  }

  private List<String> balances() throws SQLException {
    return rows(other, "SELECT n FROM a ORDER BY id");
  }

  @ParameterizedTest
  @CsvSource({"simple", "extended"})
  void aNameCoversAllTheWritesThatAreSentTogether(String mode) throws SQLException {
    for (int node = 0; node < 2; node++) {
      try (Connection client = CLUSTER.connect(node, "&preferQueryMode=" + mode)) {
        run(client, "SET write_id = '%s:1'".formatted(mode));
        run(client, DEBIT + ";" + CREDIT);
        run(
            client,
            "SET write_id = '%s:2'; %s; SET write_id = '%s:3'; %s"
                .formatted(mode, DEBIT, mode, CREDIT));
      }
    }
    assertThat(balances()).containsExactly("90", "10");
  }

  @Test
  void noWriteRunsWithoutTheNameOfItsRequest() throws SQLException {
    assertThat(stateOf(db, "SET write_id = 'v:1';" + DEBIT + ";" + CREDIT + " RETURNING _version"))
        .isEqualTo("0A000");
    assertThat(balances()).containsExactly("100", "0");
    String request =
        "SET write_id = 'v:2';" + DEBIT + "; SHOW last_version; INSERT INTO a VALUES (3, 1)";
    var error = SqlCluster.error(() -> run(db, request));
    assertThat(error.getSQLState()).isEqualTo("40003");
    assertThat(error.getMessage()).contains("failed with 0A000");
    assertThat(balances()).containsExactly("95", "0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE kept AS TABLE a",
        "BEGIN; SELECT 1; COMMIT",
        DEBIT + "; COMMIT; BEGIN"
      })
  void noWriteFollowsTheEndOfItsTextsName(String before) throws SQLException {
    for (Connection client : List.of(db, other)) {
      String request =
          "SET write_id = 'text:%d'; %s; %s".formatted(before.length(), before, CREDIT);
      var error = SqlCluster.error(() -> run(client, request));

      assertThat(error.getSQLState()).isEqualTo(before.startsWith(DEBIT) ? "40003" : "0A000");
      assertThat(error.getMessage()).contains("write_id", "is not supported");
      assertThat(error.getSQLState() + error.getMessage()).contains("0A000");
      run(client, "ROLLBACK");
    }
    assertThat(balances()).endsWith("0");
  }

  @Test
  void aNameOutlastsAnErrorThatIsRolledBackAndEndsWithItsBlock() throws SQLException {
    for (Connection client : List.of(db, other)) {
      assertThat(stateOf(client, "BEGIN; SET write_id = 'till:7'; SAVEPOINT s; SELECT 1 / 0"))
          .isEqualTo("22012");
      run(client, "ROLLBACK TO s;" + DEBIT + "; COMMIT");
    }
    assertThat(balances()).containsExactly("95", "0");
    run(db, "BEGIN; SET write_id = 'till:8'; SELECT 1; COMMIT");
    assertThat(rows(db, "SHOW write_id")).containsExactly("");
  }

  @Test
  void aNameOutlastsTheErrorAfterWhichADriverPreparesAgain() throws SQLException {
    try (Connection client = CLUSTER.connect(2, "&prepareThreshold=1");
        PreparedStatement debit = client.prepareStatement(DEBIT + " RETURNING *")) {
      run(client, "SET write_id = 'card:1'");
      debit.execute();
      run(other, "ALTER TABLE a ADD COLUMN note TEXT");
      run(client, "SET write_id = 'card:2'");
      debit.execute();
      run(client, "SET write_id = 'card:2'");
      debit.execute();
    }
    assertThat(balances()).containsExactly("90", "0");
  }

  @Test
  void aNameOutlastsTheCommitOfAStagedTable() throws SQLException {
    for (Connection client : List.of(db, other)) {
      run(
          client,
          "DROP TABLE IF EXISTS s; CREATE TABLE s AS SELECT 1; SET write_id = 'load:1';" + DEBIT);
    }
    assertThat(balances()).containsExactly("95", "0");
  }

  @Test
  void aNamedDefinitionIsMadeOnce() throws SQLException {
    run(db, "SET write_id = 'job:1'; DROP TABLE a");
    run(db, "RESET write_id; CREATE TABLE a AS SELECT 1 AS id, 7 AS n");
    run(other, "SET write_id = 'job:1'; DROP TABLE a");
    assertThat(balances()).containsExactly("7");
    assertThat(stateOf(db, "BEGIN; SET write_id = 'job:2'; DROP TABLE a; CREATE TABLE a (id INT)"))
        .isEqualTo("0A000");
    assertThat(stateOf(db, "ROLLBACK; SET write_id = 'job:3'; CREATE TABLE a AS SELECT 1"))
        .isEqualTo("42P07");
    run(db, "DROP TABLE a");
    for (Connection client : List.of(db, other)) {
      run(client, "SET write_id = 'job:3'; CREATE TABLE a AS SELECT 1");
    }
    assertThat(stateOf(db, "SET write_id = 'job:3'; DELETE FROM a")).isEqualTo("22023");
  }

  @Test
  void aRequestThatTimesOutHasSavedNothing() throws SQLException {
    int succeeded = 0;
    for (int millis = 1; millis <= 12; millis++) {
      run(db, "SET statement_timeout = 0");
      try {
        run(
            db,
            "DELETE FROM a WHERE id = 9; SET statement_timeout = %d; %s".formatted(millis, CREDIT));
        succeeded++;
      } catch (SQLException canceled) {
        assertThat(canceled.getSQLState()).isEqualTo("57014");
      }
    }
    assertThat(balances()).containsExactly("100", "" + 5 * succeeded);
  }

  @Test
  void aPortalWhoseColumnsHaveChangedSavesNothing() throws Exception {
    try (WireClient client = WireClient.started(CLUSTER.port(0))) {
      client.send(
          message('P', "s", DEBIT + " RETURNING *", (short) 0),
          message('B', "p", "s", (short) 0, (short) 0, (short) 0),
          message('H'));
      assertThat(client.answer() + client.answer()).isEqualTo("12");
      run(other, "ALTER TABLE a ADD COLUMN note TEXT");
      assertThat(client.send(message('E', "p", 0), message('S')).answers())
          .isEqualTo("E:0A000 Z:I");
    }
    assertThat(balances()).containsExactly("100", "0");
  }

  @Test
  void aWriteInAPipelineSeesWhatWasSavedBeforeItWasSent() throws Exception {
    try (WireClient client = WireClient.started(CLUSTER.port(0))) {
      for (int id = 10; id < 30; id++) {
        assertThat(flushed(client, CREDIT)).isEqualTo("C:UPDATE 1");
        run(other, "INSERT INTO a VALUES (%d, 0)".formatted(id));
        assertThat(flushed(client, "UPDATE a SET n = 1 WHERE id = " + id)).isEqualTo("C:UPDATE 1");
        assertThat(client.send(message('S')).answers()).isEqualTo("Z:I");
      }
    }
  }

  @Test
  void aLoneWriteWithAFlushBeforeItsSyncIsNoTransaction() throws Exception {
    ByteArrayOutputStream request = new ByteArrayOutputStream();
    request.write(message('P', "", CREDIT, (short) 0));
    request.write(message('B', "", "", (short) 0, (short) 0, (short) 0));
    request.write(message('E', "", 0));
    request.write(message('H'));
    request.write(message('S'));
    try (WireClient one = WireClient.started(CLUSTER.port(0));
        WireClient two = WireClient.started(CLUSTER.port(1))) {
      for (int round = 0; round < 10; round++) {
        one.send(request.toByteArray());
        two.send(request.toByteArray());
        assertThat(List.of(one.answers(), two.answers())).containsOnly("1 2 C:UPDATE 1 Z:I");
      }
    }
    assertThat(balances()).containsExactly("100", "100");
  }

  @Test
  void aNamedWriteIsRepeatedWheneverItsSyncComes() throws Exception {
    try (WireClient client = WireClient.started(CLUSTER.port(0))) {
      for (int round = 0; round < 4; round++) {
        client.send(message('Q', "SET write_id = 'packets:%d'".formatted(round / 2)));
        var _ = client.answers();
        // Prompt and then late, and under the next name late and then prompt.
        if (round == 1 || round == 2) {
          assertThat(flushed(client, CREDIT)).isEqualTo("C:UPDATE 1");
          client.send(message('S'));
          assertThat(client.answers()).isEqualTo("S Z:I");
        } else {
          client.send(
              message('P', "", CREDIT, (short) 0),
              message('B', "", "", (short) 0, (short) 0, (short) 0),
              message('E', "", 0),
              message('S'));
          assertThat(client.answers()).isEqualTo("1 2 C:UPDATE 1 S Z:I");
        }
      }
    }
    assertThat(balances()).containsExactly("100", "10");
    assertThat(stateOf(db, "SET write_id = 'packets:0'; " + CREDIT + "; " + CREDIT))
        .isEqualTo("22023");
    assertThat(stateOf(db, "SET write_id = 'packets:1'; DELETE FROM a")).isEqualTo("22023");
  }

  @Test
  void aRepeatWhoseQueryNowFailsGetsItsFirstAnswer() throws SQLException {
    run(
        db,
        "CREATE TABLE stock (id INT PRIMARY KEY, n INT); CREATE TABLE sums (id INT PRIMARY KEY, n INT NOT NULL)");
    run(db, "INSERT INTO stock VALUES (1, 1)");
    List<String> writes =
        List.of(
            "INSERT INTO sums SELECT 1, sum(n) FROM stock WHERE n > 0 RETURNING n",
            "UPDATE stock SET n = n - 1 WHERE 10 / n > 1 RETURNING n");
    for (Connection each : List.of(db, other)) {
      for (int write = 0; write < writes.size(); write++) {
        run(each, "SET write_id = 'rereads:%d'".formatted(write));
        assertThat(rows(each, writes.get(write))).containsExactly(write == 0 ? "1" : "0");
      }
    }
    assertThat(stateOf(db, "SET write_id = 'rereads:2'; " + writes.getFirst())).isEqualTo("23502");
    assertThat(stateOf(db, "SET write_id = 'rereads:3'; " + writes.getLast())).isEqualTo("22012");
  }

  @Test
  void aLoneWriteWhoseReturningFailsSavesNothing() throws SQLException {
    run(db, "CREATE TABLE jobs (id INT PRIMARY KEY, body TEXT); CREATE TABLE notes (body TEXT)");
    run(db, "CREATE TABLE drafts (id INT PRIMARY KEY, rev INT, body TEXT) WITH (revision = 'rev')");
    run(
        db,
        "INSERT INTO jobs VALUES (1, '1'), (2, 'x'); INSERT INTO notes VALUES ('1'), ('x'); INSERT INTO drafts VALUES (1, 1, 'x')");
    for (String write :
        List.of(
            "DELETE FROM jobs",
            "DELETE FROM notes",
            "DELETE FROM drafts WHERE id = 1 AND rev <= 5",
            "UPDATE notes SET body = body || '0'",
            "UPDATE jobs SET body = 'y' WHERE id = 1",
            "INSERT INTO jobs VALUES (3, '3'), (4, 'z')",
            "INSERT INTO jobs VALUES (1, '5') ON CONFLICT (id) DO UPDATE SET body = 'w'")) {
      assertThat(stateOf(db, write + " RETURNING body::int")).as(write).isEqualTo("22P02");
    }
    assertThat(
            rows(
                db,
                "SELECT body FROM jobs UNION ALL SELECT body FROM notes UNION ALL SELECT body FROM drafts"))
        .containsExactlyInAnyOrder("1", "x", "1", "x", "x");
    assertThat(rows(db, "DELETE FROM jobs WHERE id IN (1, 2) AND body < 'a' RETURNING body::int"))
        .containsExactly("1");
    assertThat(rows(db, "UPDATE jobs SET body = '7' RETURNING body::int + id"))
        .containsExactly("9");
  }

  @Test
  void returningDoesNotFailOnAProposedRowThatMeetsAStoredOne() throws SQLException {
    for (String rows : List.of("VALUES (1, 0)", "SELECT 1, n FROM a WHERE id = 2")) {
      String insert = "INSERT INTO a " + rows + " ON CONFLICT (id) DO ";
      assertThat(rows(db, insert + "UPDATE SET n = 5 RETURNING 100 / n")).containsExactly("20");
      assertThat(rows(db, insert + "NOTHING RETURNING 100 / n")).isEmpty();
    }
    assertThat(balances()).containsExactly("5", "0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "SET write_id = 'losers:%d';"})
  void returningDoesNotFailOnARowThatLosesByItsRevision(String naming) throws SQLException {
    run(db, "DROP TABLE IF EXISTS r");
    run(db, "CREATE TABLE r (id INT PRIMARY KEY, rev INT, d INT) WITH (revision = 'rev')");
    run(db, "INSERT INTO r VALUES (1, 5, 1)");
    List<String> writes =
        List.of(
            "UPDATE r SET rev = %d, d = 0 WHERE id = 1",
            "INSERT INTO r SELECT id, %d, 0 FROM a WHERE id = 1",
            "INSERT INTO r VALUES (1, 9, 1) ON CONFLICT (id) DO UPDATE SET rev = %d, d = 0");
    int sequence = 0;
    for (String write : writes) {
      run(db, naming.formatted(sequence++));
      assertThat(rows(db, write.formatted(4) + " RETURNING 1 / d")).isEmpty();
      run(db, naming.formatted(sequence++));
      assertThat(stateOf(db, write.formatted(6) + " RETURNING 1 / d")).isEqualTo("22012");
    }
    assertThat(rows(db, "TABLE r")).containsExactly("1|5|1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "SET write_id = 'costly:1';"})
  void aReturningThatIsTooMuchForTheShardsIsComputedHere(String naming) throws SQLException {
    run(db, "INSERT INTO a SELECT i, 0 FROM generate_series(3, 60) i");
    run(db, naming);
    assertThat(
            rows(
                db,
                "UPDATE a SET n = 1 RETURNING length(regexp_replace(repeat('ab', 100000 * n), 'a|b', '', 'g'))"))
        .hasSize(60)
        .containsOnly("0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "SET write_id = 'long:1';"})
  void returningMayMakeLongerTextsThanAnUpdate(String naming) throws SQLException {
    run(db, "INSERT INTO a SELECT i, 0 FROM generate_series(3, 4000) i");
    run(db, naming);
    assertThat(rows(db, "UPDATE a SET n = 1 RETURNING length(lpad(id::text, 4300))"))
        .hasSize(4000)
        .containsOnly("4300");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void busyUpsertsWithAComputedReturningAllSucceed(int proposed) throws Exception {
    String upsert =
        "INSERT INTO a VALUES (2, (SELECT %d FROM a WHERE id = 1)) ON CONFLICT (id) DO UPDATE SET n = a.n + 1 RETURNING 100 / n"
            .formatted(proposed);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<Integer>> clients = new ArrayList<>();
      for (Connection client : List.of(db, other)) {
        clients.add(() -> {
          for (int round = 0; round < 8; round++) {
            rows(client, upsert);
          }
          return 0;
        });
      }
      for (Future<Integer> client : threads.invokeAll(clients)) {
        client.get();
      }
    }
    assertThat(balances()).containsExactly("100", "16");
  }

  /** An earlier release ran every such write alone. Here a setting makes only the first one so. */
  @Test
  void theRepeatOfALoneUpsertIsNotJudgedByItsProposedRow() throws SQLException {
    for (String application : List.of("first", "")) {
      run(db, "SET application_name = '%s'; SET write_id = 'proposed:1'".formatted(application));
      assertThat(
              rows(
                  db,
                  "INSERT INTO a VALUES (1, length(current_setting('application_name'))) ON CONFLICT (id) DO UPDATE SET n = a.n / 2 RETURNING 100 / n"))
          .containsExactly("2");
    }
  }

  @Test
  void aWriteThatItsReturningHasMadeATransactionTellsItsVersionToEachRepeat() throws SQLException {
    List<List<String>> answers = new ArrayList<>();
    for (Connection each : List.of(db, other)) {
      run(each, "SET write_id = 'told:1'");
      answers.add(
          rows(
              each,
              "INSERT INTO a SELECT 1, n FROM a WHERE id = 2 ON CONFLICT (id) DO UPDATE SET n = 4 RETURNING 8 / n, _version"));
      if (answers.size() == 1) {
        assertThat(answers.getFirst())
            .containsExactly("2|" + rows(db, "SHOW last_version").getFirst());
      }
      run(other, CREDIT);
    }
    assertThat(answers.getLast()).isEqualTo(answers.getFirst());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(n INT PRIMARY KEY)",
        "(n INT)",
        "(id UUID PRIMARY KEY DEFAULT gen_random_uuid(), n INT)"
      })
  void aRepeatWhoseQueryGivesOtherRowsReturnsTheFirstInTheirOrder(String columns)
      throws SQLException {
    run(db, "DROP TABLE IF EXISTS moved");
    run(db, "CREATE TABLE moved " + columns);
    run(db, "INSERT INTO a SELECT i, 7 FROM generate_series(3, 40) i");
    for (String change : List.of("DELETE FROM a WHERE id > 9", "UPDATE a SET n = 0", "SELECT 1")) {
      run(db, "SET write_id = 'moved:%d'".formatted(columns.length()));
      assertThat(
              rows(
                  db,
                  "INSERT INTO moved (n) SELECT id * 7 / n FROM a WHERE id > 2 ORDER BY id DESC RETURNING n"))
          .isEqualTo(IntStream.range(0, 38).mapToObj(row -> "" + (40 - row)).toList());
      run(db, change);
    }
  }

  @Test
  void aRepeatThatFindsOtherKeysReturnsItsRowsInTheSameOrder() throws SQLException {
    run(db, "INSERT INTO a SELECT i, 7 FROM generate_series(3, 40) i");
    List<List<String>> answers = new ArrayList<>();
    for (Connection each : List.of(db, other)) {
      run(each, "SET write_id = 'orders:1'");
      answers.add(rows(each, "DELETE FROM a WHERE n = 7 RETURNING id"));
      run(db, "INSERT INTO a VALUES (30, 7), (20, 7) ON CONFLICT DO NOTHING");
    }
    assertThat(answers.getLast()).hasSize(38).isEqualTo(answers.getFirst());
  }

  @Test
  void anInsertReturnsItsRowsInOrderWithKeysThatItsNameDoesNotTell() throws SQLException {
    List<String> numbers = IntStream.range(0, 50).mapToObj(Integer::toString).toList();
    run(db, "CREATE TABLE unkeyed (n INT)");
    String values = " (n) VALUES (" + String.join("), (", numbers) + ") RETURNING n";
    assertThat(rows(db, "INSERT INTO unkeyed" + values)).isEqualTo(numbers);
    run(db, "CREATE TABLE keyed (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), n INT)");
    for (Connection each : List.of(db, other)) {
      run(each, "SET write_id = 'keys:1'");
      assertThat(rows(each, "INSERT INTO keyed" + values)).isEqualTo(numbers);
    }
    // A hash of the name has version 3.
    assertThat(rows(db, "SELECT id FROM keyed"))
        .hasSize(50)
        .allMatch(id -> UUID.fromString(id).version() == 4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "SET write_id = 'listed:1';", "BEGIN;"})
  void rowsOfValuesAndSeriesAreInsertedInTheirOrder(String start) throws SQLException {
    run(db, start + "DROP VIEW IF EXISTS none");
    assertThat(
            rows(
                db,
                """
                INSERT INTO a SELECT 10 + i % 2, i FROM generate_series(9, 1, -1) i
                UNION ALL SELECT * FROM (VALUES (5, 2), (5, 1)) v
                ON CONFLICT DO NOTHING RETURNING id, n
                """))
        .containsExactly("11|9", "10|8", "5|2");
    assertThat(rows(db, "SELECT * FROM generate_series(5, 1, -1) LIMIT 2"))
        .containsExactly("5", "4");
    assertThat(rows(db, "SELECT * FROM (SELECT generate_series(5, 1, -1) ORDER BY 1) s LIMIT 2"))
        .containsExactly("1", "2");
  }

  @Test
  void theDefaultOfReadOnlyIsForTheNextTransaction() throws SQLException {
    run(db, "BEGIN; SET default_transaction_read_only = on;" + DEBIT + "; COMMIT");
    assertThat(stateOf(db, "BEGIN; SET default_transaction_read_only = off;" + DEBIT))
        .isEqualTo("25006");
    assertThat(balances()).containsExactly("95", "0");
  }

  /** The outcomes are those of PostgreSQL 15. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN READ ONLY; SET transaction_read_only TO DEFAULT",
        "BEGIN READ ONLY; SHOW TimeZone; RESET transaction_read_only",
        "BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; RELEASE s",
        "BEGIN; SELECT 1; SET TRANSACTION READ WRITE",
        "BEGIN READ ONLY; SELECT 1; COMMIT; BEGIN READ ONLY; SET TRANSACTION READ WRITE"
      })
  void aTransactionMayWriteAfter(String start) throws SQLException {
    run(db, start + ";" + DEBIT + "; COMMIT");
    assertThat(balances()).containsExactly("95", "0");
  }

  @ParameterizedTest
  @CsvSource({
    "BEGIN READ ONLY; TABLE a; SET TRANSACTION READ WRITE, 25001",
    "BEGIN READ ONLY; SELECT 1; SET transaction_read_only = off, 25001",
    "BEGIN READ ONLY; SAVEPOINT s; SET TRANSACTION READ WRITE, 25001",
    "SET transaction_read_only = maybe, 22023",
    "RESET server_version, 55P02"
  })
  void aSettingIsRefusedAsInPostgres(String text, String state) {
    assertThat(stateOf(db, text)).isEqualTo(state);
  }

  @Test
  void aWriteFromAQueryOfNoTableSeesWhatWasSavedBeforeIt() throws SQLException {
    for (int round = 0; round < 20; round++) {
      run(other, "DELETE FROM a WHERE id = 2");
      run(db, "BEGIN");
      assertThat(run(db, "INSERT INTO a SELECT * FROM (VALUES (2, 1)) v ON CONFLICT DO NOTHING"))
          .isEqualTo(1);
      run(db, "COMMIT");
    }
  }

  private static String flushed(WireClient client, String sql) throws IOException {
    client.send(
        message('P', "", sql, (short) 0),
        message('B', "", "", (short) 0, (short) 0, (short) 0),
        message('E', "", 0),
        message('H'));
    assertThat(client.answer() + client.answer()).isEqualTo("12");
    return client.answer();
  }
}
