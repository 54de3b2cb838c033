package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A subscriber who may read only the view goes on while a payment's amount is zero. She holds what
 * the query gives without such payments, and errors that show no cell.
 */
@Timeout(90)
class IsolatedErrorsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final String ISOLATED =
      "CREATE OR REPLACE MATERIALIZED VIEW rule WITH (on_error = 'isolate') AS ";
  private static final String BELOW_A_GROUP =
      "SELECT card, count(*) AS n FROM pay WHERE 100 / amount > 20 GROUP BY card";

  private Connection admin;

  @BeforeEach
  void define() throws SQLException {
    admin = CLUSTER.connect(0);
    run(admin, "CREATE USER service");
    run(admin, "CREATE TABLE cards (card INT PRIMARY KEY, tier INT)");
    run(
        admin,
        "CREATE TABLE pay (id INT PRIMARY KEY, card INT, amount INT, at TIMESTAMPTZ NOT NULL DEFAULT now())");
    run(admin, "INSERT INTO cards SELECT i, i % 2 FROM generate_series(0, 3) i");
    run(admin, "INSERT INTO pay VALUES (1, 1, 1), (2, 2, 2), (3, 2, 3)");
  }

  @AfterEach
  void drop() throws SQLException {
    run(admin, "DROP TABLE pay, cards CASCADE");
    run(admin, "DROP USER service");
    admin.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        BELOW_A_GROUP,
        BELOW_A_GROUP + " HAVING count(*) > 1",
        "SELECT DISTINCT card FROM pay WHERE 100 / amount > 20",
        "SELECT card, 6 / amount AS k, count(*) FROM pay GROUP BY 1, 2",
        "SELECT tier, max(id) FROM pay JOIN cards USING (card) WHERE (90 + tier) / amount > 20 GROUP BY 1",
        "SELECT card, id FROM cards LEFT JOIN (SELECT * FROM pay WHERE 100 / amount > 20) p USING (card)",
        "SELECT * FROM cards c WHERE NOT EXISTS (SELECT FROM pay WHERE card = c.card AND 100 / amount > 20)",
        "SELECT id, rank() OVER (PARTITION BY card ORDER BY id) FROM pay WHERE 100 / amount > 20",
        "SELECT id, sum(id) OVER (PARTITION BY card ORDER BY r, id) FROM (SELECT *, 6 / amount AS r FROM pay) p",
        "SELECT id, tier FROM (SELECT id, 3 / amount AS card FROM pay) p JOIN cards USING (card)",
        "SELECT n, count(*) FROM (" + BELOW_A_GROUP + ") s GROUP BY 1"
      })
  void theOtherRowsGoOnWithoutAFailingInput(String query) throws Exception {
    run(admin, ISOLATED + query);
    followRandomWrites(query);
  }

  @Test
  void anInnerJoinNeedsNoOption() throws Exception {
    String query =
        "SELECT id, tier FROM pay JOIN cards USING (card) WHERE 100 / amount > 20 AND (90 + tier) / amount > 20";
    run(admin, "CREATE MATERIALIZED VIEW rule AS " + query);
    followRandomWrites(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE pay RENAME at TO time",
        "ALTER TABLE pay ALTER amount TYPE BIGINT",
        "ALTER TABLE pay SET (event_time = 'at', retention = '1 day')",
        ISOLATED + "SELECT card, count(*) AS n FROM pay WHERE 101 / amount > 20 GROUP BY card",
        "failover"
      })
  void allAlertsGoOnThrough(String event) throws Exception {
    run(admin, ISOLATED + BELOW_A_GROUP);
    String others = " UNION ALL SELECT id, 0 FROM pay WHERE amount > 3";
    run(admin, "CREATE MATERIALIZED VIEW alerts AS TABLE rule" + others);
    try (Subscriber service = new Subscriber("alerts", BELOW_A_GROUP + others)) {
      run(admin, "INSERT INTO pay VALUES (4, 2, 0)");
      service.check();
      if (event.equals("failover")) {
        CLUSTER.nodes().stop(2);
        CLUSTER.nodes().startStopped();
      } else {
        run(admin, event);
      }
      run(admin, "INSERT INTO pay VALUES (5, 2, 4)");
      service.check();
      run(admin, "UPDATE pay SET amount = 1 WHERE id = 4");
      service.check();
    }
    assertThat(rows(admin, "SELECT reloptions FROM pg_class WHERE relname = 'rule'"))
        .containsExactly("{on_error=isolate}");
  }

  @Test
  void anErrorExpiresWithItsPayment() throws Exception {
    run(admin, "ALTER TABLE pay SET (event_time = 'at', retention = '50 days')");
    run(
        admin,
        ISOLATED
            + "SELECT date_trunc('hour', at), card, count(*) FROM pay WHERE 100 / amount > 20 GROUP BY 1, 2");
    List<String> recent = rows(admin, "TABLE rule");
    run(
        admin,
        "INSERT INTO pay SELECT 4 + i, 2, i, now() - INTERVAL '40 days' FROM generate_series(0, 1) i");
    assertThat(stateOf(admin, "TABLE rule")).isEqualTo("22012");
    run(admin, "ALTER TABLE pay SET (retention = '30 days')");
    while (number(admin, "SELECT count(*) FROM pay") > 3) {
      Thread.sleep(100);
    }
    assertThat(rows(admin, "TABLE rule")).containsExactlyInAnyOrderElementsOf(recent);
  }

  /** That is why the option is off by default. */
  @Test
  void aLookupOfAnotherKeyFailsOnlyWithTheOption() throws Exception {
    run(admin, ISOLATED + BELOW_A_GROUP);
    run(admin, "CREATE MATERIALIZED VIEW kept AS " + BELOW_A_GROUP);
    run(admin, "INSERT INTO pay VALUES (4, 2, 0)");
    assertThat(rows(admin, "SELECT n FROM kept WHERE card = 1")).containsExactly("1");
    assertThat(stateOf(admin, "SELECT n FROM rule WHERE card = 1")).isEqualTo("22012");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE kept",
        "SELECT c.card, id FROM cards c LEFT JOIN pay p ON p.card = c.card AND tier / amount > 0",
        "SELECT id, rank() OVER (PARTITION BY card ORDER BY 6 / amount) FROM pay"
      })
  void refusesAViewInWhichAnErrorWouldStillSpread(String query) throws Exception {
    run(admin, "CREATE MATERIALIZED VIEW kept AS " + BELOW_A_GROUP);
    assertThat(stateOf(admin, ISOLATED + query)).isEqualTo(SqlState.NOT_SUPPORTED);
  }

  private void followRandomWrites(String query) throws Exception {
    Random dice = new Random(query.hashCode());
    try (Subscriber service = new Subscriber("rule", query)) {
      for (int write = 0; write < 20; write++) {
        run(
            admin,
            "INSERT INTO pay VALUES (%d, %d, %d) ON CONFLICT (id) DO UPDATE SET card = excluded.card, amount = excluded.amount"
                .formatted(dice.nextInt(6), dice.nextInt(4), write % 7 == 1 ? 0 : dice.nextInt(7)));
        service.expect();
      }
      run(admin, "DELETE FROM pay WHERE amount = 0");
      service.check();
    }
  }

  private final class Subscriber implements AutoCloseable {
    private record Moment(long version, List<String> rows, boolean hasErrors) {}

    private final String soundQuery;
    private final Follower follower;
    private final Replica copy;
    private final List<Moment> moments = new ArrayList<>();

    Subscriber(String view, String query) throws SQLException {
      run(admin, "GRANT SELECT ON " + view + " TO service");
      soundQuery = "WITH pay AS (SELECT * FROM pay WHERE amount <> 0 OFFSET 0) " + query;
      follower = new Follower(CLUSTER.connect(1, "&user=service"), view);
      copy = new Replica(CLUSTER.catalog().find(view).flatMap(Relation::key));
    }

    /** Progress can take a second to come, so the moments are checked together. */
    void expect() throws SQLException {
      moments.add(
          new Moment(
              number(admin, "SELECT max(_version) FROM pay"),
              rows(admin, soundQuery),
              number(admin, "SELECT count(*) FROM pay WHERE amount = 0") > 0));
    }

    void check() throws SQLException, InterruptedException {
      expect();
      for (Moment moment : moments) {
        follower.through(moment.version()).forEach(changes -> changes.forEach(copy::apply));
        assertThat(copy.rows().stream().map(row -> String.join("|", row)))
            .containsExactlyInAnyOrderElementsOf(moment.rows());
        assertThat(!copy.errors().isEmpty()).isEqualTo(moment.hasErrors());
        assertThat(copy.errors()).allSatisfy(row -> assertThat(row).containsOnlyNulls());
      }
      moments.clear();
    }

    @Override
    public void close() throws SQLException {
      follower.close();
    }
  }
}
