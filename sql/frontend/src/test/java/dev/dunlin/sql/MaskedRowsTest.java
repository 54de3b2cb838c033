package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.access.User;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a reader who may not read a view's tables learns of a row whose condition has failed. */
final class MaskedRowsTest {
  private static final List<String> SETUP =
      List.of(
          "CREATE TABLE p (card INT PRIMARY KEY, n INT, tenant TEXT, at TIMESTAMP)",
          "CREATE TABLE q (id INT PRIMARY KEY, n INT)",
          "CREATE MATERIALIZED VIEW kept AS SELECT id FROM q WHERE false",
          "INSERT INTO p VALUES (7, 2, '5', '2027-01-04')",
          "INSERT INTO q VALUES (5, 2), (9, 2), (11, 2)");

  /** Each asks for the card 9. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT m FROM v WHERE card = 9",
          "SELECT m FROM v WHERE m = 9",
          "SELECT 1 FROM v WHERE card IN (7, 9)",
          "SELECT card FROM v WHERE card < 10 ORDER BY 1",
          "SELECT card FROM v ORDER BY card = 9, card LIMIT 1",
          "SELECT card FROM v LIMIT 1",
          "SELECT count(*) FROM v WHERE card = 9",
          "SELECT 1 FROM v GROUP BY card HAVING card = 9",
          "SELECT 1 FROM (SELECT card, m, count(*) FROM v GROUP BY 1, 2) s WHERE card = 9",
          "SELECT 1 FROM (SELECT DISTINCT card FROM v) s WHERE card = 9",
          "SELECT 1 FROM (SELECT card, rank() OVER (PARTITION BY card) FROM v) s WHERE card = 9",
          "SELECT q.id FROM q JOIN v ON v.card = q.id",
          "SELECT q.id FROM q JOIN v ON v.card <= q.id",
          "SELECT v.m FROM q LEFT JOIN v ON v.card = q.id",
          "SELECT q.id FROM q WHERE EXISTS (SELECT FROM v WHERE v.card = q.id)",
          "SELECT q.id FROM q WHERE q.id NOT IN (SELECT card FROM v)",
          "SELECT (SELECT max(m) FROM v WHERE v.card = q.id) FROM q",
          "SELECT 1 FROM (SELECT card FROM v INTERSECT SELECT 9) s",
          "SELECT id FROM kept UNION ALL SELECT 1 FROM v WHERE card = 9");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT card, n FROM p WHERE tenant::int = 5",
        "SELECT card, n FROM (SELECT *, tenant::int AS t FROM p) s WHERE t = 5",
        "SELECT card, count(*) FROM p WHERE tenant::int = 5 GROUP BY 1",
        "SELECT card, max(n) FROM p GROUP BY 1 HAVING max(tenant::int) = 5",
        "SELECT card, p.n FROM p JOIN q ON tenant::int = q.id",
        "SELECT card, p.n FROM p JOIN q ON q.id = 5 AND tenant::int <= q.id",
        "SELECT card, n FROM p WHERE tenant::int IN (SELECT id FROM q)",
        "SELECT id, p.n FROM q LEFT JOIN p ON card = id AND tenant::int = 5",
        "SELECT id, s.n FROM q LEFT JOIN (SELECT * FROM p WHERE tenant::int = 5) s ON card = id",
        "SELECT id, (SELECT count(*) FROM p WHERE card = id AND tenant::int = 5) FROM q",
        "SELECT card, n FROM p ORDER BY tenant::int LIMIT 1",
        "SELECT card, n FROM p, generate_series(5, tenant::int)",
        "SELECT id + 20, n FROM q UNION ALL SELECT card, n FROM p WHERE tenant::int = 5",
        "SELECT card, n FROM HOP(p, at, INTERVAL '1 hour', INTERVAL '2 hours') WHERE tenant::int = 5",
        "SELECT card, n FROM SESSION(p PARTITION BY card, at, INTERVAL '1 hour') WHERE tenant::int = 5"
      })
  void noOutcomeDependsOnTheCellsOfARowInDoubt(String view) {
    TestDatabase sound = database(view);
    TestDatabase right = database(view);
    TestDatabase wrong = database(view);
    right.run("INSERT INTO p VALUES (9, 9, 'six', '2027-01-05')");
    wrong.run("INSERT INTO p VALUES (11, 11, 'six', '2027-01-05')");
    for (String query : QUERIES) {
      assertThat(outcome(sound, query, false)).as(query).isEqualTo(outcome(sound, query, true));
      assertThat(outcome(right, query, false)).as(query).isEqualTo(outcome(wrong, query, false));
    }
    assertThat(outcome(wrong, QUERIES.getFirst(), false)).isEqualTo("22P02");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT card, n FROM p WHERE tenant = '5' | false
          SELECT card, 1 / n FROM p WHERE tenant = '5' | false
          SELECT card, total FROM sums WHERE card = 5 | false
          SELECT card, total FROM sums WHERE total > 5 | true
          SELECT card, one FROM over_sums WHERE one = 1 | true
          SELECT card, n FROM doubtful | true
          SELECT card, count(*) OVER (ORDER BY day RANGE '1 day' PRECEDING) FROM days | true
          SELECT card FROM (SELECT *, lag(n) OVER (ORDER BY card) AS l FROM p) s WHERE l > 0 | false
          SELECT card FROM (SELECT *, lag(1 / n) OVER (ORDER BY card) AS l FROM p) s WHERE l > 0 | true
          SELECT card FROM (SELECT *, lag(card) OVER (ORDER BY card) AS l FROM sums) s WHERE l > 0 | true
          SELECT card, count(*) FROM sums GROUP BY 1 | false
          SELECT card, n FROM sums LEFT JOIN q ON id = card | false
          SELECT card, count(*) FROM sums GROUP BY 1 HAVING count(*) > 1 | true
          SELECT card FROM sums ORDER BY card LIMIT 1 | true
          SELECT id FROM q WHERE NOT EXISTS (SELECT FROM sums WHERE card = id) | true
          SELECT id FROM q LEFT JOIN sums ON card = id WHERE card IS NULL | true
          SELECT id FROM sums FULL JOIN q ON card = id | true
          SELECT id FROM q EXCEPT SELECT card FROM sums | true
          """)
  void onlyAViewWithAConditionThatCanFailIsMasked(String view, boolean isMasked) {
    TestDatabase database = new TestDatabase();
    SETUP.forEach(database::run);
    database.run("CREATE TABLE days (card INT PRIMARY KEY, day DATE)");
    for (String definition :
        List.of(
            "sums AS SELECT card, sum(1 / n) AS total FROM p GROUP BY 1",
            "over_sums AS SELECT card, 1 AS one FROM sums",
            "doubtful AS SELECT * FROM p WHERE tenant::int = 5",
            "v AS " + view)) {
      database.run("CREATE MATERIALIZED VIEW " + definition);
    }
    Query masked = bind(database, "TABLE v", false);
    Query plain = bind(database, "TABLE v", true);
    assertThat(!masked.equals(plain)).isEqualTo(isMasked);
    assertThat(masked.fields()).isEqualTo(plain.fields());
  }

  private static TestDatabase database(String view) {
    TestDatabase database = new TestDatabase();
    SETUP.forEach(database::run);
    database.run("CREATE VIEW v (card, m) AS " + view);
    return database;
  }

  private static Object outcome(TestDatabase database, String sql, boolean readsTables) {
    Query query = bind(database, sql, readsTables);
    try {
      return database.read(query);
    } catch (SqlException error) {
      return error.state();
    }
  }

  private static Query bind(TestDatabase database, String sql, boolean readsTables) {
    BindContext reader =
        new BindContext() {
          @Override
          public Catalog catalog() {
            return database.catalog;
          }

          @Override
          public long userId() {
            return User.ADMIN.id() + 1;
          }

          @Override
          public boolean readsTablesOf(List<RelationId> relations) {
            return readsTables;
          }
        };
    return ((Statement.Select) Binder.bind(Sql.parse(sql).getFirst(), reader)).query();
  }
}
