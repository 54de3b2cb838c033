package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.bench.support.Jdbc;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A transaction's writes may be far larger than the heap of its node. */
@Timeout(300)
class TransactionMemoryTest {
  @TempDir Path directory;

  @AfterEach
  void stop() {
    Run.dunlin("cluster", "stop", "--dir", directory).assertSuccess();
  }

  @Test
  void aWriteOfManyWideRowsStopsNoNode() throws Exception {
    LocalCluster cluster = Run.cluster(directory, 3, "--shards-per-node=2");
    try (Connection db = Jdbc.connect(cluster.nodes().getFirst().address().toString())) {
      Jdbc.execute(db, "CREATE TABLE t (k INT PRIMARY KEY, n INT, v TEXT)");
      for (int from = 0; from < 6000; from += 200) {
        Jdbc.execute(
            db,
            "INSERT INTO t SELECT k, 0, repeat('x', 40000) || k FROM generate_series(%d, %d) k"
                .formatted(from, from + 199));
      }
      Jdbc.execute(db, "BEGIN; UPDATE t SET n = 1");
      assertThat(Jdbc.number(db, "SELECT n FROM t WHERE k = 5999")).isOne();
      Jdbc.execute(db, "ROLLBACK");
    }
    assertThat(cluster.nodes()).allMatch(node -> node.process().isPresent());
  }
}
