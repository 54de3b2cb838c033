package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

  @Test
  void copiesOfOneLongValueAreMetered() throws SQLException {
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "CREATE TABLE documents (id INT PRIMARY KEY, body TEXT)");
      run(db, "INSERT INTO documents VALUES (1, '%s')".formatted("x".repeat(4 << 20)));
      String copies =
          IntStream.rangeClosed(1, 1500)
              .mapToObj("right(body, -%d)"::formatted)
              .collect(Collectors.joining(", "));
      assertThat(stateOf(db, "SELECT %s FROM documents".formatted(copies))).isEqualTo("54000");
      assertThat(
              stateOf(
                  db,
                  "SELECT jsonb_build_array(%s) FROM documents"
                      .formatted("body, ".repeat(899) + "body")))
          .isEqualTo("54000");
    }
  }

  @Test
  void jsonThatGrowsIsStoppedAsItIsWritten() throws SQLException {
    try (Connection db = CLUSTER.connect(0)) {
      assertThat(stateOf(db, "SELECT '[%s1]'::jsonb".formatted("1e999,".repeat(3_000_000))))
          .isEqualTo("54000");
    }
  }

  @Test
  void aLongCatalogQueryStopsAtItsTimeOut() throws SQLException {
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "SET statement_timeout = '20ms'");
      // With no time-out it would run to its limit of steps, and give 54000.
      assertThat(
              stateOf(
                  db,
                  "SELECT array_agg(a.oid) FROM pg_type a, pg_type b, pg_type c, pg_type d, pg_type e, pg_type f, pg_type g"
                      + " WHERE g.oid + f.oid + e.oid + d.oid + c.oid + b.oid + a.oid < 0"))
          .isEqualTo("57014");
    }
  }

  @Test
  void inliningFunctionsStopsAtTheTimeOut() throws SQLException {
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "CREATE FUNCTION score0(x BIGINT) RETURNS BIGINT RETURN x % 7");
      for (int level = 1; level <= 4; level++) {
        String calls = "score%d(x) + ".formatted(level - 1).repeat(5);
        run(
            db,
            "CREATE FUNCTION score%d(x BIGINT) RETURNS BIGINT RETURN %s1".formatted(level, calls));
      }
      run(db, "SET statement_timeout = '20ms'");
      // A binder that went on would come to the unknown column.
      assertThat(stateOf(db, "SELECT " + "score4(1), ".repeat(1000) + "unknown_column"))
          .isEqualTo("57014");
    }
  }

  @Test
  void aSettingIsShort() throws SQLException {
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "SET application_name = '%s'".formatted("x".repeat(1000)));
      assertThat(rows(db, "SHOW application_name")).containsExactly("x".repeat(63));
    }
  }

  @Test
  void aSlowExpressionOnTheSessionsThreadStopsAtItsTimeOut() throws SQLException {
    String slow = "body ~ '(.*[a-f]){200}z'";
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "CREATE TABLE slow (id INT PRIMARY KEY, body TEXT, seen BOOLEAN)");
      run(db, "INSERT INTO slow VALUES (1, '%s')".formatted("ab".repeat(2 << 20)));
      run(db, "CREATE TABLE checked (body TEXT CHECK (%s))".formatted(slow));
      run(db, "SET statement_timeout = '1s'");
      assertThat(stateOf(db, "INSERT INTO checked SELECT body FROM slow")).isIn("57014", "54000");
      run(db, "BEGIN");
      assertThat(stateOf(db, "UPDATE slow SET seen = %s WHERE id = 1".formatted(slow)))
          .isEqualTo("57014");
      run(db, "ROLLBACK");
      assertThat(stateOf(db, "DELETE FROM slow WHERE id = 1 RETURNING " + slow))
          .isIn("54000", "57014");
      assertThat(rows(db, "SELECT id FROM slow")).containsExactly("1");
    }
  }
}
