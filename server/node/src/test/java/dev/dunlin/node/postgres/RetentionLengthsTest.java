package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.error;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
class RetentionLengthsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  @Test
  void aLengthThatCanBeReadInTwoWaysIsRefused() throws Exception {
    String alter = "ALTER TABLE t SET (event_time = 'at', retention = '%s')";
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMPTZ)");
      run(db, "INSERT INTO t VALUES (1, now() - interval '1 hour')");
      for (String length : List.of("6m", "6 M", "1y 6m", "24", "1 day 12", "1:30", "1-6")) {
        assertThat(error(() -> run(db, alter.formatted(length))).getMessage())
            .isEqualTo("ambiguous value for option \"retention\": " + length);
      }
      for (String length :
          List.of(
              "6 mon", "600min", "1.5 days", "36h", "1 day 12:00:00", "P6M", "1 day, 2 hours")) {
        run(db, alter.formatted(length));
      }
      assertThat(rows(db, "SELECT k FROM t")).containsExactly("1");
    }
  }
}
