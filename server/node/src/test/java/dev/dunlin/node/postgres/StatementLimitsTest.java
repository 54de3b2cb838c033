package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One careless statement costs only itself. */
@Timeout(120)
class StatementLimitsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  @Test
  void aQueryOfNoTableIsMetered() throws SQLException {
    try (Connection db = CLUSTER.connect(0)) {
      assertThat(stateOf(db, "SELECT lpad(g::text, 1000000) FROM generate_series(1, 100000) g"))
          .isEqualTo("54000");
    }
  }
}
