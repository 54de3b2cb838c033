package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * All that lets users share a cluster, against all that changes one. Each event comes in a storm,
 * among definitions, and while a rule has a row in error. An overload takes half a minute, so
 * {@code OverShareTest} has it meet the same events in the simulator.
 */
@Timeout(180)
class NeighboursTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final int HOT_PAYMENTS = 40_000;
  private static final int NEW_VIEWS = 6;
  private static final String TIERS =
      "SELECT tier, count(*) AS n FROM pay JOIN cards USING (card) GROUP BY tier";

  private final List<Connection> connections = new ArrayList<>();
  private Connection admin;

  @BeforeEach
  void define() throws SQLException {
    admin = connect(0, "admin");
    for (String statement :
        List.of(
            "CREATE ROLE analysts; CREATE USER ann IN ROLE analysts; CREATE USER service",
            "GRANT CREATE ON SCHEMA public TO analysts; GRANT pg_read_all_data TO analysts",
            "ALTER ROLE analysts SET max_views = " + (NEW_VIEWS + 1),
            "CREATE TABLE cards (card INT PRIMARY KEY, tier INT)",
            "CREATE TABLE pay (id INT PRIMARY KEY, card INT, shop INT, amount INT, at TIMESTAMPTZ NOT NULL)",
            "INSERT INTO cards VALUES (0, 0), (1, 0)",
            "INSERT INTO pay SELECT i, 0, i %% 50, 1, now() - i %% 20 * INTERVAL '1 day' FROM generate_series(1, %d) i"
                .formatted(HOT_PAYMENTS),
            "CREATE MATERIALIZED VIEW tiers AS " + TIERS,
            "CREATE MATERIALIZED VIEW totals AS SELECT shop, count(*) AS n FROM pay GROUP BY shop",
            "CREATE MATERIALIZED VIEW alerts AS SELECT id, 100 / amount AS n FROM pay WHERE id < 0",
            "GRANT SELECT ON tiers, totals, alerts TO service",
            "ALTER MATERIALIZED VIEW totals SET (protected = true)")) {
      run(admin, statement);
    }
  }

  @AfterEach
  void drop() throws SQLException {
    for (Connection each : connections.subList(1, connections.size())) {
      each.abort(Runnable::run);
    }
    run(admin, "DROP TABLE pay, cards CASCADE");
    run(admin, "DROP USER ann, service, analysts");
    admin.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ALTER TABLE pay ADD note TEXT DEFAULT 'none'
          ALTER TABLE pay RENAME amount TO cents
          CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT shop, count(*) AS n FROM pay WHERE id % 3 > 0 GROUP BY shop
          CREATE OR REPLACE MATERIALIZED VIEW tiers AS SELECT tier, count(*) AS n FROM pay JOIN cards USING (card) WHERE id <> 7 GROUP BY tier
          ALTER TABLE pay SET (event_time = 'at', retention = '252 hours')
          failover
          """)
  void everyPromiseHolds(String event) throws Exception {
    Copy filtered = new Copy("totals", "shop = 7");
    Copy stormy = new Copy("tiers", "true");
    Copy alerts = new Copy("alerts", "true");
    run(admin, "INSERT INTO pay VALUES (-1, 1, 7, 0, now())");

    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Connection ann = connect(1, "ann");
      Future<?> definitions = threads.submit(() -> defineViews(ann));
      run(admin, "UPDATE cards SET tier = 1 WHERE card = 0");
      cause(event);
      definitions.get();
    }
    run(admin, "INSERT INTO pay VALUES (-2, 1, 7, 5, now())");
    long version = number(admin, "SELECT _version FROM pay WHERE id = -2");

    SoftAssertions promises = new SoftAssertions();
    promises
        .assertThat(filtered.at(version))
        .as("a filtered subscriber has an exact copy")
        .isEqualTo(rows(admin, "SELECT shop, n FROM totals WHERE shop = 7"));
    promises
        .assertThat(alerts.at(version))
        .as("a failing row fails alone, and shows none of its cells")
        .containsExactlyInAnyOrder("null|null", "-2|20");
    promises
        .assertThat(stormy.at(version))
        .as("a storm ends no subscription")
        .containsExactlyInAnyOrderElementsOf(
            rows(admin, event.contains("VIEW tiers") ? event.split(" AS ", 2)[1] : TIERS));
    promises
        .assertThat(rows(connect(0, "service"), "SELECT n FROM totals WHERE shop = 7"))
        .as("a user with only the view looks it up")
        .isEqualTo(rows(admin, "SELECT n FROM totals WHERE shop = 7"));
    promises
        .assertThat(rows(admin, "EXPLAIN SELECT n FROM totals WHERE shop = 7"))
        .as("by the administrator's plan")
        .isEqualTo(rows(connect(0, "service"), "EXPLAIN SELECT n FROM totals WHERE shop = 7"));
    for (int view = 0; view < NEW_VIEWS; view++) {
      promises
          .assertThat(rows(admin, "TABLE view" + view))
          .as("each definition is made")
          .isEqualTo(rows(admin, queryOf(view + 1)));
    }
    promises
        .assertThat(
            rows(
                admin,
                "SELECT owner, protected, count(*) FROM dunlin.queries WHERE state = 'live' AND recent_cores >= 0 AND name ~ 'view|totals' GROUP BY 1, 2"))
        .as("each view has its owner and its cost")
        .containsExactlyInAnyOrder("ann|f|" + NEW_VIEWS, "admin|t|1");
    Connection ann = connect(0, "ann");
    run(ann, "CREATE MATERIALIZED VIEW last AS TABLE cards");
    promises
        .assertThat(stateOf(ann, "CREATE MATERIALIZED VIEW one_more AS TABLE cards"))
        .as("a role keeps its limits")
        .isEqualTo("53400");
    promises.assertAll();
  }

  private void cause(String event) throws Exception {
    if (event.equals("failover")) {
      CLUSTER.nodes().stop(2);
      CLUSTER.nodes().startStopped();
    } else {
      run(admin, event);
    }
    while (event.contains("retention")
        && number(admin, "SELECT count(*) FROM pay WHERE at < now() - INTERVAL '252 hours'") > 0) {
      Thread.sleep(100);
    }
  }

  private static Void defineViews(Connection ann) throws SQLException {
    for (int shift = 0; shift < 2; shift++) {
      for (int view = 0; view < NEW_VIEWS; view++) {
        run(
            ann,
            "CREATE OR REPLACE MATERIALIZED VIEW view%d AS %s"
                .formatted(view, queryOf(view + shift)));
      }
    }
    return null;
  }

  private static String queryOf(int shop) {
    return "SELECT count(*) FROM pay WHERE shop = " + shop;
  }

  private Connection connect(int node, String user) throws SQLException {
    connections.add(CLUSTER.connect(node, "&user=" + user));
    return connections.getLast();
  }

  /**
   * What a user who may read only the view has of its first two columns, of which one is its key.
   */
  private final class Copy {
    private final Connection connection = connect(1, "service");
    private final List<String> held = new ArrayList<>();

    Copy(String view, String where) throws SQLException {
      connection.setAutoCommit(false);
      run(connection, "DECLARE c CURSOR FOR SUBSCRIBE %s WHERE %s".formatted(view, where));
      var _ = at(0);
    }

    List<String> at(long version) throws SQLException {
      try (Statement statement = connection.createStatement()) {
        for (boolean isThere = false; !isThere; ) {
          ResultSet changes = statement.executeQuery("FETCH 1000 FROM c");
          while (changes.next()) {
            String op = changes.getString("_op");
            isThere = op.equals("progress") && changes.getLong("_version") >= version;
            apply(op, changes.getString(4) + "|", changes.getString(5));
          }
        }
      }
      return held;
    }

    private void apply(String op, String key, String value) {
      if (List.of("replace", "delete", "expire", "clear").contains(op)) {
        assertThat(held.removeIf(row -> row.startsWith(key))).as(op + " " + key).isTrue();
      }
      if (List.of("replace", "insert", "error").contains(op)) {
        held.add(key + value);
      }
    }
  }
}
