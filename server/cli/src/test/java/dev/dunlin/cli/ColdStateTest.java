package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Node processes hold more state than their heaps could, and lose none of it. */
@Timeout(120)
class ColdStateTest {
  private static final int HEAP_MB = 128;
  private static final int TEXT_LENGTH = 2_000;
  private static final int BATCH_ROWS = 250;
  private static final int ROWS = 100_000;
  private static final List<String> PASSING = List.of("53000", "57P03", "40003");

  @TempDir Path directory;
  private List<NodeProcess> nodes = List.of();

  @AfterEach
  void stop() {
    Run.dunlin("cluster", "stop", "--dir", directory).assertSuccess();
  }

  @Test
  void coldRowsAreRevisedBuiltOnAndRecovered() throws Exception {
    Run.start(
            directory,
            "--nodes=4",
            "--port=0",
            "--cores-per-node=1",
            "--memory-per-node=" + HEAP_MB + "m")
        .assertSuccess();
    nodes = LocalCluster.open(directory).nodes();
    run("CREATE TABLE t (k BIGINT PRIMARY KEY, g INT, v TEXT)");
    run("CREATE TABLE names (g INT PRIMARY KEY, name TEXT)");
    run("CREATE MATERIALIZED VIEW named AS SELECT k, name, v FROM t JOIN names USING (g)");
    run(insert("names", 0, 1_000, "(%d, 'old')"));
    for (int first = 0; first < ROWS; first += BATCH_ROWS) {
      run(insert("t", first, BATCH_ROWS, "(%d, %1$d %% 1000, lpad('%1$d', " + TEXT_LENGTH + "))"));
    }
    assertThat(segments(nodes.getLast()).stream().mapToLong(file -> file.toFile().length()).sum())
        .as("what one node has on disk")
        .isGreaterThan((long) HEAP_MB << 19);

    run("UPDATE t SET v = 'revised' WHERE k = 7");
    run("DELETE FROM t WHERE k = 1007");
    run("UPDATE names SET name = 'new' WHERE g = 7");
    run(
        "CREATE MATERIALIZED VIEW sizes AS SELECT name, sum(length(v)) AS size FROM named GROUP BY 1");
    checkAnswers();

    NodeProcess damaged = nodes.getLast();
    for (Path file : segments(damaged)) {
      try (FileChannel bytes = FileChannel.open(file, StandardOpenOption.WRITE)) {
        bytes.write(ByteBuffer.allocate((int) bytes.size() / 2), bytes.size() / 4);
      } catch (NoSuchFileException _) {
        // A merge has just replaced it.
      }
    }
    checkAnswers();
    assertThat(Files.readString(damaged.logFile())).contains("damaged");
    assertThat(nodes).allMatch(node -> node.process().isPresent());
  }

  private void checkAnswers() throws Exception {
    assertThat(run("SELECT sum(k) FROM t"))
        .isEqualTo(String.valueOf((long) ROWS * (ROWS - 1) / 2 - 1007));
    assertThat(run("SELECT k FROM t ORDER BY k DESC LIMIT 1 OFFSET 5"))
        .isEqualTo(String.valueOf(ROWS - 6));
    assertThat(run("SELECT trim(v) FROM t WHERE k = 12345")).isEqualTo("12345");
    assertThat(run("SELECT count(*) FROM named WHERE name = 'new'"))
        .isEqualTo(String.valueOf(ROWS / 1000 - 1));
    assertThat(run("SELECT size FROM sizes WHERE name = 'new'"))
        .isEqualTo(String.valueOf((ROWS / 1000 - 2) * TEXT_LENGTH + "revised".length()));
  }

  private static List<Path> segments(NodeProcess node) throws IOException {
    try (Stream<Path> files = Files.list(node.folder().resolve("checkpoints"))) {
      return files.filter(file -> file.toFile().length() > 100_000).toList();
    }
  }

  private static String insert(String table, int first, int count, String row) {
    return IntStream.range(first, first + count)
        .mapToObj(row::formatted)
        .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", ""));
  }

  /** Repeats a statement through overload and failovers, and gives its first cell if it has one. */
  private String run(String statement) throws Exception {
    boolean mayBeSaved = false;
    while (true) {
      try (Connection connection =
              DriverManager.getConnection(
                  "jdbc:postgresql://" + nodes.getFirst().address() + "/dunlin?user=test");
          Statement sql = connection.createStatement()) {
        if (!sql.execute(statement)) {
          return "";
        }
        ResultSet rows = sql.getResultSet();
        assertThat(rows.next()).as(statement).isTrue();
        return rows.getString(1);
      } catch (SQLException error) {
        if (mayBeSaved && error.getSQLState().equals("23505")) {
          return "";
        }
        mayBeSaved |= error.getSQLState().equals("40003");
        if (!PASSING.contains(error.getSQLState())) {
          throw error;
        }
        Thread.sleep(Duration.ofMillis(100));
      }
    }
  }
}
