package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rows that are few and long, on nodes with small heaps. */
class WideRowsTest {
  private static final int ROWS = 200;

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
      assertThatThrownBy(() -> sql.execute(manyTimes))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("54000"));

      sql.execute(
          "CREATE TABLE many (k INT); INSERT INTO many SELECT * FROM generate_series(1, 9000)");
      assertThatThrownBy(() -> sql.execute("SELECT max(repeat('x', 1000000 - k)) FROM many"))
          .hasMessageContaining("long text");
      try (ResultSet total = sql.executeQuery("SELECT sum(length(v)) FROM t")) {
        assertThat(total.next()).isTrue();
        assertThat(total.getLong(1)).isEqualTo(ROWS * 100_003L);
      }
    }
    assertThat(cluster.nodes()).allMatch(node -> node.process().isPresent());
  }
}
