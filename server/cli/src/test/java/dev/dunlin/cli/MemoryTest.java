package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.Subscriber;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Node processes with small heaps are given more than they can hold, and none may die. */
@Timeout(300)
class MemoryTest {
  private static final String SAVED = "00000";
  private static final String OUT_OF_MEMORY = "53200";
  private static final int BATCH_ROWS = 500;
  private static final int SMALL_BATCH_ROWS = 50;
  private static final int SMALL_VIEWS = 24;
  private static final int TEXT_LENGTH = 2_000;
  private static final int HEAP_MB = 160;

  private static final String SUSPENDED = "55000";
  private static final String LARGE_GROUPS =
      "CREATE MATERIALIZED VIEW m AS SELECT k % 49 AS part, length(max(v)) FROM t GROUP BY 1";
  private static final String LARGE_PARTITIONS =
      "CREATE MATERIALIZED VIEW w AS SELECT max(n) FROM (SELECT row_number() OVER (PARTITION BY k % 49 ORDER BY k, v) AS n FROM t)";

  @TempDir Path directory;
  private List<NodeProcess> nodes = List.of();
  private long rows;

  @AfterEach
  void stop() {
    Run.dunlin("cluster", "stop", "--dir", directory).assertSuccess();
  }

  @Test
  void aViewThatCannotFitIsSuspendedAndAllElseGoesOn() throws Exception {
    start();
    assertThat(run(LARGE_GROUPS)).isEqualTo(SAVED);

    // Tables and groups may be of any size, but a partition in use must fit in memory.
    assertThat(run(LARGE_PARTITIONS)).isEqualTo(SAVED);
    while (!persist("SELECT * FROM w", "").equals(SUSPENDED)) {
      insert(10);
    }
    assertThat(rows * TEXT_LENGTH).as("an eighth of all heaps").isGreaterThan((long) HEAP_MB << 19);
    assertThat(count()).isEqualTo(rows);
    assertThat(persist("SELECT * FROM m", "")).isEqualTo(SAVED);
    crowdOneNode();

    nodes.getLast().kill();
    assertThat(count()).isEqualTo(rows);
    assertThat(nodes.subList(0, 3)).allMatch(node -> node.process().isPresent());
    Run.dunlin("cluster", "stop", "--dir", directory).assertSuccess();
    Run.start(directory).assertSuccess();
    assertThat(count()).isEqualTo(rows);

    insert(10);
    deleteUnderASubscriber();
    insert(10);
    assertThat(run("DROP TABLE t CASCADE")).isEqualTo(SAVED);
    assertThat(run("CREATE TABLE t (k BIGINT PRIMARY KEY, g INT, v TEXT)")).isEqualTo(SAVED);
    insert(1);
    assertThat(nodes).allMatch(node -> node.process().isPresent());
  }

  /** No one of these views has so large a part of the memory that it would be suspended. */
  @Test
  void aFullClusterRefusesGrowthAndGoesOnWithAllElse() throws Exception {
    start();
    for (int view = 0; view < SMALL_VIEWS; view++) {
      String partitions =
          "CREATE MATERIALIZED VIEW w%1$d AS SELECT max(n) FROM (SELECT row_number() OVER (PARTITION BY k %% 49 ORDER BY k + %1$d, v) AS n FROM t)"
              .formatted(view);
      assertThat(run(partitions)).isEqualTo(SAVED);
    }

    fill();
    assertThat(count()).isEqualTo(rows);
    assertThat(run("CREATE MATERIALIZED VIEW d AS SELECT * FROM t")).isEqualTo(OUT_OF_MEMORY);

    nodes.getLast().kill();
    assertThat(count()).isEqualTo(rows);
    assertThat(nodes.subList(0, 3)).allMatch(node -> node.process().isPresent());
    Run.dunlin("cluster", "stop", "--dir", directory).assertSuccess();
    Run.start(directory).assertSuccess();
    assertThat(count()).isEqualTo(rows);

    fill();
    deleteUnderASubscriber();
    for (int view = 0; view < SMALL_VIEWS; view++) {
      assertThat(persist("DROP MATERIALIZED VIEW IF EXISTS w" + view, "")).isEqualTo(SAVED);
    }
    insert(1);
    assertThat(nodes).allMatch(node -> node.process().isPresent());
  }

  private void start() throws Exception {
    Run.start(
            directory,
            "--nodes=4",
            "--port=0",
            "--cores-per-node=1",
            "--shards-per-node=4",
            "--memory-per-node=" + HEAP_MB + "m")
        .assertSuccess();
    nodes = LocalCluster.open(directory).nodes();
    assertThat(run("CREATE TABLE t (k BIGINT PRIMARY KEY, g INT, v TEXT)")).isEqualTo(SAVED);
    assertThat(run("CREATE MATERIALIZED VIEW c AS SELECT g, count(*) AS n FROM t GROUP BY g"))
        .isEqualTo(SAVED);
  }

  private void deleteUnderASubscriber() throws Exception {
    try (DunlinClient client =
            DunlinClient.connect(List.of(nodes.getFirst().address().toString()));
        Subscriber counts = client.subscribe("c")) {
      assertThat(counts.next().rows().size()).isEqualTo(10);
      assertThat(persist("DELETE FROM t WHERE g < 3", OUT_OF_MEMORY)).isEqualTo(SAVED);
      while (counts.next().rows().isEmpty()) {
        // Only progress so far.
      }
    }
    assertThat(count()).isEqualTo(rows / 10 * 7);
  }

  /** In writes so small that all views' copies of one flood nothing. */
  private void fill() throws Exception {
    String state = persist(nextInsert(SMALL_BATCH_ROWS), "");
    for (; state.equals(SAVED); state = persist(nextInsert(SMALL_BATCH_ROWS), "")) {
      rows += SMALL_BATCH_ROWS;
    }
    assertThat(state).isEqualTo(OUT_OF_MEMORY);
  }

  private void crowdOneNode() throws Exception {
    assertThat(run("SELECT * FROM t ORDER BY v")).isEqualTo("54000");
    assertThat(run("INSERT INTO t (k) VALUES (0)" + ",(0)".repeat(200_000))).isEqualTo("54000");

    // A sorted result is held in memory, where any other would wait on the disk.
    String large = "SELECT * FROM t WHERE k < 5000 ORDER BY k";
    List<Callable<String>> readers = new ArrayList<>();
    for (int reader = 0; reader < 30; reader++) {
      readers.add(() -> run(large));
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(threads.invokeAll(readers))
          .extracting(Future::get)
          .containsAnyOf(OUT_OF_MEMORY)
          .isSubsetOf(SAVED, OUT_OF_MEMORY);
    }

    assertThat(persist(large, OUT_OF_MEMORY)).isEqualTo(SAVED);
    try (Connection hoarder = connect();
        Statement sql = hoarder.createStatement()) {
      List<String> outcomes =
          IntStream.range(0, 20)
              .mapToObj(cursor ->
                  run(sql, "DECLARE c%d CURSOR WITH HOLD FOR %s".formatted(cursor, large)))
              .toList();
      assertThat(outcomes).startsWith(SAVED).endsWith(OUT_OF_MEMORY);
      assertThat(run(sql, "CLOSE ALL")).isEqualTo(SAVED);
      assertThat(persist(large, OUT_OF_MEMORY)).isEqualTo(SAVED);
    }

    List<Connection> crowd = new ArrayList<>();
    try {
      while (crowd.size() <= HEAP_MB) {
        crowd.add(connect());
      }
    } catch (SQLException full) {
      assertThat(full.getSQLState()).isEqualTo("53300");
    }
    assertThat(crowd).hasSizeBetween(HEAP_MB - 30, HEAP_MB);
    assertThat(nodes.getFirst().ask()).isPresent();
    for (Connection connection : crowd) {
      connection.close();
    }
  }

  private void insert(int batches) throws Exception {
    for (int batch = 0; batch < batches; batch++) {
      assertThat(persist(nextInsert(BATCH_ROWS), OUT_OF_MEMORY)).isEqualTo(SAVED);
      rows += BATCH_ROWS;
    }
  }

  private String nextInsert(int count) {
    return IntStream.range(0, count)
        .mapToObj(row ->
            "(%d, %d, repeat('x', %d) || '%1$d')".formatted(rows + row, row % 10, TEXT_LENGTH))
        .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", ""));
  }

  /** Repeats a statement through overload and failovers, and through one more SQLSTATE. */
  private String persist(String statement, String passing) throws Exception {
    boolean mayBeSaved = false;
    for (String state = run(statement); ; state = run(statement)) {
      if (!List.of("53000", "53300", "57P03", "40003", passing).contains(state)) {
        return mayBeSaved && state.equals("23505") ? SAVED : state;
      }
      mayBeSaved |= state.equals("40003");
      Thread.sleep(Duration.ofMillis(100));
    }
  }

  private long count() throws Exception {
    assertThat(persist("SELECT * FROM c", "")).isEqualTo(SAVED);
    try (Connection connection = connect();
        Statement sql = connection.createStatement();
        ResultSet total = sql.executeQuery("SELECT sum(n) FROM c")) {
      assertThat(total.next()).isTrue();
      return total.getLong(1);
    }
  }

  private String run(String statement) {
    try (Connection connection = connect();
        Statement sql = connection.createStatement()) {
      return run(sql, statement);
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }

  private static String run(Statement sql, String statement) {
    try {
      sql.execute(statement);
      return SAVED;
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }

  private Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://" + nodes.getFirst().address() + "/dunlin?user=test");
  }
}
