package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Subscribers that share their node's feeds meet migrations, replaces, retention and failovers. */
@Timeout(120)
class FilteredSubscribersTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private final List<Follower> followers = new ArrayList<>();
  private Connection db;

  @BeforeAll
  static void createUser() throws SQLException {
    try (Connection admin = CLUSTER.connect(0)) {
      run(admin, "CREATE USER merchant");
    }
  }

  @BeforeEach
  void createRelations() throws SQLException {
    db = CLUSTER.connect(0);
    run(db, "DROP TABLE IF EXISTS pay CASCADE");
    run(db, "CREATE TABLE pay (id INT PRIMARY KEY, old INT, shop INT, at TIMESTAMPTZ NOT NULL)");
    // The columns of a condition then have other places among the stored ones.
    run(db, "ALTER TABLE pay DROP old");
    run(db, "CREATE MATERIALIZED VIEW totals AS SELECT shop, count(*) AS n FROM pay GROUP BY shop");
    run(db, "GRANT SELECT ON totals TO merchant");
    run(
        db,
        "INSERT INTO pay SELECT i, i % 4, now() - i * INTERVAL '1 day' FROM generate_series(0, 39) i");
  }

  @AfterEach
  void closeAll() throws SQLException {
    for (Follower follower : followers) {
      follower.connection.abort(Runnable::run);
    }
    db.close();
  }

  /** The outcomes are those of the table's subscribers and of the view's. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          UPDATE pay SET shop = shop + 1                                                   | exact | exact
          DELETE FROM pay WHERE id % 3 = 0                                                 | exact | exact
          INSERT INTO pay SELECT i, 1 + sign(i % 20), now() FROM generate_series(100, 99999) i | exact | exact
          ALTER TABLE pay ADD note TEXT DEFAULT 'none'                                     | exact | exact
          ALTER TABLE pay ALTER id TYPE BIGINT                                             | 42804 | exact
          ALTER TABLE pay SET (event_time = 'at', retention = '252 hours')                 | exact | exact
          CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT shop, count(*) AS n FROM pay WHERE id > 9 GROUP BY shop | exact | exact
          CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT shop, min(at) AS n FROM pay GROUP BY shop | exact | 42804
          DROP MATERIALIZED VIEW totals                                                    | exact | 42P01
          failover                                                                         | exact | exact
          """)
  void eachCopyStaysExactOrEndsWithTheReason(String event, String ofTable, String ofView)
      throws Exception {
    for (int shop = 0; shop < 2; shop++) {
      follow(1, "admin", "pay", "shop = " + shop, "");
      follow(1, "admin", "pay", "id IN (%d, 21, 50)".formatted(shop), "");
      for (String user : List.of("admin", "merchant")) {
        follow(1, user, "totals", "shop = " + shop, "");
        follow(1, user, "totals", "n = " + (10 + shop), "");
      }
    }
    followers.forEach(follower -> assertThat(follower.outcome(0)).isEqualTo("exact"));
    List<Follower> resumable =
        followers.stream()
            .filter(each -> each.where.matches(each.relation.equals("pay") ? "id.*" : "shop.*"))
            .toList();

    if (event.equals("failover")) {
      CLUSTER.nodes().stop(2);
      CLUSTER.nodes().startStopped();
    } else {
      run(db, event);
    }
    while (event.contains("retention") && number(db, "SELECT count(*) FROM pay") > 11) {
      Thread.sleep(100);
    }
    run(db, "INSERT INTO pay (id, shop, at) VALUES (50, 1, now())");
    // One resume finds a feed that has kept its changes. The other starts a feed.
    for (Follower old : ofTable.equals(ofView) ? resumable : List.<Follower>of()) {
      for (int node : List.of(1, 0)) {
        follow(node, old.user, old.relation, old.where, " AFTER " + old.version)
            .copy
            .putAll(old.copy);
      }
    }

    long version = number(db, "SELECT _version FROM pay WHERE id = 50");
    // An idle one waits over a second for each progress row.
    List<String> outcomes =
        followers.stream()
            .gather(Gatherers.mapConcurrent(followers.size(), each -> each.outcome(version)))
            .toList();
    assertThat(outcomes)
        .isEqualTo(
            followers.stream()
                .map(each -> each.relation.equals("pay") ? ofTable : ofView)
                .toList());
  }

  @Test
  void eachOfACrowdGetsItsOwnSnapshotThoughTheyShareReads() throws Exception {
    List<Callable<Follower>> crowd = new ArrayList<>();
    for (int n = 0; n < 40; n++) {
      String where =
          List.of(
                  "shop = %d",
                  "%d = id", "id IN (%d, 5000000000) AND shop = 3", "id = %d AND at < '2999-01-01'")
              .get(n % 4)
              .formatted(n % 4 == 0 ? n / 4 : n + 1);
      crowd.add(() -> new Follower(1, "admin", "pay", where, ""));
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Follower> opened : threads.invokeAll(crowd)) {
        followers.add(opened.get());
      }
    }
    assertThat(followers).allMatch(follower -> follower.outcome(0).equals("exact"));
  }

  private Follower follow(int node, String user, String relation, String where, String after)
      throws SQLException {
    followers.add(new Follower(node, user, relation, where, after));
    return followers.getLast();
  }

  /** Keeps the second column of each row, by the first. */
  private final class Follower {
    final String user;
    final String relation;
    final String where;
    final Connection connection;
    final Map<String, String> copy = new HashMap<>();
    long version;

    Follower(int node, String user, String relation, String where, String after)
        throws SQLException {
      this.user = user;
      this.relation = relation;
      this.where = where;
      connection =
          DriverManager.getConnection(
              "jdbc:postgresql://127.0.0.1:%d/shop?user=%s".formatted(CLUSTER.port(node), user));
      connection.setAutoCommit(false);
      run(
          connection,
          "DECLARE c CURSOR FOR SUBSCRIBE %s WHERE %s%s".formatted(relation, where, after));
    }

    /** Reads through a version. Gives the error that ends it first, or how its copy compares. */
    String outcome(long wanted) {
      try (Statement statement = connection.createStatement()) {
        boolean isWhole = false;
        while (!isWhole || version < wanted) {
          ResultSet changes = statement.executeQuery("FETCH 1000 FROM c");
          while (changes.next()) {
            isWhole = apply(changes);
          }
        }
        String columns = relation.equals("pay") ? "id, shop" : "shop, n";
        assertThat(copy.entrySet().stream().map(row -> row.getKey() + "|" + row.getValue()))
            .as("%s WHERE %s, as %s", relation, where, user)
            .containsExactlyInAnyOrderElementsOf(
                rows(db, "SELECT %s FROM %s WHERE %s".formatted(columns, relation, where)));
        return "exact";
      } catch (SQLException error) {
        return error.getSQLState();
      }
    }

    private boolean apply(ResultSet change) throws SQLException {
      String op = change.getString("_op");
      String key = change.getString(4);
      switch (op) {
        case "progress" -> version = change.getLong("_version");
        case "insert" -> assertThat(copy.put(key, change.getString(5))).isNull();
        case "replace" -> assertThat(copy.put(key, change.getString(5))).isNotNull();
        default -> assertThat(copy.remove(key)).as(op).isNotNull();
      }
      return op.equals("progress");
    }
  }
}
