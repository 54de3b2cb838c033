package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.dunlin.core.SqlState;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rows that are few and long, on nodes with small heaps. */
class WideRowsTest {
  private static final int ROWS = 200;
  private static final int TRIES_MAX = 20;

  @TempDir Path directory;

  @AfterEach
  void stop() {
    Run.dunlin("cluster", "stop", "--dir", directory).assertSuccess();
  }

  @Test
  void aLongWriteIsSavedAndAResultThatCannotFitIsRefused() throws Exception {
    LocalCluster cluster = Run.cluster(directory, 3, "--shards-per-node=3");
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:postgresql://" + cluster.nodes().getFirst().address() + "/dunlin?user=test");
        Statement sql = connection.createStatement()) {
      sql.execute("CREATE TABLE t (k INT PRIMARY KEY, v TEXT)");
      sql.execute(
          IntStream.range(0, ROWS)
              .mapToObj(key -> "(%d, repeat('x', 100000) || '%03d')".formatted(key, key))
              .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", "")));

      String manyTimes =
          IntStream.range(0, 20)
              .mapToObj(column -> "v AS v" + column)
              .collect(Collectors.joining(", ", "SELECT ", " FROM t"));
      for (String query : List.of(manyTimes, manyTimes + " ORDER BY k")) {
        assertThat(lastingError(sql, query)).as(query).isEqualTo("54000");
      }

      sql.execute(
          "CREATE TABLE many (k INT); INSERT INTO many SELECT * FROM generate_series(1, 9000)");
      assertThatThrownBy(() -> sql.execute("SELECT max(repeat('x', 1000000 - k)) FROM many"))
          .hasMessageContaining("long text");
      checkLoggedTextsAreLimited(sql);
      checkLongTextsOfReturningAreNotHeld(sql);
      checkPreparedStatementsAreLimited(sql);
      try (ResultSet total = sql.executeQuery("SELECT sum(length(v)) FROM t")) {
        assertThat(total.next()).isTrue();
        assertThat(total.getLong(1)).isEqualTo(ROWS * 100_003L);
      }
    }
    assertThat(cluster.nodes()).allMatch(node -> node.process().isPresent());
  }

  /**
   * The SQLSTATE of a query that must fail, past those that say to try again. A node's memory may
   * run out before the query meets its own limit, as while the last one's shards are still
   * stopping.
   */
  private static String lastingError(Statement sql, String query) {
    String state = SqlState.OUT_OF_MEMORY;
    for (int tries = 0; tries < TRIES_MAX && state.equals(SqlState.OUT_OF_MEMORY); tries++) {
      state = assertThrows(SQLException.class, () -> sql.execute(query)).getSQLState();
    }
    return state;
  }

  /** The texts of all rows together would take more than the heap. */
  private static void checkLongTextsOfReturningAreNotHeld(Statement sql) throws SQLException {
    sql.execute("CREATE TABLE counts (k INT PRIMARY KEY, n INT)");
    sql.execute("INSERT INTO counts SELECT k, 0 FROM generate_series(1, 400) k");
    String update = "UPDATE counts SET n = n + 1 RETURNING ";
    for (String naming : List.of("RESET write_id", "SET write_id = 'long:1'")) {
      sql.execute(naming);
      try (ResultSet lengths = sql.executeQuery(update + "length(lpad(k::text, 1000000))")) {
        long total = 0;
        while (lengths.next()) {
          total += lengths.getInt(1);
        }
        assertThat(total).isEqualTo(400_000_000);
      }
    }
    String manyColumns =
        IntStream.range(0, 300)
            .mapToObj(column -> "lpad(k::text, %d)".formatted(1_000_000 - column))
            .collect(Collectors.joining(", "));
    for (String statement :
        List.of(
            update + "lpad(k::text, 1000000)",
            update + manyColumns,
            "BEGIN; INSERT INTO t VALUES (-1, repeat('x', 1000000)) RETURNING v"
                + ", v".repeat(300))) {
      assertThatThrownBy(() -> sql.execute(statement))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("54000"));
    }
    sql.execute("ROLLBACK");
    try (ResultSet total = sql.executeQuery("SELECT sum(n) FROM counts")) {
      assertThat(total.next()).isTrue();
      assertThat(total.getLong(1)).isEqualTo(800);
    }
  }

  private static void checkPreparedStatementsAreLimited(Statement sql) throws SQLException {
    String text = " AS SELECT '" + "x".repeat(500_000) + "'";
    assertThatThrownBy(
            () -> {
              for (int number = 0; number < 5_000; number++) {
                sql.execute("PREPARE s" + number + text);
              }
            })
        .hasMessageContaining("keeping this session's prepared statements");
    sql.execute("DEALLOCATE s0");
    sql.execute("PREPARE s0" + text);
    sql.execute("DEALLOCATE ALL");
    for (int number = 0; number < 1_000; number++) {
      sql.execute("PREPARE s%d AS SELECT repeat('x', 1000000)".formatted(number));
    }
  }

  /** Each of these would take gigabytes, on every node and again in each replay. */
  private static void checkLoggedTextsAreLimited(Statement sql) throws SQLException {
    sql.execute("CREATE TABLE notes (k INT PRIMARY KEY, n INT, v TEXT)");
    sql.execute("INSERT INTO notes SELECT k, 1000000, 'a' FROM generate_series(1, 9000) k");
    sql.execute("CREATE MATERIALIZED VIEW made AS SELECT k, repeat(v, n) AS v FROM notes");
    sql.execute("CREATE TABLE sizes (k INT PRIMARY KEY, n INT)");
    sql.execute("INSERT INTO sizes VALUES (1, 900), (2, 5000)");
    for (String number : List.of("power(10.0, n)", "('1e' || n)::numeric", "round(k, n)")) {
      sql.execute("CREATE MATERIALIZED VIEW raised AS SELECT k, %s FROM sizes".formatted(number));
      sql.execute("SELECT * FROM raised WHERE k = 1");
      assertThatThrownBy(() -> sql.execute("SELECT * FROM raised WHERE k = 2"), number)
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("54000"));
      sql.execute("DROP MATERIALIZED VIEW raised");
    }
    sql.execute("CREATE TABLE checked (k INT PRIMARY KEY, n INT CHECK (repeat('x', n) <> ''))");
    sql.execute("INSERT INTO checked VALUES (2, 4096)");
    for (String statement :
        List.of(
            "SELECT v FROM made WHERE k = 7",
            "INSERT INTO checked VALUES (1, 1000000)",
            "UPDATE notes SET v = repeat(v, n)",
            "UPDATE notes SET v = repeat('x', 1000000)",
            "UPDATE notes SET v = k || repeat('x', 100000)",
            "CREATE MATERIALIZED VIEW copied AS SELECT coalesce(v, repeat('x', 100000)) FROM notes")) {
      assertThatThrownBy(() -> sql.execute(statement), statement)
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("54000"));
    }
    sql.execute("UPDATE notes SET n = 4098 WHERE k = 7");
    sql.execute("UPDATE notes SET v = repeat(v, n), n = 2 WHERE k = 8");
    sql.execute("UPDATE notes SET v = left(v, 300000) WHERE k = 8");
    try (ResultSet total = sql.executeQuery("SELECT sum(length(v)) FROM made WHERE k IN (7, 8)")) {
      assertThat(total.next()).isTrue();
      assertThat(total.getLong(1)).isEqualTo(4_098 + 600_000);
    }
  }
}
