package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.error;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringWriter;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** The values of a dropped column stay in the stored rows, and must have no effect. */
class DroppedColumnsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final String DROP = "ALTER TABLE rates DROP bank";

  private Connection db;

  @BeforeEach
  void createTables() throws SQLException {
    db = CLUSTER.connect(0);
    run(db, "DROP TABLE IF EXISTS rates, orders CASCADE");
    run(
        db,
        """
        CREATE TABLE rates (bank TEXT, since INT, rate INT);
        INSERT INTO rates VALUES ('secret a', 1, 12), ('secret b', 1, 10);
        CREATE TABLE orders (id INT PRIMARY KEY, memo TEXT, rev BIGINT, n INT) WITH (revision = 'rev');
        INSERT INTO orders VALUES (1, 'secret', 5, 0)\
        """);
  }

  @AfterEach
  void disconnect() throws SQLException {
    db.close();
  }

  @Test
  void copyExportsTheColumnsThatItNames() throws Exception {
    run(db, "ALTER TABLE orders DROP memo");
    StringWriter out = new StringWriter();
    var _ =
        db.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY orders (rev, id) TO STDOUT", out);
    assertThat(out).hasToString("5\t1\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT rate FROM orders o ASOF JOIN rates r ON r.since <= o.id",
        "SELECT rate FROM rates QUALIFY row_number() OVER (ORDER BY since) = 1",
        "SELECT DISTINCT first_value(rate) OVER (ORDER BY since) FROM rates",
        "SELECT DISTINCT ON (since) rate FROM rates"
      })
  void itBreaksNoTie(String query) throws SQLException {
    run(db, "CREATE VIEW plain AS " + query);
    run(db, "CREATE MATERIALIZED VIEW older AS TABLE plain");
    run(db, DROP);
    run(db, "CREATE MATERIALIZED VIEW newer AS " + query);
    assertThat(rows(db, query)).containsExactly("10");
    assertThat(rows(db, "TABLE newer")).containsExactly("10");
    assertThat(rows(db, "TABLE older")).containsExactly("10");
  }

  @Test
  void aViewWhoseTiesTheKeyBreaksIsNotBuiltAgainAndLookupsStay() throws SQLException {
    run(db, "CREATE MATERIALIZED VIEW older AS SELECT row_number() OVER (ORDER BY n) FROM orders");
    run(db, "CREATE INDEX by_n ON orders (n)");
    run(db, "ALTER TABLE orders DROP memo");
    assertThat(rows(db, "SELECT _query_version FROM older")).containsExactly("1");
    assertThat(rows(db, "EXPLAIN SELECT * FROM orders WHERE id = 1").toString()).contains("Lookup");
    assertThat(rows(db, "EXPLAIN SELECT * FROM orders WHERE n = 1").toString()).contains("by_n");
  }

  @Test
  void noErrorShowsIt() throws SQLException {
    String query = "SELECT 1 / (rate - 10) FROM rates";
    // The search must reach the row, however slow the machine is.
    run(db, "SET error_search_timeout = '1min'");
    run(db, "CREATE MATERIALIZED VIEW older AS " + query);
    run(db, DROP);
    run(db, "CREATE MATERIALIZED VIEW newer AS " + query);
    for (String read : new String[] {"TABLE newer", "TABLE older"}) {
      assertThat(error(() -> rows(db, read)).getDetail())
          .contains("(since, rate)=(1, 10)")
          .doesNotContain("secret", "dropped");
    }
  }

  @Test
  void aStoredRevisionMayBeSentAgain() throws SQLException {
    run(db, "ALTER TABLE orders DROP memo");
    run(db, "INSERT INTO orders VALUES (1, 5, 0)");
    run(db, "INSERT INTO orders VALUES (1, 5, 0), (2, 1, 0)");
    assertThat(SqlCluster.stateOf(db, "INSERT INTO orders VALUES (1, 5, 9)")).isEqualTo("23505");
    assertThat(rows(db, "TABLE orders")).containsExactlyInAnyOrder("1|5|0", "2|1|0");
  }
}
