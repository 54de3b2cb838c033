package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ForwardingDatabase;
import dev.dunlin.serve.ClientServer;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
import org.postgresql.copy.CopyManager;

/** A named statement is repeated after the catalog has changed, so that it no longer binds. */
@Timeout(120)
class UnboundRepeatsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private final String name = "SET write_id = '%s:1'".formatted(UUID.randomUUID());
  private Connection db;

  @BeforeEach
  void createTables() throws SQLException {
    db = CLUSTER.connect(1);
    run(db, "DROP TABLE IF EXISTS kept, staging, made CASCADE");
    run(
        db,
        "CREATE TABLE kept (id INT PRIMARY KEY, n INT); INSERT INTO kept VALUES (0, 0), (1, 0)");
    run(db, "CREATE TABLE staging AS SELECT generate_series(1, 9) AS id");
  }

  @AfterEach
  void disconnect() throws SQLException {
    db.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO kept SELECT id + 10 FROM staging",
        "UPDATE kept SET n = n + 1 WHERE id IN (TABLE staging)",
        "DELETE FROM kept USING staging WHERE kept.id = staging.id",
        "CREATE TABLE made AS TABLE staging",
        "CREATE VIEW v AS TABLE staging"
      })
  void itGetsItsFirstCountAndVersion(String statement) throws SQLException {
    run(db, name);
    long count = run(db, statement);
    List<String> version = rows(db, "SHOW last_version");
    List<String> saved = rows(db, "TABLE kept ORDER BY id");
    dropStaging();
    try (Connection other = CLUSTER.connect(2)) {
      run(other, name);
      assertThat(run(other, statement)).isEqualTo(count);
      assertThat(rows(other, "SHOW last_version")).isEqualTo(version);
    }
    assertThat(rows(db, "TABLE kept ORDER BY id")).isEqualTo(saved);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itGetsItsFirstRows(boolean inBlock) throws SQLException {
    for (int tries = 0; tries < 2; tries++) {
      db.setAutoCommit(!inBlock);
      run(db, name);
      if (inBlock) {
        assertThat(run(db, "UPDATE kept SET n = n + 1")).isEqualTo(2);
      }
      assertThat(
              rows(
                  db,
                  "INSERT INTO kept SELECT id + 10 FROM staging ORDER BY id DESC LIMIT 3 RETURNING id * 2"))
          .containsExactly("38", "36", "34");
      db.setAutoCommit(true);
      dropStaging();
    }
    assertThat(rows(db, "SELECT count(*), max(n) FROM kept"))
        .containsExactly(inBlock ? "5|1" : "5|0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsParametersHaveTheirFirstTypes(boolean inBlock) throws SQLException {
    for (int type : List.of(Types.INTEGER, Types.INTEGER, Types.OTHER)) {
      db.setAutoCommit(!inBlock);
      assertThat(copyFrom(type)).isEqualTo(5);
    }
  }

  @Test
  void aTransactionGetsTheManyRowsThatEachOfItsTablesFirstReturned() throws SQLException {
    run(db, "CREATE TABLE made (id INT PRIMARY KEY, n INT); INSERT INTO made VALUES (7, 7)");
    List<List<String>> answers = new ArrayList<>();
    for (int tries = 0; tries < 2; tries++) {
      db.setAutoCommit(false);
      run(db, name);
      for (String table : List.of("kept", "made", "kept")) {
        answers.add(rows(db, "UPDATE " + table + " SET n = n + 1 RETURNING *"));
        answers.add(
            rows(
                db,
                "INSERT INTO %s SELECT i, i * i FROM generate_series(%d000, %2$d499) i RETURNING *"
                    .formatted(table, answers.size() % 6)));
      }
      db.setAutoCommit(true);
      dropStaging();
    }
    assertThat(answers.subList(6, 12)).isEqualTo(answers.subList(0, 6));
    assertThat(rows(db, "SELECT count(*) FROM kept")).containsExactly("1002");
  }

  @Test
  void itsSourceMayBeBackWithOtherColumns() throws SQLException {
    for (int tries = 0; tries < 2; tries++) {
      run(db, name);
      assertThat(run(db, "INSERT INTO kept SELECT id + 10 FROM staging")).isEqualTo(9);
      dropStaging();
      run(db, "CREATE TABLE staging (other TEXT)");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; INSERT INTO kept SELECT id + 10 FROM staging; DELETE FROM staging; COMMIT",
        "INSERT INTO kept SELECT id + 10 FROM staging; TRUNCATE staging",
        "TABLE staging; INSERT INTO kept VALUES (5); UPDATE kept SET n = 1",
        "BEGIN; TABLE staging; INSERT INTO kept VALUES (5); COMMIT",
        "BEGIN; SAVEPOINT s; INSERT INTO kept VALUES (5); DELETE FROM staging; COMMIT",
        "TABLE staging; INSERT INTO kept VALUES (5)",
        "BEGIN; SELECT 'staging'::regclass; INSERT INTO kept VALUES (5); COMMIT",
        "BEGIN; SELECT 1 / (id - 5) FROM kept; INSERT INTO kept VALUES (5); COMMIT",
        "BEGIN; DECLARE c CURSOR FOR SELECT 1 / (id - 5) FROM kept; INSERT INTO kept VALUES (5); END",
        "BEGIN; SAVEPOINT s; TABLE staging; INSERT INTO kept VALUES (5); COMMIT"
      })
  void aSavedTransactionThatCannotGoOnIsNotToldThatNothingIsSaved(String statements)
      throws SQLException {
    run(db, name + ";" + statements);
    dropStaging();
    try (Connection other = CLUSTER.connect(2)) {
      assertThat(stateOf(other, name + ";" + statements)).isEqualTo("40003");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"INT", "TEXT"})
  void norIsOneWhoseTableWasCreatedAgain(String type) throws SQLException {
    String move = name + "; INSERT INTO kept VALUES (5); DELETE FROM staging WHERE id > 0";
    run(db, move);
    dropStaging();
    run(db, "CREATE TABLE staging AS SELECT 1::%s AS id".formatted(type));
    assertThat(stateOf(db, move)).isEqualTo("40003");
    assertThat(stateOf(db, name + "; INSERT INTO kept VALUES (5); DELETE FROM staging"))
        .isEqualTo("22023");
    assertThat(rows(db, "TABLE staging")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsOneThatRollsBackPastTheDoubtAndCommits(boolean isMadeAgain) throws SQLException {
    String start = "BEGIN;" + name + "; INSERT INTO kept VALUES (5); SAVEPOINT s";
    run(db, start + "; DELETE FROM staging; COMMIT");
    dropStaging();
    if (isMadeAgain) {
      run(db, "CREATE TABLE staging (id INT)");
    }
    run(db, start);
    assertThatThrownBy(() -> run(db, "DELETE FROM staging"))
        .hasFieldOrPropertyWithValue("SQLState", "40003");
    assertThat(stateOf(db, "ROLLBACK TO s; COMMIT")).isEqualTo("40003");
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE FROM nowhere, 40003",
    "INSERT INTO kept TABLE nowhere, 72000",
    "INSERT INTO kept VALUES (5); COMMIT, 72000",
    "UPDATE kept SET n = (SELECT id FROM staging), 72000",
    "UPDATE kept SET n = 1 / n, 72000"
  })
  void norIsOneThatFormat5HasSaved(String statements, String refusal) throws Exception {
    // That left a fingerprint, no hash of rows and no refusals.
    Bytes description =
        new Bytes(WireWriter.encode(out -> out.writeBytes(new byte[16]).writeLong(0).writeInt(0)));
    Database upgraded =
        new ForwardingDatabase(CLUSTER.nodes().database(1)) {
          @Override
          public CompletableFuture<Optional<Receipt>> claim(WriteId id, long token) {
            return id.producer().equals("till")
                ? CompletableFuture.completedFuture(Optional.of(new Receipt(0, description)))
                : super.claim(id, token);
          }
        };
    try (Connection repeat = OneSession.connect(new ClientServer(upgraded, upgraded.memory()))) {
      assertThat(stateOf(repeat, "BEGIN; SET write_id = 'till:1';" + statements))
          .isEqualTo(refusal);
    }
    assertThat(rows(db, "SELECT count(*) FROM kept WHERE n = 5")).containsExactly("0");
  }

  @Test
  void norIsOneWhoseConstantNoLongerFitsItsColumn() throws SQLException {
    String copy = name + "; INSERT INTO kept SELECT 10 FROM staging WHERE id = '5'";
    run(db, copy);
    dropStaging();
    run(db, "CREATE TABLE staging (id UUID)");
    assertThat(stateOf(db, copy)).isEqualTo("40003");
  }

  @Test
  void aStatementThatNeverBoundFailsAgainUnderItsSavepoint() throws SQLException {
    for (int tries = 0; tries < 2; tries++) {
      run(db, "BEGIN;" + name);
      failUnderSavepoint("TABLE nowhere");
      run(db, "UPDATE kept SET n = n + 1");
      failUnderSavepoint("INSERT INTO kept TABLE nowhere");
      failUnderSavepoint("DELETE FROM nowhere");
      failUnderSavepoint("SELECT 'nowhere'::regclass");
      assertThat(run(db, "UPDATE kept SET n = n + 10")).isEqualTo(2);
      run(db, "COMMIT");
    }
    assertThat(rows(db, "SELECT DISTINCT n FROM kept")).containsExactly("11");
  }

  @ParameterizedTest
  @CsvSource({
    "'', '5\t1/6\t2/', false",
    "'', '5\t1/6\t2/', true",
    "'(FORMAT csv, HEADER)', 'title/5,1/6,2/', false",
    "'(FORMAT csv, HEADER MATCH)', 'id,n/5,1/6,2/', false"
  })
  void aCopyGetsItsFirstCountOnceItsTableIsWider(String options, String lines, boolean inBlock)
      throws Exception {
    String data = lines.replace('/', '\n');
    for (int tries = 0; tries < 3; tries++) {
      db.setAutoCommit(!inBlock);
      run(db, name);
      assertThat(copyIn(options, data)).isEqualTo(2);
      db.setAutoCommit(true);
      run(db, "ALTER TABLE kept ADD COLUMN extra%d INT".formatted(tries));
    }
    run(db, name);
    assertThatThrownBy(() -> copyIn(options, data.replace('5', '7')))
        .hasFieldOrPropertyWithValue("SQLState", "22023");
    run(db, name.replace(":1", ":2"));
    assertThatThrownBy(() -> copyIn(options, data.replace('5', '7')))
        .hasFieldOrPropertyWithValue("SQLState", "22P04");
    assertThat(rows(db, "SELECT id FROM kept ORDER BY id")).containsExactly("0", "1", "5", "6");
  }

  @Test
  void aCopyInASavedTransactionFailsAsAtFirstOrLeavesItInDoubt() throws Exception {
    String dump = "COPY (SELECT 1 / (id - 5) FROM kept) TO STDOUT";
    CopyManager copies = db.unwrap(PGConnection.class).getCopyAPI();
    run(db, "BEGIN;" + name);
    copies.copyOut(dump, new StringWriter());
    for (int tries = 0; tries < 2; tries++) {
      run(db, "BEGIN;" + name + "; SAVEPOINT s");
      assertThatThrownBy(() -> copyIn("", "5\n")).hasFieldOrPropertyWithValue("SQLState", "22P04");
      run(db, "ROLLBACK TO s");
      assertThat(copyIn("", "5\t1\n")).isOne();
      run(db, "COMMIT");
    }

    run(db, name);
    assertThatThrownBy(() -> copies.copyOut(dump, new StringWriter()))
        .hasFieldOrPropertyWithValue("SQLState", "40003");
    run(db, "RESET write_id; DROP TABLE kept; CREATE TABLE kept (id INT, n DATE)");
    run(db, "BEGIN;" + name);
    assertThatThrownBy(() -> copyIn("", "5\t1\n")).hasFieldOrPropertyWithValue("SQLState", "40003");
  }

  @Test
  void aFirstTryKeepsItsErrorAndLeavesItsNameFree() throws SQLException {
    for (String wrong :
        List.of("INSERT INTO kept TABLE nowhere", "CREATE TABLE made AS TABLE nowhere")) {
      assertThat(stateOf(db, name + ";" + wrong)).isEqualTo("42P01");
    }
    run(db, name);
    assertThat(run(db, "INSERT INTO kept SELECT id + 10 FROM staging")).isEqualTo(9);
    assertThat(stateOf(db, name + "; INSERT INTO kept TABLE nowhere")).isEqualTo("42P01");
  }

  private void failUnderSavepoint(String statement) throws SQLException {
    run(db, "SAVEPOINT s");
    assertThatThrownBy(() -> run(db, statement)).hasFieldOrPropertyWithValue("SQLState", "42P01");
    run(db, "ROLLBACK TO s");
  }

  private long copyIn(String options, String data) throws SQLException, IOException {
    return db.unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY kept FROM STDIN " + options, new StringReader(data));
  }

  private int copyFrom(int type) throws SQLException {
    run(db, name);
    int count;
    try (PreparedStatement copy =
        db.prepareStatement("INSERT INTO kept SELECT id FROM staging WHERE id >= ?")) {
      copy.setObject(1, "5", type);
      count = copy.executeUpdate();
    }
    db.setAutoCommit(true);
    dropStaging();
    return count;
  }

  private void dropStaging() throws SQLException {
    run(db, "RESET write_id");
    run(db, "DROP TABLE IF EXISTS staging CASCADE");
  }
}
