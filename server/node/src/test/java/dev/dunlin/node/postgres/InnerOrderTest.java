package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.node.TestCluster;
import dev.dunlin.testkit.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of a view, a WITH query or a subquery decides what it does in PostgreSQL. */
class InnerOrderTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  /** Each has the columns id and name, and {@code ranked} is a relation that gives it. */
  private static final List<String> SORTED =
      List.of(
          "SELECT id, name FROM p ORDER BY amount DESC",
          "SELECT id, name FROM p ORDER BY name DESC, id DESC",
          "SELECT id, name FROM (SELECT * FROM p ORDER BY -amount LIMIT 9) s WHERE id <> 8",
          "SELECT min(id) AS id, name FROM p GROUP BY name ORDER BY sum(amount) DESC, name");

  private static final List<String> READERS =
      List.of(
          "SELECT * FROM ranked",
          "SELECT id FROM ranked LIMIT 3",
          "SELECT -id AS x FROM ranked WHERE id % 2 = 0 OFFSET 1 FETCH FIRST 2 ROWS ONLY",
          "SELECT * FROM (SELECT id + 1 AS x FROM (TABLE ranked) a LIMIT 5) b OFFSET 2",
          "SELECT (SELECT id FROM ranked LIMIT 1) AS x",
          "SELECT id, (SELECT r.id FROM ranked r WHERE r.name = p.name LIMIT 1) AS x FROM p ORDER BY 1",
          "SELECT string_agg(id::text, ',') AS x, string_agg(DISTINCT name, ',') AS y FROM ranked",
          "SELECT id, row_number() OVER () AS n, rank() OVER () AS r, ntile(3) OVER () AS t FROM ranked",
          "SELECT lag(id) OVER () AS a, lead(id, 2) OVER () AS b, first_value(id) OVER () AS c,"
              + " last_value(id) OVER () AS d, sum(id) OVER (ROWS 1 PRECEDING) AS e,"
              + " count(*) OVER () AS f FROM ranked",
          "(SELECT id FROM ranked LIMIT 2) UNION ALL SELECT 0 UNION ALL SELECT id FROM ranked",
          "SELECT id, generate_series(2, 1, -1) AS g FROM ranked LIMIT 5",
          "SELECT id, g FROM ranked, generate_series(id % 3, 0, -1) g LIMIT 5",
          "SELECT id FROM ranked, (SELECT max(id) AS most FROM p) m WHERE id < most LIMIT 3");

  private static Connection ours;
  private static Connection theirs;

  @BeforeAll
  static void load() throws SQLException {
    ours = CLUSTER.connect(0);
    theirs = PostgresServer.shared().connect();
    both("CREATE TABLE p (id INT PRIMARY KEY, amount INT, name TEXT)");
    both("INSERT INTO p SELECT i, i * 37 % 101, 'n' || i * 7 % 5 FROM generate_series(1, 30) i");
  }

  @AfterAll
  static void close() throws SQLException {
    ours.close();
    theirs.close();
  }

  @Test
  void subqueriesAndWithQueriesKeepTheirOrder() throws SQLException {
    for (String sorted : SORTED) {
      for (String reader : READERS) {
        compare("WITH ranked AS (%s) %s".formatted(sorted, reader));
      }
    }
  }

  @Test
  void viewsKeepTheirOrderForQueriesAndForStandingViews() throws SQLException {
    for (String kind : List.of("VIEW", "MATERIALIZED VIEW")) {
      for (String sorted : SORTED) {
        run(ours, "CREATE %s ranked AS %s".formatted(kind, sorted));
        run(theirs, "CREATE VIEW ranked AS " + sorted);
        for (int at = 0; at < READERS.size(); at++) {
          run(ours, "CREATE MATERIALIZED VIEW reader%d AS %s".formatted(at, READERS.get(at)));
        }
        both("UPDATE p SET amount = (amount * 3 + 1) % 101");
        for (int at = 0; at < READERS.size(); at++) {
          compare(READERS.get(at));
          assertThat(rows(ours, "TABLE reader" + at))
              .as("%s over %s", READERS.get(at), sorted)
              .isEqualTo(rows(theirs, READERS.get(at)));
        }
        run(ours, "DROP %s ranked CASCADE".formatted(kind));
        run(theirs, "DROP VIEW ranked");
      }
    }
  }

  @Test
  void theInnerOrderBreaksTheTiesOfAnOuterOne() throws SQLException {
    for (String reader :
        List.of(
            "SELECT DISTINCT ON (name) id FROM s",
            "SELECT DISTINCT ON (name) id FROM s ORDER BY name LIMIT 3",
            "SELECT id FROM s ORDER BY name LIMIT 8",
            "SELECT DISTINCT name FROM s ORDER BY 1",
            "SELECT name, string_agg(id::text, ',') FROM s GROUP BY name ORDER BY 1",
            "SELECT id, row_number() OVER w, lag(id) OVER w FROM s WINDOW w AS (PARTITION BY name)",
            "SELECT id, rank() OVER w, sum(id) OVER w, first_value(id) OVER w, last_value(id) OVER w"
                + " FROM s WINDOW w AS (ORDER BY name)",
            "SELECT first_value(id) OVER w, last_value(id) OVER w FROM s"
                + " WINDOW w AS (ORDER BY name RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)")) {
      compare("WITH s AS (SELECT id, name FROM p ORDER BY name, amount DESC) " + reader);
    }
  }

  @Test
  void valuesSeriesAndStepsThatSortHaveAnOrderToo() throws SQLException {
    for (String query :
        List.of(
            "SELECT string_agg(i::text, ',') FROM generate_series(1, 12) i",
            "SELECT string_agg(x, ',') FROM (VALUES ('b'), ('c'), ('a')) v (x)",
            "SELECT string_agg(x, ',') FROM (SELECT 'b' UNION ALL VALUES ('c'), ('a')) v (x)",
            "SELECT x, row_number() OVER (), lag(x) OVER () FROM (VALUES (3), (1), (2)) v (x)",
            "SELECT * FROM (SELECT * FROM generate_series(9, 1, -1) LIMIT 3) s",
            "SELECT DISTINCT ON (k) v FROM (VALUES (2, 9), (1, 5), (1, 4)) v (k, v)",
            "SELECT DISTINCT ON (amount) amount FROM p LIMIT 3",
            "SELECT id, rank() OVER (ORDER BY amount DESC) FROM p LIMIT 3")) {
      compare(query);
    }
  }

  @Test
  void insertsAndCursorsFollowTheOrder() throws SQLException {
    String sorted = "(SELECT id, name FROM p ORDER BY amount DESC) s";
    both("CREATE TABLE best (name TEXT PRIMARY KEY, id INT)");
    compare(
        "INSERT INTO best SELECT name, id FROM %s ON CONFLICT DO NOTHING RETURNING *"
            .formatted(sorted));
    both("DECLARE c CURSOR WITH HOLD FOR SELECT id FROM " + sorted);
    compare("FETCH 4 FROM c");
    compare("FETCH 4 FROM c");
  }

  @Test
  void sortColumnsStayHiddenThroughWritesReplacesAndRestarts(@TempDir Path folder)
      throws Exception {
    try (TestCluster nodes = TestCluster.start(folder, 3)) {
      try (Connection link = nodes.connect(0)) {
        run(link, "CREATE TABLE q (id INT PRIMARY KEY, score INT)");
        run(link, "INSERT INTO q VALUES (1, 20), (2, 30), (3, 10)");
        run(link, "CREATE MATERIALIZED VIEW byscore AS SELECT id FROM q ORDER BY score");
        run(link, "CREATE MATERIALIZED VIEW first AS SELECT id FROM byscore LIMIT 1");
        run(
            link,
            "CREATE OR REPLACE MATERIALIZED VIEW byscore AS SELECT id FROM q ORDER BY -score");
        assertThat(rows(link, "TABLE first")).containsExactly("2");
        assertThat(rows(link, "SELECT * FROM byscore WHERE id = 3")).containsExactly("3");
        assertThat(rows(link, "SELECT * FROM byscore ORDER BY NULL::int"))
            .containsExactly("1", "2", "3");

        run(link, "BEGIN; UPDATE q SET score = 99 WHERE id = 3");
        assertThat(rows(link, "TABLE byscore")).containsExactly("3", "2", "1");
        run(link, "ROLLBACK");
      }
      nodes.stopAll();
      nodes.startStopped();
      nodes.awaitReady();
      try (Connection link = nodes.connect(0)) {
        assertThat(rows(link, "TABLE byscore")).containsExactly("2", "1", "3");
      }
    }
  }

  @Test
  void aSubscriberSeesNeitherSortColumnsNorTheirChanges() throws Exception {
    run(ours, "CREATE TABLE r (id INT PRIMARY KEY, score INT)");
    run(ours, "INSERT INTO r VALUES (1, 20)");
    run(ours, "CREATE MATERIALIZED VIEW listed AS SELECT id FROM r ORDER BY score");
    try (Follower follower = new Follower(CLUSTER.connect(1), "listed")) {
      run(ours, "UPDATE r SET score = 5");
      long version = SqlCluster.number(ours, "INSERT INTO r VALUES (2, 1) RETURNING _version");
      assertThat(follower.through(version).toString()).isEqualTo("[[insert 1], [insert 2]]");
    }
  }

  @Test
  void aFailedConditionShowsThoughTheKeyIsAllThatTheViewShows() throws SQLException {
    run(
        ours,
        "CREATE MATERIALIZED VIEW f AS SELECT id FROM p WHERE 1 / (id - 2) < 9 ORDER BY amount");
    assertThat(stateOf(ours, "SELECT count(*) FROM f")).isEqualTo("22012");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM s ORDER BY 6 / n",
        "SELECT 1 AS one FROM (SELECT * FROM shares WHERE share > 0 ORDER BY share) t"
      })
  void anErrorInASortColumnShowsToSubscribers(String query) throws Exception {
    run(ours, "DROP TABLE IF EXISTS s CASCADE");
    run(ours, "CREATE TABLE s (id INT PRIMARY KEY, n INT)");
    run(ours, "CREATE MATERIALIZED VIEW shares AS SELECT 6 / n AS share FROM s");
    run(ours, "CREATE MATERIALIZED VIEW sorted AS " + query);
    try (Follower follower = new Follower(CLUSTER.connect(1), "sorted")) {
      long version = SqlCluster.number(ours, "INSERT INTO s VALUES (1, 0) RETURNING _version");
      assertThat(stateOf(ours, "TABLE sorted")).isEqualTo("22012");
      assertThat(follower.through(version).toString()).startsWith("[[error");
    }
  }

  private static void both(String sql) throws SQLException {
    run(ours, sql);
    run(theirs, sql);
  }

  private static void compare(String query) throws SQLException {
    assertThat(rows(ours, query)).as(query).isEqualTo(rows(theirs, query));
  }
}
