package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Field;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.sim.model.Row;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times are virtual. A retention of 30 days begins in the middle of a day, which has rows. */
class ShortWindowsTest {
  private static final long SECOND = 1_000_000;
  private static final String RETAIN =
      "ALTER TABLE pay SET (event_time = 'at', retention = '30 days')";
  private static final String DAILY = "SELECT @day, count(*) FROM pay GROUP BY 1";

  private final Console console = Console.quick(3, Settings.DEFAULT, 1L << 30);
  private Database database = console.cluster.processes().getFirst().database();
  private final Instant now = console.cluster.calendar();
  private long sequence;

  ShortWindowsTest() {
    define("CREATE TABLE pay (id INT PRIMARY KEY, shop INT, at TIMESTAMPTZ)");
    define("CREATE TABLE fees (shop INT PRIMARY KEY, since TIMESTAMPTZ)");
    console.write(
        database, ++sequence, "INSERT INTO fees VALUES (0, '2000-01-01'), (1, '2001-01-01')");
    pay(0, 720);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, (SELECT count(*) FROM fees WHERE since <= day) FROM (SELECT id, @day AS day FROM pay) p",
        "SELECT extract(epoch FROM window_end), count(*) FROM hop(pay, at, INTERVAL '5 hours', INTERVAL '24 hours') GROUP BY 1",
        "SELECT n, count(*) c, count(DISTINCT @day) FROM pay, generate_series(0, shop) n GROUP BY 1",
        "SELECT @day, count(*) FROM (SELECT at FROM pay ORDER BY at LIMIT 5) p GROUP BY 1",
        "SELECT @day, count(*) FROM (SELECT at FROM pay QUALIFY row_number() OVER (PARTITION BY shop ORDER BY at) = 1) p GROUP BY 1"
      })
  void aViewWithNoWindowOfItsOwnEqualsItsQuery(String query) {
    pay(720, 800);
    define("CREATE MATERIALIZED VIEW daily AS " + DAILY);
    define("CREATE MATERIALIZED VIEW v AS " + query);
    retain();

    assertEqual("TABLE v", query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DAILY,
        "SELECT window_end, count(*) FROM hop(pay, at, INTERVAL '5 hours', INTERVAL '24 hours') GROUP BY 1",
        "SELECT @day, count(*) FROM pay p ASOF JOIN fees f ON f.shop = p.shop AND since <= at GROUP BY 1",
        "SELECT @day, count(*) FROM pay WHERE (SELECT count(*) FROM fees WHERE since <= at) > 1 GROUP BY 1",
        "SELECT date_trunc('week', at AT TIME ZONE 'Europe/Paris' AT TIME ZONE 'America/New_York'), count(*) FROM pay GROUP BY 1",
        "SELECT date_trunc('week', at + INTERVAL '1 month'), count(*) FROM pay GROUP BY 1",
        "SELECT date_trunc('week', at::timestamp(0)), count(*) FROM pay GROUP BY 1",
        "SELECT date_trunc('day', date_bin('23 hours', at, '2000-01-01')), count(*) FROM pay GROUP BY 1"
      })
  void aWindowKeepsItsTotalWhileAnyOfItsRowsIsWithinTheRetention(String query) {
    pay(720, 1000);
    define("CREATE MATERIALIZED VIEW v AS " + query);
    List<Row> whole = rows("TABLE v");
    retain();

    assertThat(rows("TABLE v")).isSubsetOf(whole).hasSizeLessThan(whole.size());
    String alias = query.contains("pay p") ? "" : " pay";
    String within =
        query.contains("hop")
            ? query.replace("GROUP", "WHERE id < 720 GROUP")
            : query.replace("FROM pay", "FROM (SELECT * FROM pay WHERE id < 720)" + alias);
    assertThat(rows("SELECT k FROM (%s) q (k) EXCEPT SELECT k FROM v q (k)".formatted(within)))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DAILY,
        "SELECT @day, count(*) FROM pay JOIN fees USING (shop) GROUP BY 1",
        "SELECT window_end, count(*) FROM hop(pay, at, INTERVAL '5 hours', INTERVAL '24 hours') GROUP BY 1"
      })
  void theHorizonWaitsForAViewThatComesLater(String query) {
    retain();
    define("CREATE MATERIALIZED VIEW v AS " + query);
    List<Row> horizon = rows("SELECT retention_horizon('pay')");
    define("ALTER TABLE pay SET (retention = '715 hours')");
    console.scheduler.runFor(15 * SECOND);

    assertThat(rows("SELECT retention_horizon('pay')")).isEqualTo(horizon);
    assertEqual("TABLE v", query);
    List<Row> first = rows("TABLE v");
    define("ALTER TABLE pay SET (retention = '28 days')");
    console.scheduler.runFor(15 * SECOND);
    assertThat(rows("TABLE v")).isSubsetOf(first).hasSizeLessThan(first.size());
  }

  /** The horizon falls into a shift, and into a day that is still within the retention. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT @day + INTERVAL '1 day', since, count(*) FROM pay JOIN fees USING (shop) GROUP BY 1, 2",
        "SELECT @day + INTERVAL '1 day', g.since, count(*) FROM pay JOIN fees f USING (shop) JOIN fees g ON g.shop = extract(year FROM f.since)::int - 2000 GROUP BY 1, 2"
      })
  void theOldestWindowOfANewViewOverAJoinHasAllRowsOfTheTable(String query) {
    pay(720, 800);
    define("CREATE MATERIALIZED VIEW shifts AS " + inWindowsOf("8 hours", query));
    retain();
    assertThat(rows("TABLE pay")).hasSize(728);

    define("CREATE MATERIALIZED VIEW v AS " + query);
    assertThat(String.join("\n", database.explain(database.catalog().find("v").orElseThrow().id())))
        .contains("pre-aggregated, shared by");
    String unfinished =
        "SELECT * FROM (%s) q (ends) WHERE ends > retention_start('pay')".formatted(query);
    assertEqual("TABLE v", unfinished);

    define("CREATE MATERIALIZED VIEW finer AS " + inWindowsOf("4 hours", query));
    console.write(database, ++sequence, "DELETE FROM pay WHERE id = 726");
    // A start from a checkpoint plans the views again, under the horizon that each has met.
    console.scheduler.runFor(70 * SECOND);
    restart();
    console.write(database, ++sequence, "UPDATE fees SET since = '2000-06-01' WHERE shop = 1");
    assertEqual("TABLE v", unfinished);

    define("ALTER TABLE pay SET (retention = '26 days')");
    console.scheduler.runFor(15 * SECOND);
    restart();
    assertThat(rows("TABLE v")).isNotEmpty().isSubsetOf(rows(query));
  }

  private String inWindowsOf(String length, String query) {
    return withDays(query).replace("1 day", length);
  }

  private void restart() {
    List<Machine> machines = console.cluster.machines();
    machines.forEach(machine -> console.cluster.stop(machine, Cluster.Ending.POWER_OFF));
    machines.forEach(console.cluster::start);
    console.scheduler.runFor(10 * SECOND);
    database = console.cluster.processes().getFirst().database();
  }

  @ParameterizedTest
  @ValueSource(strings = {"EXCEPT", "INTERSECT", "EXCEPT ALL", "INTERSECT ALL"})
  void aWindowOverASetOperationLeavesWhole(String operation) {
    pay(720, 800);
    List<String> queries =
        List.of(
            "SELECT k, count(*) FROM (SELECT @day k, id FROM pay %s SELECT @day, id FROM pay WHERE shop = 0) p GROUP BY 1",
            "SELECT @day, count(*) FROM (SELECT at, id::float FROM pay %s SELECT at, id FROM pay WHERE shop = 0) p GROUP BY 1",
            "SELECT @day, count(*) FROM (TABLE pay %s SELECT * FROM pay WHERE shop = 0 EXCEPT ALL SELECT 1, * FROM fees) p GROUP BY 1");
    for (String query : queries) {
      define(
          "CREATE MATERIALIZED VIEW v%d AS %s"
              .formatted(queries.indexOf(query), query.formatted(operation)));
    }
    List<Row> whole = rows("SELECT @day, count(*) / 2 FROM pay WHERE id < 732 GROUP BY 1");
    retain();

    for (int view = 0; view < queries.size(); view++) {
      assertThat(rows("TABLE v" + view)).containsExactlyInAnyOrderElementsOf(whole);
    }
  }

  @Test
  void theGroupsOfAnySetOperationLeaveWhole() {
    pay(720, 900);
    String days = "SELECT @day k, shop * 1.5::float FROM pay ";
    String next = "SELECT @day + INTERVAL '1 day', shop * 1.5 FROM pay WHERE id % 3 = 0";
    List<String> queries =
        List.of(
            days + "EXCEPT ALL " + days + "WHERE id % 3 = 0",
            days + "EXCEPT ALL " + days + "GROUP BY 1, 2",
            "SELECT @day, 1 FROM pay INTERSECT ALL SELECT @day, 1 FROM pay WHERE 6 / (shop + 1) = 3",
            days + "EXCEPT ALL " + next,
            "SELECT k, count(*) FROM (" + days + "UNION ALL " + next + ") p GROUP BY 1",
            "SELECT at::date, count(*) FROM (SELECT at FROM pay UNION ALL SELECT at - INTERVAL '30 hours' FROM pay) p GROUP BY 1");
    List<List<Row>> whole = new ArrayList<>();
    for (String query : queries) {
      define("CREATE MATERIALIZED VIEW v" + whole.size() + " (k) AS " + query);
      whole.add(rows(byWindow("TABLE v" + whole.size())));
    }
    retain();

    for (int view = 0; view < queries.size(); view++) {
      String query = queries.get(view);
      assertThat(rows(byWindow("TABLE v" + view)))
          .as(query)
          .isSubsetOf(whole.get(view))
          .hasSizeLessThan(whole.get(view).size());
      String within = query.replace("FROM pay", "FROM (SELECT * FROM pay WHERE id < 720) pay");
      assertThat(rows("SELECT k FROM (%s) q (k) EXCEPT SELECT k FROM v%d".formatted(within, view)))
          .as(query)
          .isEmpty();
    }
  }

  private static String byWindow(String query) {
    return "SELECT k, count(*), sum(n) FROM (%s) q (k, n) GROUP BY 1".formatted(query);
  }

  @Test
  void aWindowOfAStrictFunctionLeavesWholeAndItsNullGroupShrinks() {
    pay(720, 800);
    define(
        "CREATE FUNCTION day_of(at TIMESTAMPTZ, n INT) RETURNS TIMESTAMPTZ LANGUAGE sql STRICT RETURN @day");
    String query = "SELECT day_of(at, nullif(shop, 0)), count(*) FROM pay %s GROUP BY 1";
    define("CREATE MATERIALIZED VIEW v AS " + query.formatted(""));
    retain();

    assertThat(rows("TABLE pay")).hasSize(744);
    assertEqual("TABLE v", query.formatted("WHERE id < 732 OR shop = 0"));
  }

  @Test
  void rowsThatStayedForAViewLeaveOnceItIsDropped() {
    pay(720, 800);
    define("CREATE MATERIALIZED VIEW v AS " + DAILY);
    retain();
    assertThat(rows("TABLE pay")).hasSize(744);

    define("DROP MATERIALIZED VIEW v");
    console.scheduler.runFor(15 * SECOND);
    assertThat(rows("TABLE pay")).hasSize(720);
  }

  @Test
  void aLongerRetentionTakesNoRowForAWindowThatHasLeft() {
    define("CREATE MATERIALIZED VIEW v AS " + DAILY);
    retain();
    define("ALTER TABLE pay SET (retention = '60 days')");

    assertThat(console.outcome(console.startWrite(database, ++sequence, payments(740, 741))))
        .isEqualTo("23514");
  }

  private void retain() {
    define(RETAIN);
    console.scheduler.runFor(15 * SECOND);
  }

  private void pay(int fromHours, int toHours) {
    console.write(database, ++sequence, payments(fromHours, toHours));
  }

  /** One for each hour. Its id is its age. */
  private String payments(int fromHours, int toHours) {
    return IntStream.range(fromHours, toHours)
        .mapToObj(
            age -> "(%d, %d, '%s')".formatted(age, age % 2, now.minusSeconds(3600L * age + 1800)))
        .collect(Collectors.joining(", ", "INSERT INTO pay VALUES ", ""));
  }

  private void assertEqual(String view, String query) {
    assertThat(rows(view)).isNotEmpty().containsExactlyInAnyOrderElementsOf(rows(query));
  }

  private List<Row> rows(String query) {
    String sql = withDays(query);
    List<Field> fields = ((Statement.Select) Console.bind(database, sql)).query().fields();
    return Row.allOf(console.read(database, sql, false).rows(), Field.types(fields));
  }

  private void define(String sql) {
    console.define(database, withDays(sql));
  }

  private String withDays(String sql) {
    return sql.replace(
        "@day", "date_bin('1 day', at, TIMESTAMPTZ '%s')".formatted(now.minusSeconds(12 * 3600)));
  }
}
