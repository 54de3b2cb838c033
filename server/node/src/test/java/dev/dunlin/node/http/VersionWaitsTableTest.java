package dev.dunlin.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.node.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** That the waits get to SQL and the metrics. The simulator tests whom they name. */
@Timeout(120)
class VersionWaitsTableTest {
  @TempDir Path folder;

  @Test
  void theNodeThatTheTableNamesCountsTheWait() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3)) {
      Caller node = Caller.plain(cluster.port(0));
      node.sql("CREATE TABLE t (id INT PRIMARY KEY)");
      String named =
          "SELECT step FROM dunlin.version_waits JOIN dunlin.nodes USING (node_id)"
              + " WHERE is_self AND step_millis > 0 AND finished_at > now() - interval '1 hour'";
      for (int id = 0; ; id++) {
        node.sql("INSERT INTO t VALUES (%d)".formatted(id));
        for (int index = 0; index < 3; index++) {
          Caller each = Caller.plain(cluster.port(index));
          if (!each.sql(named).equals("[]")) {
            assertThat(each.get("/metrics").body().lines())
                .filteredOn(line -> line.startsWith("dunlin_version_wait_seconds_total{step="))
                .hasSize(6)
                .anyMatch(line -> !line.endsWith(" 0.0"));
            return;
          }
        }
      }
    }
  }
}
