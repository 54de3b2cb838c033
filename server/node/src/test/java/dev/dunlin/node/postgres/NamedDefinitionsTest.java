package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static dev.dunlin.node.postgres.WireClient.message;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ForwardingDatabase;
import dev.dunlin.engine.api.Ticket;
import dev.dunlin.membership.Tenure;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Violations;
import dev.dunlin.serve.ClientServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A definition under a write_id is made once, however far its first try has got. */
@Timeout(120)
class NamedDefinitionsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final String COLUMNS =
      "SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'public'";

  private final String name = "SET write_id = '%s:1';".formatted(UUID.randomUUID());
  private Connection db;

  @BeforeEach
  void createTable() throws SQLException {
    db = CLUSTER.connect(1);
    run(db, "DROP TABLE IF EXISTS a, b CASCADE");
    run(db, "CREATE TABLE a (id INT PRIMARY KEY, at TIMESTAMPTZ NOT NULL DEFAULT now())");
    run(db, "INSERT INTO a VALUES (1), (2)");
  }

  @AfterEach
  void disconnect() throws SQLException {
    db.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatFindsOutHowALostTryHasEnded(boolean wasSent) throws Exception {
    lose("CREATE TABLE b AS TABLE a", wasSent);
    run(db, "INSERT INTO a VALUES (3)");
    for (int node = 0; node < 3; node++) {
      try (Connection client = CLUSTER.connect(node)) {
        run(client, name);
        assertThat(run(client, "CREATE TABLE b AS TABLE a")).isEqualTo(wasSent ? 2 : 3);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE b (id INT)",
        "CREATE MATERIALIZED VIEW v AS TABLE a",
        "CREATE VIEW p AS TABLE a",
        "ALTER TABLE a ADD COLUMN n INT",
        "DROP TABLE a"
      })
  void whatALostTryHasMadeIsNotMadeAgain(String definition) throws Exception {
    lose(definition, true);
    run(db, name + definition);
    run(db, "RESET write_id; DROP TABLE IF EXISTS a, b CASCADE");
    run(db, "CREATE TABLE a (id INT)");
    run(db, name + definition);
    assertThat(rows(db, COLUMNS)).containsExactly("a|id");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aTryThatIsSentAfterItsRepeatDropsNoNewerTable(int node) throws Exception {
    CompletableFuture<Void> isHeld = new CompletableFuture<>();
    CompletableFuture<Void> isReleased = new CompletableFuture<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        Connection slow =
            connect(
                node,
                send -> {
                  isHeld.complete(null);
                  return isReleased.thenCompose(_ -> send.get());
                })) {
      run(slow, name);
      Future<Integer> first = threads.submit(() -> run(slow, "DROP TABLE a"));
      try {
        isHeld.get();
        run(db, name + "DROP TABLE a");
        run(db, "RESET write_id; CREATE TABLE a AS SELECT 7");
      } finally {
        isReleased.complete(null);
      }
      first.get();
    }
    assertThat(rows(db, "TABLE a")).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE b AS TABLE a",
        "DROP TABLE a",
        "ALTER TABLE a ADD COLUMN n INT, SET (event_time = 'at', retention = '1 day')"
      })
  void itWaitsForASyncThatComesLate(String definition) throws Exception {
    List<String> before = rows(db, COLUMNS);
    try (WireClient client = WireClient.started(CLUSTER.port(0))) {
      for (String next : new String[] {"SELECT 1 / 0", "CREATE TABLE c (id INT)"}) {
        client.send(message('Q', name)).answers();
        assertThat(flushed(client, definition)).startsWith("C:");
        assertThat(execute(client, next).send(message('S')).answers()).contains("E:");
        assertThat(rows(db, COLUMNS)).isEqualTo(before);
      }
      for (int round = 0; round < 2; round++) {
        client.send(message('Q', name)).answers();
        assertThat(flushed(client, definition)).startsWith("C:");
        assertThat(client.send(message('S')).answers()).isEqualTo("S Z:I");
        assertThat(rows(db, COLUMNS)).isNotEqualTo(before);
      }
    }
  }

  @Test
  void noWriteSharesItsTransaction() throws SQLException {
    run(db, "CREATE TABLE b (id INT)");
    assertThat(stateOf(db, name + "DROP TABLE a; INSERT INTO b VALUES (1)")).isEqualTo("0A000");
    assertThat(stateOf(db, name + "INSERT INTO b VALUES (1); DROP TABLE a")).isEqualTo("0A000");
    assertThat(rows(db, "SELECT id FROM a UNION ALL TABLE b")).containsExactly("1", "2");
  }

  @Test
  void noReadLacksAColumnThatWaits() throws SQLException {
    String alter = "ALTER TABLE a ADD COLUMN n INT, SET (event_time = 'at', retention = '1 day');";
    run(db, name + alter + "SELECT n FROM a");
    assertThat(rows(db, COLUMNS)).contains("a|n");
  }

  @Test
  void itMayBeAloneInABlock() throws SQLException {
    String create = "BEGIN;" + name + "CREATE MATERIALIZED VIEW v AS TABLE a;";
    run(db, create + "ROLLBACK");
    run(db, create + "COMMIT");
    run(db, "DROP MATERIALIZED VIEW v");
    run(db, create + "COMMIT");
    assertThat(stateOf(db, "TABLE v")).isEqualTo("42P01");
  }

  /** Its session leaves no outcome in the log, as when its node dies. */
  private void lose(String definition, boolean isSent) throws Exception {
    try (Connection lost =
        connect(
            0,
            send ->
                (isSent ? send.get() : CompletableFuture.completedFuture(null))
                    .thenApply(_ -> {
                      throw Violations.unknownOutcome("the node has failed");
                    }))) {
      run(lost, name);
      assertThat(stateOf(lost, definition)).isEqualTo("40003");
    }
  }

  private static Connection connect(
      int node,
      Function<Supplier<CompletableFuture<Database.Defined>>, CompletableFuture<Database.Defined>>
          sending)
      throws Exception {
    Database database =
        new ForwardingDatabase(CLUSTER.nodes().database(node)) {
          @Override
          public CompletableFuture<Defined> define(
              Definition definition, long author, Tenure sentIn, Ticket ticket) {
            return sending.apply(() -> super.define(definition, author, sentIn, ticket));
          }
        };
    return OneSession.connect(new ClientServer(database, database.memory()));
  }

  private static String flushed(WireClient client, String sql) throws IOException {
    execute(client, sql).send(message('H'));
    assertThat(client.answer() + client.answer()).isEqualTo("12");
    return client.answer();
  }

  private static WireClient execute(WireClient client, String sql) throws IOException {
    return client.send(
        message('P', "", sql, (short) 0),
        message('B', "", "", (short) 0, (short) 0, (short) 0),
        message('E', "", 0));
  }

  @Test
  void aRepeatIsToldTheVersionOfTheLostTry() throws Exception {
    String create = "CREATE TABLE b (id INT)";
    lose(create, true);

    try (Connection fresh = CLUSTER.connect(2)) {
      run(fresh, name);
      run(fresh, create);
      assertThat(SqlCluster.number(fresh, "SHOW last_version"))
          .isEqualTo(
              CLUSTER
                  .catalog()
                  .queryVersions(CLUSTER.catalog().find("b").orElseThrow())
                  .live()
                  .firstVersion());
    }
  }
}
