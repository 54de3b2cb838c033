package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.plan.ExpiryEffects;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryEffectsTest {
  private final TestCatalog catalog =
      new TestCatalog(
          """
          CREATE TABLE t (id INT PRIMARY KEY, card INT, at TIMESTAMPTZ) WITH (event_time = 'at', retention = '1 day');
          CREATE TABLE cards (card INT PRIMARY KEY, name TEXT);
          CREATE MATERIALIZED VIEW large AS SELECT * FROM t WHERE id > 5;
          CREATE MATERIALIZED VIEW counts AS SELECT card, count(*) AS n FROM t GROUP BY 1
          """);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM large WHERE card = 1",
        "SELECT DISTINCT card FROM t",
        "SELECT id FROM t UNION ALL SELECT card FROM large",
        "SELECT a.id FROM t a JOIN large b USING (card)",
        "SELECT id, name FROM t LEFT JOIN cards USING (card)",
        "SELECT id FROM t WHERE NOT EXISTS (SELECT 1 FROM cards WHERE cards.card = t.card)",
        "SELECT id FROM t JOIN (SELECT max(card) AS card FROM cards) last USING (card)",
        "SELECT card, date_trunc('hour', at) FROM large GROUP BY 1, 2 HAVING count(*) < 3",
        "SELECT id FROM t WHERE at > now() - interval '1 hour'"
      })
  void rowsOnlyLeave(String query) {
    assertThat(onlyLosesRows(query)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM t",
        "SELECT card FROM counts WHERE n = 2",
        "SELECT date_trunc('day', at) FROM t GROUP BY 1 HAVING count(*) < 3",
        "SELECT card, id FROM cards LEFT JOIN large USING (card)",
        "SELECT card, id FROM t FULL JOIN cards USING (card)",
        "SELECT card FROM cards WHERE NOT EXISTS (SELECT 1 FROM large WHERE cards.card = large.card)",
        "SELECT card FROM cards EXCEPT SELECT card FROM t",
        "SELECT id FROM t ORDER BY at LIMIT 1",
        "SELECT id, lag(id) OVER (ORDER BY at) FROM t"
      })
  void rowsMayComeOrChange(String query) {
    assertThat(onlyLosesRows(query)).isFalse();
  }

  private boolean onlyLosesRows(String query) {
    return new ExpiryEffects(catalog, Set.of(catalog.find("t").orElseThrow().id()))
        .onlyRemoveRowsOf(catalog.create("CREATE MATERIALIZED VIEW v AS " + query).id());
  }
}
