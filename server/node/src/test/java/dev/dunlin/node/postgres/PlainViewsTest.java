package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
class PlainViewsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  @Test
  void areReadBySelectsAndMaterializedViews() throws Exception {
    try (Connection one = CLUSTER.connect(0);
        Connection other = CLUSTER.connect(1)) {
      run(one, "CREATE TABLE sales (id INT PRIMARY KEY, shop INT, amount INT)");
      run(
          one,
          "CREATE VIEW large (id, place) AS SELECT * FROM sales WHERE amount > 10 -- not small");
      run(one, "CREATE VIEW by_place AS SELECT place, sum(amount) AS total FROM large GROUP BY 1");
      run(other, "CREATE MATERIALIZED VIEW busy AS SELECT * FROM by_place WHERE total > 30");
      run(one, "INSERT INTO sales VALUES (1, 7, 20), (2, 7, 15), (3, 7, 5), (4, 8, 11)");
      assertThat(rows(other, "SELECT * FROM by_place ORDER BY 1")).containsExactly("7|35", "8|11");
      assertThat(rows(other, "TABLE busy")).containsExactly("7|35");
      run(one, "UPDATE sales SET shop = 8 WHERE id IN (SELECT id FROM large WHERE amount = 20)");
      assertThat(rows(other, "TABLE busy")).containsExactly("8|31");
      assertThat(rows(other, "WITH sales AS (SELECT 1) SELECT count(*) FROM large"))
          .containsExactly("3");
      assertThat(stateOf(one, "INSERT INTO large VALUES (9, 9, 9)")).isEqualTo("42809");
      assertThat(stateOf(one, "SUBSCRIBE large")).isEqualTo("42809");
      run(one, "CREATE OR REPLACE VIEW large (id, place) AS TABLE sales");
      assertThat(rows(other, "TABLE busy")).containsExactly("8|31");
      run(one, "UPDATE sales SET amount = 10, shop = 8 WHERE id = 3");
      assertThat(rows(other, "TABLE busy")).containsExactly("8|41");
    }
  }

  @Test
  void areReplacedAsInPostgres() throws Exception {
    try (Connection sql = CLUSTER.connect(0)) {
      run(sql, "CREATE OR REPLACE VIEW base AS SELECT 1 AS a");
      run(sql, "CREATE VIEW above AS SELECT *, 'x' AS z FROM base");
      run(sql, "CREATE OR REPLACE VIEW base AS SELECT 2 AS a, 3 AS b");
      assertThat(rows(sql, "TABLE above")).containsExactly("2|x");
      assertThat(stateOf(sql, "CREATE VIEW base AS SELECT 1")).isEqualTo("42P07");
      assertThat(stateOf(sql, "CREATE OR REPLACE VIEW base AS SELECT 2 AS a")).isEqualTo("42P16");
      assertThat(stateOf(sql, "CREATE OR REPLACE VIEW base AS SELECT 2 AS b, 3 AS a"))
          .isEqualTo("42P16");
      assertThat(stateOf(sql, "CREATE OR REPLACE VIEW base AS SELECT 'a' AS a, 3 AS b"))
          .isEqualTo("42P16");
      assertThat(stateOf(sql, "CREATE OR REPLACE VIEW base AS SELECT a, 3 AS b FROM above"))
          .isEqualTo("42P17");
    }
  }

  @Test
  void areDroppedWithWhatDependsOnThem() throws Exception {
    try (Connection sql = CLUSTER.connect(0)) {
      run(sql, "CREATE VIEW d_first AS SELECT 1 AS id");
      run(sql, "CREATE VIEW d_second AS TABLE d_first");
      run(sql, "CREATE TABLE d_table (id INT PRIMARY KEY)");
      run(sql, "CREATE OR REPLACE VIEW d_first AS TABLE d_table");
      run(sql, "CREATE MATERIALIZED VIEW d_kept AS TABLE d_second");
      assertThat(stateOf(sql, "DROP VIEW d_second")).isEqualTo("2BP01");
      assertThat(stateOf(sql, "DROP TABLE d_table")).isEqualTo("2BP01");
      assertThat(stateOf(sql, "DROP VIEW d_kept")).isEqualTo("42809");
      assertThat(stateOf(sql, "DROP MATERIALIZED VIEW d_first")).isEqualTo("42809");
      String names = "SELECT table_name FROM information_schema.tables WHERE table_name ~ '^d_'";
      assertThat(rows(sql, names)).hasSize(4);
      run(sql, "DROP TABLE d_table CASCADE");
      assertThat(rows(sql, names)).isEmpty();
    }
  }

  @Test
  void mayReadTheClockUnlessTheyAreMaterialized() throws Exception {
    try (Connection sql = CLUSTER.connect(0)) {
      run(sql, "CREATE VIEW today AS SELECT current_date AS d");
      assertThat(rows(sql, "SELECT d = current_date FROM today")).containsExactly("t");
      assertThat(stateOf(sql, "CREATE MATERIALIZED VIEW frozen AS TABLE today")).isEqualTo("0A000");
    }
  }

  @Test
  void followChangesToWhatTheyRead() throws Exception {
    try (Connection sql = CLUSTER.connect(0)) {
      run(sql, "CREATE TABLE f_table (id INT PRIMARY KEY); INSERT INTO f_table VALUES (1)");
      run(sql, "CREATE MATERIALIZED VIEW f_lower AS SELECT id, id * 2 AS n FROM f_table");
      run(
          sql,
          "CREATE VIEW f_plain AS SELECT *, 'end' AS last FROM f_table JOIN f_lower USING (id)");
      run(sql, "CREATE MATERIALIZED VIEW f_upper AS TABLE f_plain");
      run(sql, "ALTER TABLE f_table ADD COLUMN n INT DEFAULT 9");
      run(
          sql,
          "CREATE OR REPLACE MATERIALIZED VIEW f_lower AS SELECT id * 3 AS n, id, 0 AS more FROM f_table");
      assertThat(rows(sql, "TABLE f_plain UNION ALL TABLE f_upper"))
          .containsExactly("1|3|end", "1|3|end");
      run(sql, "DROP MATERIALIZED VIEW f_upper");
      assertThat(
              stateOf(sql, "CREATE OR REPLACE MATERIALIZED VIEW f_lower AS SELECT id FROM f_table"))
          .isEqualTo("2BP01");
      assertThat(rows(sql, "TABLE f_plain")).containsExactly("1|3|end");
    }
  }
}
