package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills real node processes while clients write. */
@Timeout(300)
class CrashTest {
  private static final int ROWS_PER_INSERT = 20;
  private static final int GROUPS = 7;

  @TempDir Path directory;
  private final Set<Long> acknowledged = ConcurrentHashMap.newKeySet();
  private final AtomicLong nextId = new AtomicLong();

  @AfterEach
  void stop() {
    Run.dunlin("cluster", "stop", "--dir", directory).assertSuccess();
  }

  @Test
  void everyAcknowledgedInputAndItsResultsOutliveKillingEveryNodeOrOne() throws Exception {
    LocalCluster cluster = Run.cluster(directory, 5);
    try (Connection connection = connect(cluster, 0);
        Statement sql = connection.createStatement()) {
      sql.execute("CREATE TABLE t (id BIGINT PRIMARY KEY, k INT, amount BIGINT)");
      sql.execute("CREATE MATERIALIZED VIEW v AS SELECT k, sum(amount) FROM t GROUP BY k");
    }
    for (List<NodeProcess> victims : List.of(cluster.nodes(), cluster.nodes().subList(2, 3))) {
      killWhileWriting(cluster, victims);
      Map<Long, Long> before = checkedResults(cluster);
      assertThat(checkedResults(killAndRestart(cluster, victims))).isEqualTo(before);
    }
  }

  private void killWhileWriting(LocalCluster cluster, List<NodeProcess> victims) throws Exception {
    int enough = acknowledged.size() + 100 * ROWS_PER_INSERT;
    AtomicBoolean writing = new AtomicBoolean(true);
    try (ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (NodeProcess node : cluster.nodes()) {
        writers.execute(() -> writeUntilFailure(cluster, node.index(), writing));
      }
      try {
        while (acknowledged.size() < enough) {
          Thread.sleep(10);
        }
        killAndRestart(cluster, victims);
      } finally {
        writing.set(false);
      }
    }
  }

  private LocalCluster killAndRestart(LocalCluster cluster, List<NodeProcess> victims)
      throws InterruptedException {
    victims.forEach(NodeProcess::kill);
    while (victims.stream().anyMatch(node -> node.process().isPresent())) {
      Thread.sleep(10);
    }
    Run.dunlin("cluster", "start", "--dir", directory).assertSuccess();
    return cluster;
  }

  /** Inserts rows and then revises them. Only then do they count as acknowledged. */
  private void writeUntilFailure(LocalCluster cluster, int node, AtomicBoolean writing) {
    try (Connection connection = connect(cluster, node);
        Statement sql = connection.createStatement()) {
      while (writing.get()) {
        long first = nextId.getAndAdd(ROWS_PER_INSERT);
        List<Long> ids = IntStream.range(0, ROWS_PER_INSERT).mapToObj(i -> first + i).toList();
        for (int factor : new int[] {1, 3}) {
          sql.execute(
              ids.stream()
                  .map(id -> "(%d, %d, %d)".formatted(id, id % GROUPS, factor * id))
                  .collect(
                      Collectors.joining(
                          ",",
                          "INSERT INTO t VALUES ",
                          " ON CONFLICT (id) DO UPDATE SET amount = EXCLUDED.amount")));
        }
        acknowledged.addAll(ids);
      }
    } catch (SQLException _) {
      // The last write may be saved or not.
    }
  }

  /** The view, after checking that it sums a table which has every acknowledged row. */
  private Map<Long, Long> checkedResults(LocalCluster cluster) throws SQLException {
    Map<Long, Long> amounts = pairs(cluster, "SELECT id, amount FROM t");
    assertThat(acknowledged).allMatch(id -> Objects.equals(amounts.get(id), 3 * id));
    Map<Long, Long> sums = new HashMap<>();
    amounts.forEach((id, amount) -> sums.merge(id % GROUPS, amount, Long::sum));
    assertThat(pairs(cluster, "SELECT * FROM v")).isEqualTo(sums);
    return sums;
  }

  private static Map<Long, Long> pairs(LocalCluster cluster, String query) throws SQLException {
    try (Connection connection = connect(cluster, 2);
        Statement sql = connection.createStatement();
        ResultSet rows = sql.executeQuery(query)) {
      Map<Long, Long> pairs = new HashMap<>();
      while (rows.next()) {
        assertThat(pairs.put(rows.getLong(1), rows.getLong(2))).isNull();
      }
      return pairs;
    }
  }

  private static Connection connect(LocalCluster cluster, int node) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://" + cluster.addresses().get(node) + "/dunlin?user=test");
  }
}
