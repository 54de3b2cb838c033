package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ForwardingDatabase;
import dev.dunlin.serve.ClientServer;
import java.io.IOException;
import java.io.StringReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** The repeat of a saved write cannot run. It must not be told that nothing is saved. */
@Timeout(120)
class FailedRepeatsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final String SAVED = "saved";
  private static final String RECREATE = "DROP TABLE t; CREATE TABLE t (id INT, x INT)";
  private static final String RENAME = "ALTER TABLE t RENAME TO former";

  private final String key = UUID.randomUUID() + ":1";
  private final String name = "SET write_id = '%s';".formatted(key);
  private Connection admin;
  private Connection feed;

  @BeforeEach
  void createTables() throws SQLException {
    admin = CLUSTER.connect(0, "&user=admin");
    run(admin, "DROP TABLE IF EXISTS t, source, former");
    run(admin, "DROP USER IF EXISTS feed");
    run(
        admin,
        "CREATE TABLE t (id INT PRIMARY KEY, x TEXT); CREATE TABLE source AS SELECT 7 AS id");
    run(admin, "CREATE USER feed; GRANT ALL ON t, source TO feed");
    feed = CLUSTER.connect(1, "&user=feed");
  }

  @AfterEach
  void disconnect() throws SQLException {
    admin.close();
    feed.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (1)",
        "INSERT INTO t TABLE source RETURNING id",
        "DELETE FROM source",
        "INSERT INTO t VALUES (1); DELETE FROM source",
        "BEGIN; TABLE source; INSERT INTO t VALUES (1); COMMIT",
        "BEGIN; EXPLAIN TABLE source; INSERT INTO t VALUES (1); COMMIT"
      })
  void afterARevoke(String statements) throws SQLException {
    run(feed, name + statements);
    run(admin, "REVOKE ALL ON t, source FROM feed");
    assertThat(stateOf(feed, name + statements)).isEqualTo("40003");
    run(feed, "ROLLBACK");
    assertThat(stateOf(feed, name.replace(":1", ":2") + statements)).isEqualTo("42501");
  }

  @Test
  void oneThatMayNoLongerReadItsSourceGetsItsFirstCount() throws SQLException {
    for (int tries = 0; tries < 2; tries++) {
      run(feed, name);
      assertThat(run(feed, "INSERT INTO t TABLE source")).isOne();
      run(admin, "REVOKE ALL ON source FROM feed");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE source SET id = 1 WHERE 8 / (id - 7) = 8                                  | 22012
          DELETE FROM source WHERE 8 / (id - 7) = 8 RETURNING id, now()                    | 22012
          INSERT INTO t SELECT 8 / (id - 7) FROM source                                    | 22012
          INSERT INTO t SELECT 8 / (id - 7) FROM source RETURNING md5(x), now()            | 22012
          INSERT INTO t SELECT nullif(id, 7) FROM source                                   | 23502
          INSERT INTO t SELECT 1, id FROM source                                           | 23514
          INSERT INTO t SELECT (SELECT id FROM source, generate_series(id, 8))             | 21000
          """)
  void oneWhoseSearchHasFailedGetsThatErrorThoughTheRowIsCorrected(String write, String state)
      throws SQLException {
    run(admin, "DROP TABLE t; CREATE TABLE t (id INT PRIMARY KEY, x TEXT CHECK (x <> '7'))");
    run(admin, "GRANT ALL ON t TO feed");
    assertThat(stateOf(feed, name + write)).isEqualTo(state);
    run(admin, "UPDATE source SET id = 8");

    try (Connection other = CLUSTER.connect(2, "&user=feed")) {
      assertThat(stateOf(other, name + write)).isEqualTo(state);
      assertThat(stateOf(other, name + "DELETE FROM t")).isEqualTo("22023");
      run(admin, "UPDATE source SET id = 7");
      assertThat(stateOf(other, name + write)).isEqualTo(state);
    }

    run(admin, "UPDATE source SET id = 8");
    assertThat(rows(admin, "TABLE t")).isEmpty();
    run(feed, name.replace(":1", ":2") + write);
    assertThat(
            rows(admin, "TABLE t").size()
                + rows(admin, "SELECT 1 WHERE 8 NOT IN (TABLE source)").size())
        .isOne();
  }

  @Test
  void inAReadOnlySession() throws SQLException {
    run(feed, name + "INSERT INTO t VALUES (1)");
    run(feed, "SET default_transaction_read_only = on");
    assertThat(stateOf(feed, name + "INSERT INTO t VALUES (1)")).isEqualTo("40003");
  }

  @Test
  void afterATimeOut() throws SQLException {
    String insert = "INSERT INTO t SELECT count(*) FROM source a, source b WHERE a.id + b.id > 0";
    run(feed, name + insert);
    run(admin, "INSERT INTO source SELECT generate_series(1, 3000)");
    run(feed, "SET statement_timeout = 1");
    assertThat(stateOf(feed, name + insert)).isEqualTo("40003");
  }

  @Test
  void onANodeThatRefusesWrites() throws Exception {
    Database full =
        new ForwardingDatabase(CLUSTER.nodes().database(1)) {
          @Override
          public CompletableFuture<Saved> write(Write write, Caller caller) {
            return CompletableFuture.failedFuture(new SqlException(SqlState.DISK_FULL, "full"));
          }
        };
    String insert = "INSERT INTO t VALUES (1)";
    run(admin, name + insert);
    try (Connection repeat = OneSession.connect(new ClientServer(full, full.memory()))) {
      assertThat(stateOf(repeat, name + insert)).isEqualTo("40003");
      assertThat(stateOf(repeat, name.replace(":1", ":2") + insert)).isEqualTo("53100");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DROP TABLE t", RECREATE, RENAME, RENAME + "; CREATE TABLE t (id INT, x TEXT)"})
  void onceItsTableHasGone(String change) throws Exception {
    List<String> inserts = List.of("INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2, 'b')");
    for (String expected : List.of(SAVED, "40003")) {
      for (int i = 0; i < inserts.size(); i++) {
        String request = name.replace(":1", ":1" + i) + inserts.get(i);
        assertThat(outcomeOf(() -> run(admin, request))).isEqualTo(expected);
      }
      run(admin, name.replace(":1", ":20"));
      assertThat(copy(admin, "3\tc\n")).isEqualTo(expected);
      run(admin, name.replace(":1", ":21"));
      assertThat(outcomeOf(this::insertWithParameter)).isEqualTo(expected);
      assertThat(post()).isEqualTo(expected.equals(SAVED) ? 200 : 504);
      if (expected.equals(SAVED)) {
        run(admin, change);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " RETURNING id"})
  void onceItsRowsLackADefault(String returning) throws SQLException {
    run(admin, "ALTER TABLE t ADD state TEXT NOT NULL DEFAULT 'new'");
    String saved = name + "INSERT INTO t (id) VALUES (1)" + returning;
    String refused = name.replace(":1", ":2") + "INSERT INTO t VALUES (2, '', NULL)" + returning;
    run(admin, saved);
    assertThat(stateOf(admin, refused)).isEqualTo("23502");
    run(admin, "ALTER TABLE t ALTER state DROP DEFAULT");
    for (int tries = 0; tries < 2; tries++) {
      run(admin, saved);
      assertThat(stateOf(admin, refused)).isEqualTo("23502");
    }
    run(admin, "ALTER TABLE t ALTER state SET DEFAULT 'other'");
    run(admin, saved);
    assertThat(rows(admin, "SELECT id, state FROM t")).containsExactly("1|new");
  }

  @Test
  void aCopyOnceAColumnIsDropped() throws SQLException {
    run(admin, name);
    assertThat(copy(admin, "1\ta\n")).isEqualTo(SAVED);
    run(admin, name);
    assertThat(copy(admin, "1\ta\tb\n")).isEqualTo("22P04");
    run(admin, "ALTER TABLE t DROP x");
    run(admin, name);
    assertThat(copy(admin, "1\ta\n")).isEqualTo("40003");
  }

  @Test
  void onceItsParameterHasAWiderType() throws SQLException {
    run(admin, "ALTER TABLE t ADD n INT");
    for (String expected : List.of(SAVED, "40003")) {
      run(admin, name);
      try (PreparedStatement insert = admin.prepareStatement("INSERT INTO t VALUES (4, '', ?)")) {
        insert.setObject(1, "5", Types.OTHER);
        assertThat(outcomeOf(insert::execute)).isEqualTo(expected);
      }
      run(admin, "ALTER TABLE t ALTER n TYPE BIGINT");
    }
  }

  @Test
  void oneThatTookTheLastNumbersNeedsNoMore() throws Exception {
    run(admin, "DROP TABLE t");
    run(
        admin,
        "CREATE TABLE t (id INT, x TEXT, n SMALLINT GENERATED ALWAYS AS IDENTITY (START WITH 32766))");
    for (int tries = 0; tries < 2; tries++) {
      run(admin, name.replace(":1", ":2"));
      assertThat(rows(admin, "INSERT INTO t (id) VALUES (1) RETURNING n")).containsExactly("32766");
      assertThat(post()).isEqualTo(200);
    }
    assertThat(stateOf(admin, name.replace(":1", ":3") + "INSERT INTO t (id) VALUES (1)"))
        .isEqualTo("2200H");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN;"})
  void itNeverReturnsAnotherColumn(String begin) throws SQLException {
    run(admin, "INSERT INTO t VALUES (1, 'a')");
    String update = "UPDATE t SET x = x || 'b' WHERE id = 1 RETURNING x";
    for (String change : List.of("ADD fresh TEXT DEFAULT 'z'", "RENAME x TO old")) {
      run(admin, begin + name);
      assertThat(rows(admin, update)).containsExactly("ab");
      run(admin, "COMMIT");
      run(admin, "ALTER TABLE t " + change);
    }
    run(admin, "ALTER TABLE t RENAME fresh TO x");
    run(admin, begin + name);
    assertThat(rows(admin, update)).containsExactly("ab");
    run(admin, "COMMIT");
    assertThat(rows(admin, "TABLE t")).containsExactly("1|ab|z");

    run(admin, "ALTER TABLE t DROP x; ALTER TABLE t ADD x UUID");
    run(admin, begin + name);
    assertThat(rows(admin, update)).containsExactly("ab");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO t (id, x) VALUES (3, 'c'), (4, 'd'), (5, 'e'), (6, 'f') | 4
          INSERT INTO t (id, x) VALUES (1, 'c'), (3, 'd'), (3, 'e'), (4, 'f') ON CONFLICT DO NOTHING | 2
          UPDATE t SET x = 'c' WHERE id IN (1, 2, 3, 4, 5) | 2
          DELETE FROM t WHERE id IN (1, 2) AND x = 'c' | 0
          INSERT INTO source (id) VALUES (1), (1), (2) | 3
          """)
  void itGetsItsFirstCountAndVersionAfterARename(String write, long count) throws SQLException {
    run(admin, "INSERT INTO t VALUES (1, 'a'), (2, 'b')");
    run(feed, name + write);
    List<String> version = rows(feed, "SHOW last_version");
    run(admin, "ALTER TABLE t RENAME x TO y; ALTER TABLE source RENAME id TO n");
    run(feed, "DELETE FROM t");
    run(feed, name);
    assertThat(run(feed, write)).isEqualTo(count);
    assertThat(rows(feed, "SHOW last_version")).isEqualTo(version);
    assertThat(rows(admin, "TABLE t")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN;"})
  void itReturnsTheTimeAndTheSettingsOfItsFirstTry(String begin) throws SQLException {
    String insert =
        """
        INSERT INTO t VALUES (1, '2030-01-01 00:00+00') RETURNING *, now()::text, current_date,
          extract(epoch FROM now()), x::timestamptz::text, current_setting('TimeZone'), pg_backend_pid()\
        """;
    run(feed, "SET TimeZone = 'Pacific/Kiritimati'");
    run(feed, begin + name);
    List<String> first = rows(feed, insert);
    run(feed, "COMMIT");
    try (Connection other = CLUSTER.connect(2, "&user=feed")) {
      run(other, "SET TimeZone = 'Pacific/Pago_Pago'");
      run(other, begin + name);
      assertThat(rows(other, insert)).isEqualTo(first);
      run(other, "COMMIT");

      run(admin, "ALTER TABLE t ADD y TEXT DEFAULT 'z'");
      run(other, begin + name);
      assertThat(rows(other, insert))
          .containsExactly(first.getFirst().replaceFirst(":00\\+00", "$0|z"));
      run(other, "COMMIT");
    }
  }

  @Test
  void eachStatementOfATransactionReturnsItsOwnValues() throws SQLException {
    List<List<String>> tries = new ArrayList<>();
    for (int attempt = 0; attempt < 2; attempt++) {
      List<String> answers = new ArrayList<>();
      run(feed, "BEGIN;" + name);
      // One text several times, and then more texts than have a signature.
      for (int place = 0; place < 40; place++) {
        String insert =
            "INSERT INTO source VALUES (%d) RETURNING id + ?, statement_timestamp()::text"
                .formatted(Math.max(place, 3));
        try (PreparedStatement write = feed.prepareStatement(insert)) {
          write.setInt(1, place);
          try (ResultSet row = write.executeQuery()) {
            assertThat(row.next()).isTrue();
            answers.add(row.getString(1) + " " + row.getString(2));
          }
        }
      }
      run(feed, "COMMIT");
      tries.add(answers);
    }
    assertThat(tries.getLast()).isEqualTo(tries.getFirst());
  }

  @Test
  void aCastThatAWideningMovesTakesNoOtherColumnsValue() throws SQLException {
    run(admin, "CREATE TABLE recast (size SMALLINT, cents INT, note VARCHAR(5))");
    run(admin, "GRANT ALL ON recast TO PUBLIC");
    String insert = "INSERT INTO recast VALUES (7, 900, 'x') RETURNING note, size::int, cents::int";
    run(feed, name);
    assertThat(rows(feed, insert)).containsExactly("x|7|900");
    run(
        admin,
        "ALTER TABLE recast ALTER size TYPE INT, ALTER cents TYPE BIGINT, ALTER note TYPE VARCHAR(9)");
    run(feed, name);
    assertThat(rows(feed, insert)).containsExactly("x|7|900");
  }

  /** Only a lone write is bound again with the values of its first try. */
  @ParameterizedTest
  @CsvSource({
    "'', now(), UTC, true",
    "'', x::timestamptz::text, Europe/Paris, true",
    "BEGIN;, x::timestamptz::text, UTC, true",
    "BEGIN;, x::timestamptz::text, Europe/Paris, false",
    "BEGIN;, current_setting('TimeZone'), Europe/Paris, false",
    "BEGIN;, now(), UTC, false"
  })
  void aReturningThatIsTooLongToLogGivesNoNewValue(
      String begin, String value, String laterZone, boolean isAnswered) throws SQLException {
    String insert =
        "INSERT INTO t VALUES (1, '2030-01-01 00:00Z') RETURNING %s, '%s'"
            .formatted(value, "a".repeat(5000));
    run(feed, "SET TimeZone = 'UTC'");
    run(feed, begin + name);
    List<String> first = rows(feed, insert);
    run(feed, "COMMIT");
    run(feed, "SET TimeZone = '%s'".formatted(laterZone));
    run(feed, begin + name);
    assertThat(SqlCluster.outcome(feed, insert)).isEqualTo(isAnswered ? first : List.of("40003"));
  }

  /** The first try takes the key and saves nothing, so the rows are those of a later one. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          now()::text                      | x = now()::text                      | t
          statement_timestamp()::text      | x = statement_timestamp()::text      | t
          '2030-01-01'::timestamptz::text  | x = '2030-01-01'::timestamptz::text  | t
          current_setting('TimeZone')      | x = current_setting('TimeZone')      | t
          pg_backend_pid()::text           | x = pg_backend_pid()::text           | t
          'a'                              | n * 1000                             | 3000001000
          'a'                              | n * 1000, concat(repeat('a', 5000), x) > '' | 3000001000 t
          """)
  void aRetryReturnsWhatItHasSaved(String stored, String returned, String expected)
      throws SQLException {
    run(admin, "ALTER TABLE t ADD n INT, ADD note TEXT NOT NULL DEFAULT ''");
    run(admin, "INSERT INTO t VALUES (1, '', 3000000)");
    String write =
        "INSERT INTO t VALUES (1, '', 1, NULL) ON CONFLICT (id) DO UPDATE SET x = %s, n = t.n + 1 RETURNING %s"
            .formatted(stored, returned);
    run(feed, "SET TimeZone = 'Asia/Tokyo'");
    assertThat(stateOf(feed, name + write)).isEqualTo("23502");
    run(admin, "ALTER TABLE t ALTER note DROP NOT NULL");
    if (returned.startsWith("n ")) {
      run(admin, "ALTER TABLE t ALTER n TYPE BIGINT");
    }
    for (String zone : List.of("Europe/Paris", "UTC")) {
      try (Connection other = CLUSTER.connect(2, "&user=feed")) {
        run(other, "SET TimeZone = '%s'".formatted(zone));
        run(other, name);
        assertThat(rows(other, write)).containsExactly(expected.replace(' ', '|'));
      }
    }
    assertThat(rows(admin, "SELECT n FROM t")).containsExactly("3000001");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN;"})
  void aSavedWriteKeepsItsAnswerThroughWidenings(String begin) throws SQLException {
    run(admin, "ALTER TABLE t ADD n INT, ADD amount NUMERIC(6, 2)");
    String insert = "INSERT INTO t VALUES (1, '', 1, 1.25) RETURNING n + 1, amount * 2";
    for (String change :
        List.of("n TYPE BIGINT", "amount TYPE NUMERIC(18, 2)", "n DROP NOT NULL")) {
      run(feed, begin + name);
      assertThat(rows(feed, insert)).containsExactly("2|2.50");
      run(feed, "COMMIT");
      run(admin, "ALTER TABLE t ALTER " + change);
    }
  }

  @Test
  void oneFromFormat7ReturnsNoRows() throws Exception {
    Database upgraded =
        new ForwardingDatabase(CLUSTER.nodes().database(1)) {
          // Its request ended with its table's number.
          @Override
          public CompletableFuture<Bytes> register(WriteId id, Bytes description) {
            WireReader in = new WireReader(description.array());
            WireWriter old = new WireWriter().writeBytes(Arrays.copyOf(in.readBytes(), 20));
            old.writeLong(in.readLong()).writeInt(in.readInt()).writeBytes(in.readBytes());
            return super.register(id, new Bytes(old.toBytes()));
          }
        };
    String insert = "INSERT INTO t (id, x) VALUES (1, 'a') RETURNING x";
    try (Connection db = OneSession.connect(new ClientServer(upgraded, upgraded.memory()))) {
      run(db, name);
      assertThat(SqlCluster.error(() -> run(db, insert)).getMessage())
          .startsWith("the write is saved");
      assertThat(rows(db, "SELECT x FROM t")).containsExactly("a");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (1)",
        "INSERT INTO t TABLE source",
        "BEGIN; INSERT INTO t VALUES (1); COMMIT",
        "CREATE TABLE former AS TABLE source"
      })
  void itIsToldItsFirstVersionAfterALaterWrite(String statements) throws SQLException {
    run(admin, name + statements);
    List<String> first = rows(admin, "SHOW last_version");
    for (int id = 8; rows(admin, "SHOW last_version").equals(first); id++) {
      run(admin, "INSERT INTO source VALUES (" + id + ")");
    }
    run(admin, name + statements);
    assertThat(rows(admin, "SHOW last_version")).isEqualTo(first);
  }

  @Test
  void ofDataThatOnlyAnEarlierReleaseTook() throws Exception {
    // Its registration had a fingerprint with no table's number, a hash of rows, and no refusals.
    Bytes description =
        new Bytes(WireWriter.encode(out -> out.writeBytes(new byte[16]).writeLong(1).writeInt(0)));
    CLUSTER.nodes().database(0).register(new WriteId(key.replace(":1", ""), 1), description).join();
    run(admin, name);
    assertThat(copy(admin, "bad\n")).isEqualTo("40003");
  }

  @Test
  void aCopyAfterARevoke() throws SQLException {
    for (String expected : List.of(SAVED, "40003")) {
      run(feed, name);
      assertThat(copy(feed, "1\ta\n")).isEqualTo(expected);
      run(admin, "REVOKE ALL ON t FROM feed");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyIsNotTakenForAnotherThatFailedAtTheFirstTry(boolean isBadFirst) throws SQLException {
    List<String> loads = isBadFirst ? List.of("z\ta\n", "1\ta\n") : List.of("1\ta\n", "z\ta\n");
    for (String ofGood : List.of(SAVED, "40003")) {
      run(admin, "BEGIN;" + name + "DELETE FROM source");
      for (String data : loads) {
        run(admin, "SAVEPOINT s");
        String outcome = copy(admin, data);
        if (data.startsWith("1")) {
          assertThat(outcome).isEqualTo(ofGood);
        }
        run(admin, outcome.equals(SAVED) ? "RELEASE s" : "ROLLBACK TO s");
      }
      run(admin, ofGood.equals(SAVED) ? "COMMIT;" + RECREATE : "ROLLBACK");
    }
    assertThat(rows(admin, "TABLE source")).isEmpty();
  }

  @Test
  void oneThatListedItsKeysAndNowSearchesChangesNothing() throws SQLException {
    run(admin, "ALTER TABLE t ADD n INT DEFAULT 7");
    run(admin, "INSERT INTO t SELECT generate_series(1, 100)");
    String delete = "DELETE FROM t WHERE id = 7";
    run(admin, name + delete);
    run(admin, "ALTER TABLE t RENAME id TO old; ALTER TABLE t RENAME n TO id");
    run(admin, name);
    assertThat(run(admin, delete)).isOne();
    assertThat(rows(admin, "SELECT count(*) FROM t")).containsExactly("99");
  }

  @Test
  void aTransactionOnceItsParameterHasAWiderType() throws SQLException {
    for (String expected : List.of(SAVED, "22023", "40003")) {
      run(admin, "BEGIN;" + name);
      try (PreparedStatement insert = admin.prepareStatement("INSERT INTO source VALUES (?)")) {
        insert.setObject(1, expected.equals("22023") ? "6" : "5", Types.OTHER);
        assertThat(outcomeOf(insert::execute)).isEqualTo(expected);
      }
      run(admin, expected.equals(SAVED) ? "COMMIT" : "ROLLBACK");
      if (expected.equals("22023")) {
        run(admin, "ALTER TABLE source ALTER id TYPE BIGINT");
      }
    }
  }

  @Test
  void anotherTransactionIsStillToldSoAfterAWidening() throws SQLException {
    run(admin, "ALTER TABLE source ALTER id TYPE BIGINT");
    run(admin, "BEGIN;" + name + "INSERT INTO t VALUES (1); COMMIT");
    run(admin, "BEGIN;" + name);
    try (PreparedStatement delete = admin.prepareStatement("DELETE FROM t WHERE id = ?")) {
      delete.setInt(1, 1);
      assertThat(outcomeOf(delete::execute)).isEqualTo("22023");
    }
  }

  /** A table that is made again has no former types, so only the first try's note tells. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE source ALTER id TYPE BIGINT",
        "DROP TABLE source; CREATE TABLE source AS SELECT 7::BIGINT AS id"
      })
  void aLongTransactionOnceATableThatItOnlyReadsHasAWiderType(String widening) throws SQLException {
    for (String expected : List.of(SAVED, "40003")) {
      run(admin, "BEGIN;" + name);
      for (int id = 100; id < 132; id++) {
        run(admin, "INSERT INTO t VALUES (%d) RETURNING id".formatted(id));
      }
      try (PreparedStatement insert =
          admin.prepareStatement("INSERT INTO t SELECT 1 FROM source WHERE id = ?")) {
        insert.setObject(1, "7", Types.OTHER);
        assertThat(outcomeOf(insert::execute)).isEqualTo(expected);
      }
      run(admin, expected.equals(SAVED) ? "COMMIT" : "ROLLBACK");
      run(admin, widening);
    }
  }

  @Test
  void aCopyDuringWhichAColumnIsDropped() throws SQLException {
    run(admin, name);
    assertThat(copy(admin, "1\ta\n")).isEqualTo(SAVED);
    run(admin, name);
    CopyIn copy = admin.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY t FROM STDIN");
    copy.writeToCopy(new byte[] {'1', '\t', 'a', '\n'}, 0, 4);
    try (Connection other = CLUSTER.connect(0, "&user=admin")) {
      run(other, "ALTER TABLE t DROP x");
    }
    assertThat(outcomeOf(copy::endCopy)).isIn(SAVED, "40003");
  }

  @Test
  void itsRowsKeepTheirOrderAfterARename() throws SQLException {
    run(admin, "INSERT INTO t SELECT generate_series(1, 6)");
    String update = "UPDATE t SET x = 'a' WHERE id IN (1, 2, 3, 4, 5, 6) RETURNING id";
    run(admin, name);
    List<String> first = rows(admin, update);
    run(admin, "ALTER TABLE t RENAME x TO y");
    run(admin, name);
    assertThat(rows(admin, update)).isEqualTo(first);
  }

  private interface Sending {
    void run() throws SQLException, IOException;
  }

  private static String outcomeOf(Sending sending) {
    try {
      sending.run();
      return SAVED;
    } catch (SQLException error) {
      return error.getSQLState();
    } catch (IOException error) {
      throw new AssertionError(error);
    }
  }

  private static String copy(Connection db, String data) {
    return outcomeOf(() ->
        db.unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY t FROM STDIN", new StringReader(data)));
  }

  private void insertWithParameter() throws SQLException {
    try (PreparedStatement insert = admin.prepareStatement("INSERT INTO t VALUES (4, ?)")) {
      insert.setObject(1, "d", Types.OTHER);
      insert.execute();
    }
  }

  private int post() throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(
              HttpRequest.newBuilder(
                      URI.create("http://127.0.0.1:" + CLUSTER.port(2) + "/v1/tables/t/rows"))
                  .header("Content-Type", "application/x-ndjson")
                  .header("Idempotency-Key", key)
                  .POST(HttpRequest.BodyPublishers.ofString("{\"id\": 5, \"x\": \"e\"}\n"))
                  .build(),
              HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }
}
