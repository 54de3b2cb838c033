package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StandstillTest {
  @Test
  void twoNodesOfThreeGiveOnlyRowsThatCarryTheirVersion(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3);
        Connection connection = cluster.connect(0);
        Statement sql = connection.createStatement()) {
      sql.execute("CREATE TABLE t (k INT PRIMARY KEY)");
      sql.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(k) AS sum FROM t");
      sql.execute("INSERT INTO t SELECT * FROM generate_series(1, 100)");
      sql.execute("SELECT * FROM total");
      cluster.stop(2);
      while (cluster.database(0).status().roster().isActive()) {
        Thread.sleep(10);
      }
      long version;
      try (ResultSet rows = sql.executeQuery("SELECT sum, _version FROM total")) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getLong(1)).isEqualTo(5050);
        assertThat(sql.getWarnings().getMessage())
            .isEqualTo("stale answer, from version " + rows.getLong(2));
        version = rows.getLong(2);
      }
      // A cell that happens to equal the version is no label, and an empty answer has none.
      for (String query :
          List.of(
              "SELECT " + version + "::BIGINT FROM total", "SELECT _version FROM t WHERE k = 0")) {
        assertThatThrownBy(() -> sql.executeQuery(query))
            .hasMessageContaining("its newest version is " + version)
            .hasFieldOrPropertyWithValue("SQLState", "57P03");
      }
      sql.execute("SET read_mode = 'latest'");
      try (ResultSet rows = sql.executeQuery("SELECT sum FROM total")) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getLong(1)).isEqualTo(5050);
      }
    }
  }
}
