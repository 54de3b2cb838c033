package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
class WindowsInTransactionsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  @Test
  void aWindowThatHasLeftStaysAwayAfterAWrite() throws Exception {
    String both = "SELECT count(*), sum(total), (SELECT days FROM counted) FROM daily";
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "CREATE TABLE pay (id INT PRIMARY KEY, amount INT, at TIMESTAMPTZ)");
      run(
          db,
          "CREATE MATERIALIZED VIEW daily AS SELECT date_bin('1 day', at, '%s'), sum(amount) total FROM pay GROUP BY 1"
              .formatted(Instant.now().minus(Duration.ofHours(12))));
      run(db, "CREATE MATERIALIZED VIEW counted AS SELECT count(*) AS days FROM daily");
      run(
          db,
          "INSERT INTO pay SELECT i, 1, now() - (i + 0.5) * INTERVAL '1 hour' FROM generate_series(0, 799) i");
      run(db, "ALTER TABLE pay SET (event_time = 'at', retention = '30 days')");
      while (number(db, "SELECT count(*) FROM pay") > 744) {
        Thread.sleep(50);
      }

      run(db, "BEGIN");
      run(db, "UPDATE pay SET amount = 6 WHERE id = 0");
      var inside = rows(db, both);
      run(db, "COMMIT");

      assertThat(inside).isEqualTo(rows(db, both));
      assertThat(number(db, "SELECT sum(total) FROM daily")).isEqualTo(732 + 5);
    }
  }
}
