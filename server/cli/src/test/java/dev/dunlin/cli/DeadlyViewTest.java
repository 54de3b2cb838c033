package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.dataflow.Suspension;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * With the meters off, a view can still fill the heap. Restarts must then bring the cluster back.
 */
@Timeout(240)
class DeadlyViewTest {
  /**
   * The first reason, but for the two under which the last resort builds views again. That comes
   * first if a heap has filled between two looks at it, so that no operator was named.
   */
  private static final String REASON =
      "SELECT reason FROM dunlin.queries WHERE name = 'v' AND reason NOT IN ('%s', '%s')"
          .formatted(Suspension.RECOVERY, Suspension.REBUILD_FAILED);

  @TempDir Path directory;
  private int restarts;

  @AfterEach
  void stop() {
    Run.dunlin("cluster", "stop", "--dir", directory).assertSuccess();
  }

  @Test
  void aViewThatTwiceStopsItsNodeIsSuspended() throws Exception {
    List<NodeProcess> nodes = start();
    String address = nodes.getFirst().address().toString();
    try (Connection connection = Bystanders.connect(address);
        Statement sql = connection.createStatement()) {
      sql.execute("CREATE TABLE t (k INT PRIMARY KEY, x TEXT)");
      sql.execute("CREATE TABLE other AS SELECT 7 AS n");
      sql.execute("CREATE MATERIALIZED VIEW fine AS SELECT sum(n) FROM other");
      String query = "SELECT x FROM t";
      for (int times = 0; times < 10; times++) {
        query = "SELECT x || x AS x FROM (" + query + ") s";
      }
      sql.execute("CREATE MATERIALIZED VIEW v AS " + query);
      sql.execute(
          "INSERT INTO t SELECT i, repeat(md5(i::text), 30) FROM generate_series(1, 5000) i");
    } catch (SQLException _) {
      // The node may die before it answers.
    }
    assertThat(await(nodes, REASON)).contains("twice stopped by itself");
    assertThat(await(nodes, "SELECT * FROM fine")).isEqualTo("7");
    assertThat(restarts).isGreaterThan(1);
  }

  /** The rows share one text until they are encoded, which no operator can be blamed for. */
  @Test
  void nodesThatKeepStoppingReplayOnlyTheirTablesAndBuildTheViewsAgain() throws Exception {
    List<NodeProcess> nodes = start();
    try (Connection connection = Bystanders.connect(nodes.getFirst().address().toString());
        Statement sql = connection.createStatement()) {
      sql.execute("CREATE TABLE pay (id INT PRIMARY KEY, cur INT)");
      sql.execute("CREATE TABLE fx (cur INT PRIMARY KEY, memo TEXT)");
      sql.execute("INSERT INTO fx VALUES (0, '')");
      sql.execute("INSERT INTO pay SELECT i, 0 FROM generate_series(1, 20000) i");
      sql.execute("CREATE MATERIALIZED VIEW fine AS SELECT count(*) FROM pay");
      sql.execute("CREATE MATERIALIZED VIEW v AS SELECT id, memo FROM pay JOIN fx USING (cur)");
      sql.execute("UPDATE fx SET memo = repeat('x', 200000)");
    } catch (SQLException _) {
      // The node may die before it answers.
    }
    await(nodes, "SELECT name FROM dunlin.queries WHERE state = 'suspended'");
    await(nodes, "DROP MATERIALIZED VIEW IF EXISTS v");

    assertThat(await(nodes, "SELECT length(memo) FROM fx")).isEqualTo("200000");
    assertThat(await(nodes, "SELECT * FROM fine")).isEqualTo("20000");
    assertThat(restarts).isPositive();
  }

  private List<NodeProcess> start() throws Exception {
    Run.start(
            directory,
            "--nodes=3",
            "--port=0",
            "--cores-per-node=1",
            "--memory-per-node=192m",
            "--java-option=-Ddunlin.unmetered=true")
        .assertSuccess();
    return LocalCluster.open(directory).nodes();
  }

  /** Starts the nodes that have died, as a supervisor would, until a query has an answer. */
  private String await(List<NodeProcess> nodes, String query) throws InterruptedException {
    while (true) {
      Optional<String> answer = answer(nodes.getFirst().address().toString(), query);
      if (answer.isPresent()) {
        return answer.get();
      }
      if (nodes.stream().anyMatch(node -> node.process().isEmpty())) {
        restarts++;
        var _ = Run.start(directory);
      }
      Thread.sleep(200);
    }
  }

  private static Optional<String> answer(String address, String query) {
    try (Connection connection = Bystanders.connect(address);
        Statement sql = connection.createStatement()) {
      if (!sql.execute(query)) {
        return Optional.of("");
      }
      ResultSet rows = sql.getResultSet();
      return rows.next() ? Optional.ofNullable(rows.getString(1)) : Optional.empty();
    } catch (SQLException _) {
      return Optional.empty();
    }
  }
}
