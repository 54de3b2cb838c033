package dev.dunlin.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.plan.Query;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sql.Statement;
import dev.dunlin.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Views that read {@code now()}, on clusters whose calendars the test moves. */
class TimedViewsTest {
  private static final long SECOND = 1_000_000;
  private static final List<String> ZONES = List.of("America/New_York", "UTC", "Asia/Kolkata");
  private static final List<String> SPANS =
      List.of("3 seconds", "10 minutes", "1 hour", "1 day", "1 month", "-1 hour");

  /** Jumps to just before New York's clocks change, and to the end of a month. */
  private static final List<Instant> STOPS =
      List.of(
          Instant.parse("2027-03-14T06:40:00Z"),
          Instant.parse("2027-03-30T23:30:00Z"),
          Instant.parse("2027-11-07T05:40:00Z"));

  private static final List<String> TABLES =
      List.of(
          "CREATE TABLE pay (id INT PRIMARY KEY, card INT, amount NUMERIC(12, 2), at TIMESTAMPTZ, shown TIMESTAMP, day DATE, secs BIGINT)",
          "CREATE TABLE marks (id INT PRIMARY KEY, card INT, at TIMESTAMPTZ)");

  /** In each, # stands for an interval. */
  private static final List<String> QUERIES =
      """
      SELECT card, count(*), sum(amount) FROM pay WHERE at > now() - # GROUP BY card HAVING count(*) >= 2
      SELECT id FROM pay WHERE now() - # >= at AND amount > 20
      SELECT id FROM pay WHERE shown BETWEEN localtimestamp - # AND localtimestamp AND 100 / (amount + 1) > 2
      SELECT id FROM pay WHERE at + # >= date_trunc('hour', now()) AND shown > now() - #
      SELECT id FROM pay WHERE at + # < current_timestamp OR card = 1 OR shown > now() - #
      SELECT id, at BETWEEN now() - # AND now() AS recent FROM pay
      SELECT id FROM pay WHERE NOT (at > now() - #) AND at <> date_trunc('hour', now())
      SELECT card, count(*) FILTER (WHERE at > now() - #) AS n, max(amount) FILTER (WHERE at > now() - #) FROM pay WHERE at > now() - INTERVAL '40 days' GROUP BY card
      SELECT card, sum(CASE WHEN at > now() - # THEN amount WHEN day = current_date THEN 1 ELSE 0 END) FROM pay GROUP BY card
      SELECT count(*), count(DISTINCT card) AS cards, min(id) FROM pay WHERE day >= current_date - 1
      SELECT day < current_date AS past, count(*) FROM pay GROUP BY 1
      SELECT card, date_trunc('hour', at), sum(amount) FROM pay GROUP BY 1, 2 HAVING date_trunc('hour', at) + # <= now()
      SELECT card FROM pay GROUP BY card HAVING max(at) < now() - # OR count(*) > 12
      SELECT id FROM pay WHERE shown <= localtimestamp - #
      SELECT id FROM pay WHERE shown > now() AT TIME ZONE 'America/New_York'
      SELECT id FROM pay WHERE at >= date_trunc('day', now()) AND at < date_trunc('month', now()) + #
      SELECT id FROM pay WHERE at >= current_date
      SELECT id FROM pay WHERE secs > extract(epoch FROM now() - #)
      SELECT id FROM pay WHERE secs * 1000 <= date_part('epoch', now()) * 1000 - 600000
      SELECT id FROM pay WHERE now() - at < #
      SELECT id FROM pay WHERE at - now() >= # OR current_date - day > 1
      SELECT id FROM pay WHERE now() > TIMESTAMPTZ '2027-03-14 07:00Z' AND card < 3
      SELECT id FROM pay p WHERE at <= now() - # AND NOT EXISTS (SELECT 1 FROM marks m WHERE m.card = p.card AND m.at > now() - #)
      SELECT id FROM pay p WHERE card IN (SELECT card FROM marks WHERE at > now() - #)
      SELECT id, (SELECT count(*) FROM marks m WHERE m.card = p.card AND m.at > now() - #) FROM pay p
      SELECT p.id, m.id AS mark FROM pay p JOIN marks m ON m.card = p.card AND m.at > now() - # AND p.at > now() - #
      SELECT p.id, m.id AS mark FROM pay p LEFT JOIN marks m ON m.id = p.card AND (m.at > now() - # OR p.at > now() - #)
      SELECT p.id, m.id AS mark FROM pay p FULL JOIN marks m ON m.id = p.id AND m.at < now() - # AND p.at < now()
      SELECT p.id, m.id AS mark FROM pay p JOIN marks m ON m.id = p.card AND greatest(p.at, m.at) > now() - #
      SELECT p.id FROM pay p LEFT JOIN marks m ON m.id = p.card WHERE coalesce(m.at, p.at) < now() - #
      SELECT DISTINCT ON (card) card, id FROM pay WHERE at < now() - # ORDER BY card, at DESC, id
      SELECT id, count(*) FILTER (WHERE at > now() - #) OVER (PARTITION BY card ORDER BY id) FROM pay
      SELECT id, rank() OVER (PARTITION BY at > now() - # ORDER BY id) FROM pay
      SELECT card FROM pay WHERE at > now() - # EXCEPT SELECT card FROM marks WHERE at > now() - #
      SELECT id FROM pay WHERE CASE WHEN at > now() THEN at - # ELSE at END > now() - #
      SELECT card, count FROM v0 WHERE card IN (SELECT card FROM marks WHERE at < now())
      """
          .lines()
          .toList();

  private final Console console =
      Console.quick(3, Settings.DEFAULT.withBuilds(BuildSettings.slow(3)), 1L << 30);
  private final List<Machine> machines = console.cluster.machines();
  private final Database database = machines.getFirst().process().orElseThrow().database();
  private long sequence;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void viewsEqualPostgresAtTheirVersionsTimes(long seed) throws SQLException {
    SplittableRandom random = new SplittableRandom(seed);
    String zone = ZONES.get((int) (seed % ZONES.size()));
    List<String> queries = new ArrayList<>();
    try (Connection postgres = PostgresServer.shared().connect()) {
      run(postgres, "SET TIME ZONE '" + zone + "'");
      for (String table : TABLES) {
        console.define(database, table);
        run(postgres, table);
      }
      for (int step = 0; step < 5 * STOPS.size(); step++) {
        // Views come while there are rows, and some share the index of an earlier one.
        for (int more = 0; step < 5 && more < 9; more++) {
          String query = withSpans(QUERIES.get(queries.size() % QUERIES.size()), random);
          console.define(
              database,
              "CREATE MATERIALIZED VIEW v%d WITH (timezone = '%s') AS %s"
                  .formatted(queries.size(), zone, query));
          queries.add(
              query.replace(
                  "FROM v0", "FROM (" + (queries.isEmpty() ? "" : queries.getFirst()) + ") v0"));
        }
        for (String change : changes(random)) {
          write(change);
          run(postgres, change);
        }
        Instant next =
            step % 5 == 1 ? STOPS.get(step / 5) : now().plusSeconds(random.nextInt(3) * 900L);
        setCalendars(next);
        console.scheduler.runFor(random.nextLong(3 * SECOND));
        for (int view = 0; view < queries.size(); view++) {
          compare(postgres, "v" + view, queries.get(view), zone);
        }
      }
    }
  }

  @Test
  void viewsOfSimilarIntervalsShareOneIndex() {
    defineRecent("short", "1 minute");
    defineRecent("longer", "15 minutes");
    defineRecent("longest", "1 hour");

    assertThat(indexOf("longer")).contains("1024 seconds", "shared by 2");
    assertThat(indexOf("longest")).contains("4096 seconds").doesNotContain("shared by");
  }

  @Test
  void anIndexForgetsOldRowsButNoErrors() {
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, at TEXT)");
    console.define(
        database,
        "CREATE MATERIALIZED VIEW recent AS SELECT k FROM t WHERE at::TIMESTAMPTZ > now() - INTERVAL '1 minute'");
    console.define(
        database,
        "CREATE MATERIALIZED VIEW aged AS SELECT k FROM t WHERE k >= 0 AND at::TIMESTAMPTZ < now() - INTERVAL '1 year'");
    write("INSERT INTO t VALUES (-1, 'soon')");
    for (int hour = 0; hour < 24; hour++) {
      write(
          IntStream.range(200 * hour, 200 * (hour + 1))
              .mapToObj(k -> "(%d, '%s')".formatted(k, now()))
              .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", "")));
      console.scheduler.runFor(3 * SECOND);
      setCalendars(now().plus(Duration.ofHours(1)));
      console.scheduler.runFor(3 * SECOND);
    }
    assertThat(diskBytesOfIndex("recent")).isLessThan(diskBytesOfIndex("aged") / 2);

    console.define(
        database,
        "CREATE MATERIALIZED VIEW later AS SELECT k FROM t WHERE at::TIMESTAMPTZ > now() - INTERVAL '2 minutes'");
    assertThat(indexOf("later")).contains("shared by 2");
    assertThat(console.outcome(console.startRead(database, "TABLE later", 0))).startsWith("22");
    write(
        "INSERT INTO t VALUES (-1, '%s'), (0, '%<s') ON CONFLICT (k) DO UPDATE SET at = excluded.at"
            .formatted(now()));
    assertThat(console.countRows(database, "TABLE recent")).isEqualTo(2);
    assertThat(console.countRows(database, "TABLE later")).isEqualTo(2);
  }

  @Test
  void theTimeIgnoresOneWrongClockAndNeverFalls() {
    defineRecent("recent", "1 hour");
    write("INSERT INTO t VALUES (1, '" + now() + "')");

    machines.getFirst().setCalendarError(Duration.ofDays(365));
    console.scheduler.runFor(5 * SECOND);
    assertThat(console.countRows(database, "TABLE recent")).isOne();
    assertThat(versionTime())
        .isBetween(console.cluster.calendar().minusSeconds(3), console.cluster.calendar());

    setCalendars(console.cluster.calendar().plus(Duration.ofHours(2)));
    console.scheduler.runFor(5 * SECOND);
    assertThat(console.countRows(database, "TABLE recent")).isZero();
    Instant reached = versionTime();
    setCalendars(console.cluster.calendar());
    console.scheduler.runFor(5 * SECOND);
    assertThat(console.outcome(console.startRead(database, "TABLE recent", 0))).isEqualTo("55000");
    assertThat(versionTime()).isBetween(reached, reached.plusSeconds(2));
  }

  @Test
  void theClockRunsOnlyWhileAViewReadsItAndIsRightInItsFirstVersion() {
    console.scheduler.runFor(5 * SECOND);
    assertThat(console.countRows(database, "SELECT 1 WHERE version_time() IS NULL")).isOne();

    defineRecent("recent", "1 minute");
    write("INSERT INTO t VALUES (1, '" + now() + "')");
    console.define(database, "DROP MATERIALIZED VIEW recent");
    Instant stopped = versionTime();
    console.scheduler.runFor(70 * SECOND);
    assertThat(versionTime()).isEqualTo(stopped);

    console.define(
        database,
        "CREATE MATERIALIZED VIEW recent AS SELECT k FROM t WHERE at > now() - INTERVAL '1 minute'");
    assertThat(console.read(database, "TABLE recent", true).rows().size()).isZero();
  }

  @Test
  void aSubscriberCanTellTimeFromWritesAndFromExpiry() {
    console.define(
        database,
        "CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMPTZ) WITH (event_time = 'at', retention = '10 seconds')");
    console.define(
        database,
        "CREATE MATERIALIZED VIEW aged AS SELECT k, at < now() - INTERVAL '3 seconds' FROM t");
    Subscription subscription =
        database.subscribe(
            database.catalog().find("aged").orElseThrow(), OptionalLong.empty(), true, 0);
    assertThat(console.await(subscription.next()).complete()).isTrue();
    write("INSERT INTO t VALUES (1, '" + now() + "')");

    List<String> told = new ArrayList<>();
    Instant deadline = now().plusSeconds(30);
    while (now().isBefore(deadline)) {
      Changes changes = console.await(subscription.next());
      IntStream.range(0, changes.rows().size())
          .forEach(row -> told.add(changes.ops().get(row) + " " + changes.causes().get(row)));
    }

    assertThat(told).containsExactly("INSERT WRITE", "REPLACE TIME", "EXPIRE EXPIRY");
  }

  @Test
  void aTestThatFailsShowsItsErrorUntilItsRowIsCorrected() {
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, at TEXT)");
    console.define(
        database,
        "CREATE MATERIALIZED VIEW late AS SELECT count(*) FROM t WHERE at::TIMESTAMPTZ < now()");
    write("INSERT INTO t VALUES (1, 'soon')");
    console.scheduler.runFor(3 * SECOND);
    assertThat(console.outcome(console.startRead(database, "TABLE late", 0))).startsWith("22");

    write("UPDATE t SET at = '2001-01-01' WHERE k = 1");
    assertThat(console.countRows(database, "SELECT * FROM late WHERE count = 1")).isOne();
  }

  @Test
  void otherUsesAreRefusedWithAWayToSayThem() {
    TABLES.forEach(table -> console.define(database, table));
    """
    SELECT id, now() FROM pay
    SELECT id, now() - at FROM pay
    SELECT now()
    SELECT id FROM pay WHERE at > now() - card * INTERVAL '1 hour'
    SELECT id FROM pay WHERE card = extract(hour FROM now())
    SELECT id FROM pay WHERE secs > 0 - extract(epoch FROM now())
    SELECT id FROM pay WHERE at::TEXT > now()::TEXT
    SELECT id FROM pay WHERE coalesce(at, now()) > now() - INTERVAL '1 hour'
    SELECT id FROM pay WHERE at > (SELECT now())
    SELECT id FROM pay WHERE day IN (current_date, current_date - 1)
    SELECT current_date, count(*) FROM pay GROUP BY 1
    SELECT * FROM generate_series(now() - INTERVAL '1 day', now(), INTERVAL '1 hour')
    SELECT id FROM pay ORDER BY id LIMIT extract(epoch FROM now())
    SELECT p.id FROM pay p LEFT JOIN marks m ON m.id = p.id AND greatest(p.at, m.at) > now()
    """
        .lines()
        .forEach(query ->
            assertThatThrownBy(
                    () -> Console.bind(database, "CREATE MATERIALIZED VIEW v AS " + query), query)
                .isInstanceOfSatisfying(
                    SqlException.class,
                    error -> {
                      assertThat(error.state()).as(query).isEqualTo(SqlState.NOT_SUPPORTED);
                      assertThat(error.detail()).as(query).contains("now()");
                    }));
  }

  private void defineRecent(String view, String span) {
    console.define(database, "CREATE TABLE IF NOT EXISTS t (k INT PRIMARY KEY, at TIMESTAMPTZ)");
    console.define(
        database,
        "CREATE MATERIALIZED VIEW %s AS SELECT k FROM t WHERE at > now() - INTERVAL '%s'"
            .formatted(view, span));
  }

  private String indexOf(String view) {
    return database.explain(database.catalog().find(view).orElseThrow().id()).stream()
        .filter(line -> line.contains("Index by time"))
        .collect(Collectors.joining());
  }

  private long diskBytesOfIndex(String view) {
    int operator = Integer.parseInt(indexOf(view).replaceAll(".*operator ([0-9]+).*", "$1"));
    return requireNonNull(console.await(database.workings()).operators().get(operator)).diskBytes();
  }

  private void write(String sql) {
    console.write(database, ++sequence, sql);
  }

  private Instant now() {
    return console.cluster.calendar().plus(machines.getLast().calendarError());
  }

  private void setCalendars(Instant time) {
    machines.forEach(
        machine -> machine.setCalendarError(Duration.between(console.cluster.calendar(), time)));
  }

  private Instant versionTime() {
    Object micros = console.read(database, "SELECT version_time()", false).rows().column(0).cell(0);
    return Instant.EPOCH.plus((Long) requireNonNull(micros), ChronoUnit.MICROS);
  }

  private static String withSpans(String template, SplittableRandom random) {
    String query = template;
    while (query.contains("#")) {
      query = query.replaceFirst("#", "INTERVAL '" + SPANS.get(random.nextInt(SPANS.size())) + "'");
    }
    return query;
  }

  private List<String> changes(SplittableRandom random) {
    String pay =
        random
            .ints(15, 0, 60)
            .distinct()
            .mapToObj(id ->
                "(%d, %d, %d, %s, %s, %s, %d)"
                    .formatted(
                        id,
                        random.nextInt(6),
                        random.nextInt(100),
                        literal(random, 20),
                        literal(random, 19),
                        literal(random, 10),
                        near(random).getEpochSecond()))
            .collect(Collectors.joining(", "));
    return List.of(
        "INSERT INTO pay VALUES %s ON CONFLICT (id) DO UPDATE SET at = excluded.at, shown = excluded.shown, day = excluded.day, secs = excluded.secs"
            .formatted(pay),
        "DELETE FROM pay WHERE id = " + random.nextInt(60),
        "INSERT INTO marks VALUES (%d, %d, %s) ON CONFLICT (id) DO UPDATE SET at = excluded.at"
            .formatted(random.nextInt(8), random.nextInt(6), literal(random, 20)));
  }

  private String literal(SplittableRandom random, int length) {
    return random.nextInt(12) == 0
        ? "NULL"
        : "'" + near(random).toString().substring(0, length) + "'";
  }

  /** A whole second, so that many a row lies exactly on a bound. */
  private Instant near(SplittableRandom random) {
    long reach = List.of(8L, 2_000L, 25_000L, 3_000_000L).get(random.nextInt(4));
    Instant center = random.nextInt(3) == 0 ? STOPS.get(random.nextInt(STOPS.size())) : now();
    return center.truncatedTo(ChronoUnit.SECONDS).plusSeconds(random.nextLong(-reach, reach));
  }

  private void compare(Connection postgres, String view, String query, String zone)
      throws SQLException {
    String sql =
        "SELECT * FROM (SELECT version_time()) t LEFT JOIN (SELECT TRUE AS found, * FROM "
            + view
            + ") v ON TRUE";
    Query read = ((Statement.Select) Console.bind(database, sql)).query();
    Batch rows = console.await(database.read(read, 0, false)).rows();
    List<String> given = new ArrayList<>();
    for (int row = 0; row < rows.size() && rows.column(1).cell(row) != null; row++) {
      List<@Nullable Object> cells = rows.row(row);
      given.add(
          IntStream.range(2, rows.width())
              .mapToObj(c -> text(read.fields().get(c).type(), cells.get(c)))
              .collect(Collectors.joining(" | ")));
    }
    String time =
        "TIMESTAMPTZ '"
            + TextFormat.format(Type.TIMESTAMPTZ, requireNonNull(rows.column(0).cell(0)))
            + "'";
    String atThatTime =
        query
            .replaceAll("now\\(\\)|current_timestamp", "(" + time + ")")
            .replace("current_date", "(" + time + ")::DATE")
            .replace("localtimestamp", "(" + time + ")::TIMESTAMP");
    assertThat(given)
        .as("%s in %s", atThatTime, zone)
        .containsExactlyInAnyOrderElementsOf(rows(postgres, atThatTime));
  }

  private static String text(Type type, @Nullable Object cell) {
    return cell == null
        ? "null"
        : type.equals(Type.TIMESTAMPTZ) ? cell.toString() : TextFormat.format(type, cell);
  }

  private static List<String> rows(Connection postgres, String query) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (var statement = postgres.createStatement();
        ResultSet results = statement.executeQuery(query)) {
      while (results.next()) {
        List<String> cells = new ArrayList<>();
        for (int c = 1; c <= results.getMetaData().getColumnCount(); c++) {
          cells.add(
              results.getObject(c) instanceof Timestamp time
                  ? Long.toString(ChronoUnit.MICROS.between(Instant.EPOCH, time.toInstant()))
                  : String.valueOf(results.getString(c)));
        }
        rows.add(String.join(" | ", cells));
      }
    }
    return rows;
  }

  private static void run(Connection postgres, String sql) throws SQLException {
    try (var statement = postgres.createStatement()) {
      statement.execute(sql);
    }
  }
}
