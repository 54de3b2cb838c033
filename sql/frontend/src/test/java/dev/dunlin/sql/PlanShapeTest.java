package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the planner and subscribers rely on, beyond right answers. */
class PlanShapeTest {
  private final TestCatalog catalog = Scripts.catalog();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT x, id FROM a                                                        | [1]
          SELECT x FROM a                                                            | none
          SELECT x, y FROM c WHERE id = 3                                            | [1]
          SELECT a.x, a.id, b.t FROM a JOIN b ON b.id = a.x JOIN nothing n ON n.id = a.y | [1]
          SELECT a.id, b.id AS k FROM a JOIN b ON a.x = b.x                          | [0, 1]
          SELECT b.id, b.t FROM a JOIN b ON a.id = b.id                              | [0]
          SELECT a.id, b.t FROM a LEFT JOIN b ON b.id = a.x                          | [0]
          SELECT a.id, c.y FROM a LEFT JOIN c ON c.id = a.x                          | [0, 1]
          SELECT b.id FROM a LEFT JOIN b ON a.id = b.id                              | none
          SELECT count(*), t, x + 1 FROM a GROUP BY 3, 2                             | [1, 2]
          SELECT count(*), t FROM a GROUP BY t, x                                    | none
          SELECT count(*), n FROM c GROUP BY n                                       | [1]
          SELECT id, t, count(*) FROM a GROUP BY id, t                               | [0]
          SELECT count(*), sum(x) FROM a                                             | []
          SELECT y, row_number() OVER (PARTITION BY y), t FROM a                     | [0, 1]
          SELECT y, rank() OVER (PARTITION BY y), t FROM a                           | none
          SELECT DISTINCT ON (y) t, y FROM a                                         | [1]
          SELECT id, (SELECT count(*) FROM b WHERE b.x = a.x) FROM a                 | [0]
          SELECT x FROM a UNION SELECT x FROM b                                      | [0]
          SELECT id FROM a UNION ALL SELECT id FROM b                                | none
          """)
  void keysAreAsSmallAsIsSafe(String query, String key) {
    assertThat(catalog.view(query).key().map(List::toString).orElse("none")).isEqualTo(key);
  }

  @Test
  void qualifyMayRepeatAGroupedSubquery() {
    String key = "(SELECT max(m) FROM generate_series(1, 3) m WHERE m = n)";
    String query =
        "SELECT KEY FROM generate_series(1, 3) n GROUP BY 1 QUALIFY KEY > rank() OVER ()";
    assertThat(new TestDatabase().run(query.replace("KEY", key)).rows())
        .containsExactlyInAnyOrder("[2]", "[3]");
  }

  @Test
  void qualifySeesTheOutputsThatAGroupingSetLeavesOut() {
    TestDatabase database = new TestDatabase();
    String rest =
        " FROM generate_series(1, 1) n GROUP BY %s QUALIFY k IS NULL AND rank() OVER () = 1";
    assertThat(database.run("SELECT (SELECT 3) AS k" + rest.formatted("ROLLUP (1)")).rows())
        .containsExactly("[null]");
    assertThat(database.run("SELECT n, n AS k" + rest.formatted("1, ROLLUP (2)")).rows())
        .containsExactly("[1, null]");
  }

  @Test
  void commaJoinsGetKeysAndAvoidCrossProducts() {
    assertThat(
            explain("SELECT a.id FROM a, nothing n, b WHERE b.x = a.x AND n.id = b.y AND a.y > 1"))
        .containsExactly(
            "Project #0",
            "  Filter (#2 > 1)",
            "    Join inner on #8 = #0",
            "      Join inner on #1 = #1",
            "        Scan a",
            "        Scan b",
            "      Scan nothing");
  }

  @Test
  void aBoundOnThePlaceLimitsTheRanking() {
    assertThat(
            explain(
                "SELECT * FROM (SELECT *, rank() OVER (ORDER BY x DESC) AS place FROM nothing) s WHERE place < 4"))
        .containsExactly("Sort by #1 desc", "  Rank rank by #1 desc up to 3", "    Scan nothing");
  }

  @Test
  void equalAggregatesAreComputedOnce() {
    Rel plan =
        catalog
            .view("SELECT sum(n), avg(n), count(n), count(*) AS k FROM a HAVING count(1) > 1")
            .query();
    while (!(plan instanceof Rel.Aggregate aggregate)) {
      plan = Rels.inputs(plan).getFirst();
    }
    assertThat(aggregate.calls()).hasSize(3);
  }

  @Test
  void spellingDoesNotChangeThePlan() {
    assertThat(
            catalog.view("SELECT p.x, count(*) FROM a p JOIN b ON p.x = b.id GROUP BY 1").query())
        .isEqualTo(
            catalog
                .view("select A.x k, count(1) n from public.a, b where b.id = a.x group by k")
                .query());
  }

  private List<String> explain(String query) {
    return ((Statement.ExplainPlan) catalog.bind("EXPLAIN " + query)).lines();
  }
}
