package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Type;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.operators.SplitQuery;
import dev.dunlin.plan.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An order that no ORDER BY has asked for must not make rows much larger. */
class UnaskedOrderTest {
  private final TestCatalog catalog = Scripts.catalog();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jsonb_agg(t::jsonb ORDER BY id)",
        "jsonb_agg(t::int[] ORDER BY id)",
        "array_agg(t::jsonb ORDER BY id)",
        "jsonb_object_agg(id, t::jsonb)"
      })
  void documentsBreakTiesByTheirOwnText(String call) {
    var plan = (Statement.ExplainPlan) catalog.bind("EXPLAIN SELECT " + call + " FROM a");
    assertThat(String.join("\n", plan.lines())).containsOnlyOnce(PlanFunctions.SORT_TEXT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "generate_series(1, 2) n",
        "(SELECT t FROM b) u, generate_series(1, 2) n",
        "unnest(ARRAY['x', 'y']) u, nothing, generate_series(1, 2) n",
        "LATERAL (SELECT y AS n FROM b WHERE b.x = k.id ORDER BY y LIMIT 2) s"
      })
  void copiesOfKeylessRowsLeaveUnreadTextsBehind(String items) {
    assertThat(query("SELECT k.id, n FROM (SELECT id, t FROM a) k, " + items).rows().types())
        .allMatch(Type::heldAsLong);
  }

  @ParameterizedTest
  @ValueSource(strings = {"generate_series(1, x) FROM a", "s FROM a, generate_series(1, x) s"})
  void seriesCanBeReadInAnyOrder(String rest) {
    Query query = query("SELECT " + rest + " ORDER BY NULL::int");
    assertThat(query.order()).isEmpty();
    assertThat(query.rows().types()).hasSize(1);
  }

  /** PostgreSQL is no guide here, since it may put a constant series on the outer side. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT id::text FROM pair) p, (SELECT to_jsonb(id) FROM pair) q",
        "unnest(ARRAY['x', 'y']) u, pair",
        "(SELECT 1 FROM pair) p, (SELECT 'x' FROM pair) q",
        "(SELECT FROM pair, pair other) p",
        "pair p JOIN (SELECT ARRAY[id] FROM pair) q ON true"
      })
  void theSeriesOfTwoRowsAreNotMixed(String items) {
    TestDatabase database = new TestDatabase();
    var _ = database.run("CREATE TABLE pair (id INT PRIMARY KEY)");
    var _ = database.run("INSERT INTO pair VALUES (1), (2)");
    assertThat(
            database
                .run("SELECT array_agg(n) FROM " + items + ", generate_series(2, 1, -1) n")
                .rows())
        .hasToString("[[{2,1,2,1,2,1,2,1}]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"generate_series(1, 2) n", "generate_series(1, x) n"})
  void equalRowsAreNumberedOnlyIfTheirOrderIsRead(String series) {
    String from = " FROM (SELECT x FROM a) k, " + series;
    assertThat(query("SELECT array_agg(n)" + from).rows().toString()).contains("Rank");
    assertThat(query("SELECT sum(n)" + from).rows().toString()).doesNotContain("Rank");
    assertThat(catalog.view("SELECT n" + from).query().toString()).doesNotContain("Rank");
  }

  @Test
  void numberingEqualRowsKeepsNoFilterFromTheShards() {
    Query query =
        query("SELECT n FROM (SELECT x, t FROM a) k, generate_series(1, x) n WHERE t = 'wanted'");
    assertThat(SplitQuery.of(query).fragments().toString()).contains("wanted");
  }

  @Test
  void aLargeSeriesTakesNoMemoryForItsOrder() {
    TestDatabase database = new TestDatabase();
    var _ = database.run("CREATE TABLE pair (id INT PRIMARY KEY)");
    var _ = database.run("INSERT INTO pair VALUES (1), (2)");
    AtomicLong held = new AtomicLong();
    Meter meter =
        new Meter() {
          @Override
          public void charge(long bytes) {
            held.addAndGet(bytes);
          }
        };
    int count = 100_000;
    List<String> rows =
        meter.during(() ->
            database
                .run(
                    "SELECT generate_series("
                        + count
                        + ", z, -1) FROM (SELECT sign(id)::int AS z FROM pair) p")
                .rows());
    assertThat(rows.size()).isEqualTo(2 * count);
    assertThat(
            IntStream.range(0, rows.size())
                .filter(at -> !rows.get(at).equals("[" + (count - at % count) + "]"))
                .count())
        .isZero();
    // A row's value and its weight take 16 bytes.
    assertThat(held.get() / rows.size()).isLessThan(20);
  }

  @Test
  void aLimitKeepsOnlyTheFirstRowsOfASeries() {
    TestDatabase database = new TestDatabase();
    var _ = database.run("CREATE TABLE pair (id INT PRIMARY KEY)");
    var _ = database.run("INSERT INTO pair VALUES (2), (1)");
    int count = 100_000;
    AtomicLong held = new AtomicLong();
    Meter meter =
        new Meter() {
          @Override
          public void charge(long bytes) {
            assertThat(held.addAndGet(bytes)).isLessThan(2L * count * Long.BYTES);
          }
        };
    String series = "SELECT id, generate_series(" + count + ", id, -1) AS n FROM pair";
    assertThat(meter.during(() -> database.run(series + " LIMIT 2 OFFSET 1").rows()))
        .containsExactly("[1, 99999]", "[1, 99998]");
    assertThat(meter.during(() -> database.run(series + " ORDER BY n LIMIT 3").rows()))
        .containsExactly("[1, 1]", "[1, 2]", "[2, 2]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s l", "%s l JOIN keyed k USING (id)"})
  void aSearchOfElementsTakesLittleMoreMemoryWithoutAKey(String from) {
    TestDatabase database = new TestDatabase();
    var _ = database.run("CREATE TABLE keyed (id INT PRIMARY KEY, n INT, tags INT[])");
    int count = 10_000;
    var _ =
        database.run(
            "INSERT INTO keyed SELECT i, i, ARRAY[i, 1] FROM generate_series(1, " + count + ") i");
    List<Long> peaks = new ArrayList<>();
    for (String table : List.of("keyed", "(SELECT n AS id, tags FROM keyed)")) {
      AtomicLong held = new AtomicLong();
      AtomicLong peak = new AtomicLong();
      Meter meter =
          new Meter() {
            @Override
            public void charge(long bytes) {
              peak.accumulateAndGet(held.addAndGet(bytes), Math::max);
            }
          };
      String search =
          "SELECT l.id FROM " + from.replace("%s", table) + ", unnest(l.tags) tag WHERE tag = 77";
      assertThat(meter.during(() -> database.run(search).rows())).containsExactly("[77]");
      peaks.add(peak.get() / count);
    }
    // A digest takes 8 bytes on the shard, and again on the gateway.
    assertThat(peaks.getLast()).isLessThanOrEqualTo(peaks.getFirst() + 2 * Long.BYTES);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n FROM (SELECT t, tags FROM log) l, unnest(tags) n",
        "SELECT unnest(tags) FROM (SELECT log.tags FROM log, log other WHERE log.id = 1) l",
        "SELECT n FROM (SELECT t FROM log) l, unnest('{3,1,2}'::int[]) n",
        "SELECT n FROM log, generate_series(1, 1), unnest(tags) n",
        "SELECT unnest(tags) FROM log WHERE id = 1 UNION ALL SELECT unnest(tags) FROM log WHERE id = 2"
      })
  void aSeriesThatIsTakenAsItComesIsInOrderAndNeedsNoDigests(String text) {
    TestDatabase database = new TestDatabase();
    var _ = database.run("CREATE TABLE log (id INT PRIMARY KEY, t TEXT, tags INT[])");
    var _ = database.run("INSERT INTO log VALUES (1, 'x', '{3,1,2}'), (2, 'y', '{3,1,2}')");
    Query query =
        ((Statement.Select) database.catalog.bind(text)).query().asItComes().orElseThrow();
    assertThat(database.read(query)).hasToString("[[3], [1], [2], [3], [1], [2]]");
    assertThat(SplitQuery.of(query).fragments())
        .allMatch(fragment -> fragment.types().stream().noneMatch(Type::heldAsLong));
  }

  @Test
  void aPickTakesTheExtremeDocumentOfATieAndRefusesNoLargeOne() {
    TestDatabase database = new TestDatabase();
    assertThat(
            database
                .run("SELECT max_by(d, 1), min_by(d, 1) FROM unnest('{9,10,80}'::jsonb[]) d")
                .rows())
        .containsExactly("[80, 9]");
    String large = "('[' || repeat('1,', 60000) || n || ']')::jsonb";
    assertThat(
            database
                .run("SELECT max_by(" + large + ", n) -> -1 FROM generate_series(1, 3) n")
                .rows())
        .containsExactly("[3]");
    String tied =
        "(repeat('[', 199) || n || ', \"' || repeat('x', 900000) || '\"' || repeat(']', 199))";
    String picks =
        "SELECT substr(max_by(d, 1)::text, 200, 2), substr(min_by(d, 1)::text, 200, 2) FROM (SELECT ";
    assertThat(
            database
                .run(picks + tied + "::jsonb AS d FROM unnest('{9,10,NULL}'::int[]) n) s")
                .rows())
        .containsExactly("[10, 9,]");
  }

  @Test
  void aPickBreaksATieOfDocumentsAsTheyAreSorted() {
    String documents =
        """
        null, true, false, [], {}, [[]], [0], [null], [1, 2], [2], [[1], 3], [[1, 0], 2], "", "9", ":",
        "9:", ";", "8", "9a", "a", "é", "\\uffff", "\\ud83d\\ude00", "\\u0001", "\\u0002", "\\u0003", ["", "b"],
        ["\\u0001", "a"], 0, 1, 1.05, 1.5, 9, 10, 100, 100.5, 0.01, 1e900, 1e-900, -1, -1.05, -1.5, -9, -10,
        -100, -100.5, -0.01, -1e900, [1.0, 2.5], [10.0, 1], [10, 3], {"a": 2}, {"b": 1}, {"aa": 1}, {"a": 10},
        {"a": 1, "b": 1}
        """;
    String query =
        """
        WITH d AS (SELECT value AS v FROM jsonb_array_elements('[%s]'))
        SELECT a.v, b.v FROM d a, d b, unnest(ARRAY[a.v, b.v]) one WHERE a.v < b.v GROUP BY a.v, b.v
        HAVING max_by(one, 1) <> b.v OR min_by(one, 1) <> a.v
        """
            .formatted(documents);
    assertThat(new TestDatabase().run(query).rows()).isEmpty();
  }

  private Query query(String text) {
    return ((Statement.Select) catalog.bind(text)).query();
  }
}
