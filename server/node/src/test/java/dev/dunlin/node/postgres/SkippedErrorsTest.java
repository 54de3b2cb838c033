package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Views that leave their rows in error out, and count them. */
@Timeout(60)
class SkippedErrorsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final String CREATE =
      "CREATE OR REPLACE MATERIALIZED VIEW %s WITH (on_error = 'skip') AS %s";
  private static final String BELOW_A_GROUP =
      "SELECT card, count(*) AS n FROM pay WHERE 100 / amount > 1 GROUP BY card";

  private Connection admin;

  @BeforeEach
  void define() throws SQLException {
    admin = CLUSTER.connect(0);
    run(admin, "CREATE USER service; GRANT CREATE ON SCHEMA public TO service");
    run(
        admin,
        "CREATE TABLE pay (id INT PRIMARY KEY, card INT, amount INT, at TIMESTAMPTZ NOT NULL DEFAULT now())");
    run(admin, "INSERT INTO pay VALUES (1, 7, 10), (2, 8, 20), (3, 8, 5)");
  }

  @AfterEach
  void drop() throws SQLException {
    run(admin, "DROP TABLE pay CASCADE");
    run(admin, "DROP USER service");
    admin.close();
  }

  /** The rows are those that are left once payment 3 has an amount of zero. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT id, 100 / amount AS n FROM pay                                           ; 1|10 2|5 ; 1
          SELECT id, card FROM pay WHERE 100 / amount > 1                                 ; 1|7 2|8  ; 1
          SELECT id FROM pay WHERE 100 / amount > 1                                       ; 1 2      ; 1
          SELECT card, count(*) FROM pay WHERE 100 / amount > 1 GROUP BY card             ; 7|1      ; 1
          SELECT card FROM pay GROUP BY card HAVING max(amount) / min(amount) > 0         ; 7        ; 1
          SELECT 100 / amount AS k, count(*) FROM pay GROUP BY 1                          ; 10|1 5|1 ; 1
          SELECT a.id, b.id AS other FROM pay a JOIN pay b ON 20 / a.amount = b.id        ; 1|2 2|1  ; 1
          SELECT id, rank() OVER (PARTITION BY card ORDER BY 100 / amount) FROM pay       ; 1|1      ; 2
          SELECT 'a' AS r, 100 / amount AS n FROM pay UNION ALL SELECT 'b', 0 FROM pay WHERE id = 3 ; a|10 a|5 b|0 ; 1
          SELECT id, 100 / amount AS n FROM pay WHERE at > now() - INTERVAL '1 day'       ; 1|10 2|5 ; 1
          SELECT id, 100 / amount AS n FROM pay ORDER BY 2 LIMIT 0                        ;          ; 0
          """)
  void leavesOutAndCountsUntilTheRowIsCorrected(String query, @Nullable String left, int skipped)
      throws Exception {
    run(admin, CREATE.formatted("rule", query));
    run(admin, "CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM rule");
    List<String> whole = rows(admin, query);
    List<String> expected = left == null ? List.of() : List.of(left.split(" ", -1));

    run(admin, "UPDATE pay SET amount = 0 WHERE id = 3");
    assertThat(rows(admin, "TABLE rule")).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(number(admin, "TABLE counted")).isEqualTo(expected.size());
    awaitCount(skipped);

    run(admin, "UPDATE pay SET amount = 5 WHERE id = 3");
    assertThat(rows(admin, "TABLE rule")).containsExactlyInAnyOrderElementsOf(whole);
    awaitCount(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE pay RENAME amount TO cents",
        "ALTER TABLE pay ALTER amount TYPE BIGINT",
        "ALTER TABLE pay SET (event_time = 'at', retention = '1 day')",
        "CREATE OR REPLACE MATERIALIZED VIEW rule WITH (on_error = 'skip', timezone = 'UTC') AS SELECT card, count(*) AS n FROM pay WHERE 200 / amount > 1 GROUP BY card",
        "failover"
      })
  void aUserWithOnlyTheViewKeepsHerSubscriptionAndHerLookups(String event) throws Exception {
    run(admin, CREATE.formatted("rule", BELOW_A_GROUP));
    run(admin, "GRANT SELECT ON rule TO service");
    try (Connection service = CLUSTER.connect(1, "&user=service")) {
      run(service, "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE rule WHERE card IN (8, 9)");
      assertThat(nextChange(service)).isEqualTo("insert|8|2");
      run(admin, "UPDATE pay SET amount = 0 WHERE id = 3");
      assertThat(nextChange(service)).isEqualTo("delete|8|2");
      if (event.equals("failover")) {
        CLUSTER.nodes().stop(2);
        CLUSTER.nodes().startStopped();
      } else {
        run(admin, event);
      }
      run(admin, "INSERT INTO pay VALUES (4, 9, 1), (5, 10, 0)");
      assertThat(nextChange(service)).isEqualTo("insert|9|1");
      String lookup = "SELECT n FROM rule WHERE card = 7";
      assertThat(rows(service, lookup)).containsExactly("1");
      assertThat(rows(service, "EXPLAIN " + lookup)).isEqualTo(rows(admin, "EXPLAIN " + lookup));
      awaitCount(2);
    }
  }

  @Test
  void aReplaceTurnsItOnForASubscriberWhoHasAnError() throws Exception {
    run(admin, "CREATE MATERIALIZED VIEW rule AS " + BELOW_A_GROUP);
    run(admin, "UPDATE pay SET amount = 0 WHERE id = 3");
    run(admin, "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE rule WHERE card = 8");
    assertThat(nextChange(admin)).isEqualTo("error|8|null");
    run(admin, CREATE.formatted("rule", BELOW_A_GROUP));
    assertThat(nextChange(admin)).isEqualTo("delete|8|null");
    assertThat(rows(admin, "SELECT reloptions FROM pg_class WHERE relname = 'rule'"))
        .containsExactly("{on_error=skip}");
  }

  @Test
  void nobodySkipsTheErrorsOfRowsThatAreHiddenFromHer() throws Exception {
    run(admin, "CREATE MATERIALIZED VIEW rule AS " + BELOW_A_GROUP);
    run(admin, "GRANT SELECT ON rule, pay TO service");
    try (Connection service = CLUSTER.connect(1, "&user=service")) {
      run(service, CREATE.formatted("hers", "TABLE rule"));
      run(admin, "REVOKE SELECT ON pay FROM service");
      assertThat(stateOf(service, CREATE.formatted("another", "TABLE rule")))
          .isEqualTo(SqlState.PERMISSION_DENIED);
      assertThat(stateOf(service, "TABLE hers")).isEqualTo(SqlState.SUSPENDED);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "MATERIALIZED VIEW v WITH (on_error = 'ignore'); 22023",
        "MATERIALIZED VIEW v WITH (on_error); 22023",
        "MATERIALIZED VIEW v WITH (on_error = 'skip', on_error = 'keep'); 22023",
        "VIEW v WITH (on_error = 'skip'); 0A000"
      })
  void refuses(String what, String state) {
    assertThat(stateOf(admin, "CREATE " + what + " AS TABLE pay")).isEqualTo(state);
  }

  private void awaitCount(int skipped) throws Exception {
    String count = "SELECT error_rows FROM dunlin.queries WHERE name = 'rule'";
    while (!rows(admin, count).equals(List.of(Integer.toString(skipped)))) {
      Thread.sleep(100);
    }
  }

  private static String nextChange(Connection subscriber) throws SQLException {
    while (true) {
      String change = rows(subscriber, "FETCH 1 c").getFirst().split("\\|", 3)[2];
      if (!change.startsWith("progress")) {
        return change;
      }
    }
  }
}
