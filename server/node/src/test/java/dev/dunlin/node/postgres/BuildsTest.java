package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.error;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.control.BuildSettings;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.util.ServerErrorMessage;

/** Builds and runaways, as clients see them. */
@Timeout(120)
class BuildsTest {
  /** So many steps that a build over {@code sales} never ends by itself within a test. */
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster(BuildSettings.slow(100_000));

  @RegisterExtension static final SqlCluster QUICK = new SqlCluster();

  private static final String CREATE = "CREATE MATERIALIZED VIEW n AS SELECT count(*) FROM sales";
  private static final String STATE = "SELECT state FROM dunlin.queries WHERE name = 'n'";

  @Test
  void aBuildShowsItsProgressAndIsCanceledInThreeWays() throws Exception {
    try (Connection author = CLUSTER.connect(0);
        Connection other = CLUSTER.connect(1);
        Statement create = author.createStatement()) {
      run(author, "CREATE TABLE sales (id INT PRIMARY KEY)");
      // A table is known to be large a few epochs after its definition.
      for (int id = 0; id < 20; id++) {
        run(author, "INSERT INTO sales VALUES (" + id + ")");
        rows(author, "SELECT * FROM sales");
      }

      CompletableFuture<ServerErrorMessage> first = startBuild(create, other);
      assertThat(stateOf(other, "SELECT * FROM n")).isEqualTo("42P01");
      run(other, "INSERT INTO sales VALUES (20)");
      while (create.getWarnings() == null) {
        Thread.sleep(20);
      }
      assertThat(create.getWarnings().getMessage()).matches("building \"n\": \\d+% done");
      create.cancel();
      assertThat(first.get().getMessage()).isEqualTo("canceling statement due to user request");
      assertThat(rows(author, STATE)).isEmpty();

      CompletableFuture<ServerErrorMessage> second = startBuild(create, other);
      // A transaction cannot take the name of a build, and its COMMIT must say so.
      assertThat(stateOf(other, "BEGIN; CREATE TABLE n AS SELECT 1; COMMIT")).isEqualTo("42P07");
      run(other, "DROP MATERIALIZED VIEW n");
      assertThat(second.get().getSQLState()).isEqualTo("57014");

      run(author, "SET statement_timeout = 300");
      assertThat(error(() -> run(author, CREATE)).getMessage()).contains("statement timeout");
      run(author, "RESET statement_timeout");
      assertThat(rows(author, STATE)).isEmpty();
    }
  }

  @Test
  void aViewOverAKeylessTableOfManyRowsIsBuiltInSteps() throws Exception {
    try (Connection author = QUICK.connect(0)) {
      run(author, "CREATE TABLE visits (page INT)");
      copy(author, "visits", 200_000, id -> "" + id % 4);
      run(author, "UPDATE visits SET page = 9 WHERE page = 3");
      run(author, "CREATE MATERIALIZED VIEW pages AS SELECT page, count(*) FROM visits GROUP BY 1");
      assertThat(rows(author, "SELECT * FROM pages ORDER BY 1"))
          .containsExactly("0|50000", "1|50000", "2|50000", "9|50000");
    }
  }

  @Test
  void aJoinThatExplodesIsSuspendedUntilItIsReplaced() throws Exception {
    String states = "SELECT name, state FROM dunlin.queries WHERE name <> 'pages' ORDER BY 1";
    String pairs = "MATERIALIZED VIEW pairs AS SELECT a.id AS x, b.id AS y FROM a JOIN b ON ";
    try (Connection author = QUICK.connect(0);
        Connection reader = QUICK.connect(1);
        Connection subscriber = QUICK.connect(2)) {
      run(author, "CREATE TABLE a (id INT PRIMARY KEY, k INT)");
      run(author, "CREATE TABLE b (id INT PRIMARY KEY, k INT)");
      run(author, "CREATE MATERIALIZED VIEW calm AS SELECT count(*) FROM b");
      run(author, "CREATE " + pairs + "a.k = b.k");
      run(author, "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM pairs");
      run(author, "INSERT INTO a VALUES (-1, -1); INSERT INTO b VALUES (-2, -1)");
      copy(author, "a", 20_000, id -> id + ",7");
      CopyOut changes =
          subscriber
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut("COPY (SUBSCRIBE total) TO STDOUT");
      List<String> seen = new ArrayList<>(List.of(new String(changes.readFromCopy(), UTF_8)));
      copy(author, "b", 5_000, id -> id + ",7");

      ServerErrorMessage end =
          error(() -> {
            while (true) {
              seen.add(new String(changes.readFromCopy(), UTF_8));
            }
          });
      assertThat(end.getSQLState()).isEqualTo("55000");
      assertThat(seen)
          .filteredOn(line -> !line.contains("progress"))
          .singleElement()
          .asString()
          .endsWith("insert\t1\n");
      assertThat(rows(reader, "SELECT * FROM calm")).containsExactly("5001");
      while (!rows(reader, states).contains("total|suspended")) {
        Thread.sleep(20);
      }
      assertThat(rows(reader, states))
          .containsExactly("calm|live", "pairs|suspended", "total|suspended");
      assertThat(error(() -> rows(reader, "SELECT * FROM pairs")).getMessage())
          .matches("materialized view \"pairs\" is suspended at version \\d+: .* rows at once");
      assertThat(stateOf(reader, "SUBSCRIBE pairs")).isEqualTo("55000");
      assertThat(stateOf(reader, "CREATE MATERIALIZED VIEW more AS SELECT x FROM pairs"))
          .isEqualTo("55000");
      run(reader, "SET read_mode = 'latest'");
      assertThat(stateOf(reader, "SELECT * FROM pairs")).isEqualTo("55000");
      assertThat(rows(reader, "SELECT *, _version FROM pairs"))
          .singleElement()
          .asString()
          .matches("-1\\|-2\\|\\d+");
      assertThat(stateOf(reader, "SELECT * FROM pairs, calm")).isEqualTo("55000");

      run(author, "CREATE OR REPLACE " + pairs + "a.id = b.id");
      assertThat(rows(author, "SELECT * FROM total")).containsExactly("5000");
      assertThat(stateOf(author, "CREATE OR REPLACE " + pairs + "a.k = b.k")).isEqualTo("54000");
      assertThat(rows(author, states)).containsExactly("calm|live", "pairs|live", "total|live");

      // The same join is small once this filter comes first.
      run(author, "CREATE OR REPLACE " + pairs + "a.k = b.k WHERE b.id = 3");
      assertThat(rows(author, "SELECT * FROM total")).containsExactly("20000");
    }
  }

  private static CompletableFuture<ServerErrorMessage> startBuild(
      Statement create, Connection other) throws Exception {
    while (!rows(other, STATE).isEmpty()) {
      Thread.sleep(20);
    }
    CompletableFuture<ServerErrorMessage> failure =
        CompletableFuture.supplyAsync(
            () -> error(() -> create.execute(CREATE)), Thread::startVirtualThread);
    while (!rows(other, STATE).contains("building")) {
      assertThat(failure).isNotDone();
      Thread.sleep(20);
    }
    return failure;
  }

  private static void copy(Connection connection, String table, int count, IntFunction<String> line)
      throws SQLException, IOException {
    String text = IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n"));
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY " + table + " FROM STDIN (FORMAT csv)", new StringReader(text));
  }
}
