package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.dunlin.core.SqlException;
import dev.dunlin.operators.Faults;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A user's expression must fail on no row that a plain view leaves out, or it tells of that row.
 */
final class HiddenRowsTest {
  /** Every view shows the card 7, and leaves out the card 9. */
  private static final List<String> SETUP =
      List.of(
          "CREATE TABLE p (id INT PRIMARY KEY, card INT, n INT, at TIMESTAMP)",
          "CREATE TABLE q (id INT PRIMARY KEY, card INT, n INT)",
          "CREATE MATERIALIZED VIEW kept AS SELECT id FROM q WHERE false",
          """
          INSERT INTO p VALUES (1, 7, 2, '2027-01-04'), (2, 7, 2, '2027-01-04'),
            (3, 9, NULL, '2027-01-05')\
          """,
          "INSERT INTO q VALUES (1, 7, 2), (2, 7, 2)");

  private static final String RISKY = "1 / (v.card - %1$d)";

  private static final List<String> QUERIES =
      List.of(
          "SELECT v.card FROM v WHERE RISKY = 5",
          "SELECT v.card FROM v WHERE RISKY = v.m",
          "SELECT v.card FROM v WHERE v.card > 0 AND RISKY = 5 AND v.m + 1 > 0",
          "SELECT RISKY FROM v",
          "SELECT count(*) FROM v WHERE RISKY = 5",
          "SELECT count(*) FROM v GROUP BY RISKY",
          "SELECT sum(RISKY) FROM v",
          "SELECT v.card FROM v GROUP BY 1 HAVING RISKY = 5",
          "SELECT card FROM (SELECT DISTINCT v.card FROM v) v WHERE RISKY = 5",
          "SELECT rank() OVER (PARTITION BY v.card ORDER BY RISKY) FROM v",
          "SELECT q.id FROM v JOIN q ON RISKY = q.n",
          "SELECT q.id FROM v JOIN q ON v.m = q.n AND RISKY = 5",
          "SELECT q.id FROM v JOIN q ON v.m = q.n WHERE RISKY = 5",
          "SELECT v.m FROM q LEFT JOIN v ON v.m = q.n AND RISKY = 5",
          "SELECT q.id FROM q WHERE EXISTS (SELECT FROM v WHERE v.m = q.n AND RISKY = 5)",
          "SELECT q.id FROM q WHERE q.n NOT IN (SELECT v.m FROM v WHERE RISKY = 5)");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT card, n FROM p WHERE n > 0",
        "SELECT card, n FROM p WHERE n + 1 > 0",
        "SELECT card, count(*) FROM p GROUP BY 1 HAVING count(*) > 1",
        "SELECT card, sum(n) / 2 FROM p GROUP BY 1 HAVING sum(n) / 2 > 0",
        "SELECT * FROM (SELECT card, count(*) OVER (PARTITION BY card) AS m FROM p) s WHERE m > 1",
        """
        SELECT * FROM (SELECT card, rank() OVER (PARTITION BY card ORDER BY id) AS m FROM p) s
        WHERE m = 2\
        """,
        """
        SELECT card, m FROM (SELECT *, lag(n) OVER (PARTITION BY card ORDER BY id) AS m FROM p) s
        WHERE m = 2\
        """,
        "SELECT card, n FROM p ORDER BY id LIMIT 2",
        "SELECT p.card, q.n FROM p JOIN q USING (card)",
        "SELECT p.card, q.n FROM p JOIN q ON p.card <= q.card",
        "SELECT p.card, q.n FROM p JOIN q ON p.card + 1 = q.card + 1",
        "SELECT p.card, q.n FROM p LEFT JOIN q USING (card) WHERE q.n = 2",
        "SELECT p.card, 2 FROM q LEFT JOIN p USING (card)",
        "SELECT card, n FROM p WHERE card IN (SELECT card FROM q)",
        "SELECT card, 2 FROM p WHERE NOT EXISTS (SELECT FROM q WHERE q.card + 2 = p.card)",
        "SELECT card, 2 FROM (SELECT card FROM p INTERSECT SELECT card FROM q) s",
        "SELECT card, 2 FROM (SELECT card FROM p EXCEPT ALL SELECT card + 2 FROM q) s",
        "SELECT card, n FROM q UNION ALL SELECT card, count(*) FROM p GROUP BY 1 HAVING count(*) > 1",
        "SELECT card, i FROM p, generate_series(1, n) i",
        "SELECT card, n FROM HOP(p, at, INTERVAL '1 hour', INTERVAL '2 hours') WHERE n + 1 > 0",
        """
        SELECT card, n FROM HOP(p, at, INTERVAL '1 hour', INTERVAL '2 hours')
        WHERE window_end < '2027-01-04 12:00'\
        """,
        "SELECT card, n FROM SESSION(p PARTITION BY card, at, INTERVAL '1 hour') WHERE n + 1 > 0",
        """
        SELECT card, count(*) FROM SESSION(p PARTITION BY card, at, INTERVAL '1 hour')
        GROUP BY card, window_start HAVING count(*) > 1\
        """
      })
  void onlyRowsThatAViewShowsCanFail(String view) {
    TestDatabase database = new TestDatabase();
    SETUP.forEach(database::run);
    database.run("CREATE VIEW v (card, m) AS " + view);
    assertThat(database.run("SELECT DISTINCT card FROM v").rows())
        .isEqualTo(database.run("SELECT 7").rows());
    SoftAssertions all = new SoftAssertions();
    for (String shape : QUERIES) {
      // Filters are moved early in a query that reads a materialized view.
      for (String more : List.of("", " UNION ALL SELECT id FROM kept")) {
        String query = shape.replace("RISKY", RISKY) + more;
        all.assertThatCode(() -> database.run(query.formatted(9)))
            .as(query)
            .doesNotThrowAnyException();
        all.assertThatCode(() -> readAsView(database, query.formatted(9)))
            .as("the view %s", query)
            .doesNotThrowAnyException();
        all.assertThat(
                catchThrowableOfType(SqlException.class, () -> database.run(query.formatted(7))))
            .as("%s on a row that shows", query)
            .isNotNull();
      }
    }
    all.assertAll();
  }

  @Test
  void withNoPlainViewAComputedKeyStillReachesItsJoin() {
    TestDatabase database = new TestDatabase();
    SETUP.forEach(database::run);
    String sql = "SELECT FROM (SELECT kept.id AS x, q.id FROM kept, q) s WHERE x + 1 = id";
    Query query = ((Statement.Select) database.catalog.bind(sql)).query();
    Rel plan =
        Faults.carry(
            query.rows(), id -> database.catalog.find(id).orElseThrow(), query.hidesRows());
    while (!(plan instanceof Rel.Join join)) {
      plan = Rels.inputs(plan).getFirst();
    }
    assertThat(join.keys()).hasSize(1);
  }

  private static void readAsView(TestDatabase database, String query) {
    Relation.View view = database.catalog.view(query);
    var _ =
        database.read(
            new Query(
                Faults.carry(view, id -> database.catalog.find(id).orElseThrow()),
                view.fields(),
                List.of(),
                0,
                Long.MAX_VALUE));
  }
}
