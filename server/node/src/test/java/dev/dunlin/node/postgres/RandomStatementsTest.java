package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Compares with PostgreSQL what random histories do not draw: sessions' time zones, parameters, and
 * tables that take their columns or their rows from a query.
 */
class RandomStatementsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final long SEED = Long.getLong("dunlin.seed", 1);
  private static final int ROUNDS = Integer.getInteger("dunlin.rounds", 20);
  private static final Pattern DATA_ERROR = Pattern.compile("22...");

  /** A zone, and an instant at which its clocks change. */
  private record Change(String zone, String at) {}

  private static final List<Change> CHANGES =
      List.of(
          new Change("America/New_York", "2026-03-08 07:00Z"),
          new Change("America/New_York", "2026-11-01 06:00Z"),
          new Change("Europe/Berlin", "2026-03-29 01:00Z"),
          new Change("Europe/Berlin", "2026-10-25 01:00Z"),
          new Change("America/Santiago", "2022-09-11 04:00Z"),
          new Change("America/Santiago", "2022-04-03 03:00Z"),
          new Change("Australia/Lord_Howe", "2026-04-04 15:00Z"),
          new Change("Australia/Lord_Howe", "2026-10-03 15:30Z"));

  private final Random random = new Random(SEED);
  private final List<String> history = new ArrayList<>();
  private Connection dunlin;
  private Connection postgres;

  @BeforeEach
  void connect() throws SQLException {
    dunlin = CLUSTER.connect(0);
    postgres = PostgresServer.shared().connect();
    // Its merge join loses rows where skipped times sort otherwise than their instants.
    run(postgres, "SET enable_mergejoin = off");
  }

  @AfterEach
  void close() throws SQLException {
    dunlin.close();
    postgres.close();
  }

  @Test
  void tablesMadeFromQueriesKeepLaterValues() throws SQLException {
    create("source", "a NUMERIC(6, 2), b NUMERIC(6, 2), c NUMERIC(4, 1), i INT");
    both("INSERT INTO source VALUES (1.5, 2.25, 3, 4)");
    for (int round = 0; round < ROUNDS; round++) {
      String value =
          pick("# + #", "sum(#)", "max(#)", "round(#, 1)", "abs(#)", "coalesce(#, #)", "#")
              .replaceFirst("#", pick("a", "b", "c", "0.5", "i::numeric(5, 1)"))
              .replaceFirst("#", pick("a", "b", "c", "0.5"));
      String more = pick("", "", " UNION ALL SELECT b FROM source", " UNION SELECT c FROM source");
      both("DROP TABLE IF EXISTS made");
      both("CREATE TABLE made AS SELECT " + value + " AS x FROM source" + more);
      both("INSERT INTO made VALUES (" + pick("0.125", "3.14159", "123456.789") + ")");
      both("TABLE made");
    }
  }

  @Test
  void anOrderedInsertKeepsTheFirstRowOfEachKey() throws SQLException {
    for (int round = 0; round < ROUNDS; round++) {
      create("firsts", "k INT PRIMARY KEY, n INT");
      String rows = list(8, _ -> "(%d, %d)".formatted(random.nextInt(3), random.nextInt(100)));
      String source =
          pick(
              "SELECT * FROM (VALUES %s) v (k, n) ORDER BY n DESC",
              "SELECT * FROM (VALUES %s) v (k, n) ORDER BY n %% 7, n LIMIT 5",
              "VALUES (1, (SELECT 100)), %s");
      both("INSERT INTO firsts " + source.formatted(rows) + " ON CONFLICT DO NOTHING");
      both("TABLE firsts");
    }
  }

  @Test
  void defaultsFollowTheWritersZone() throws SQLException {
    for (int round = 0; round < ROUNDS; round++) {
      String type = pick("TIMESTAMP", "TIMESTAMPTZ", "DATE");
      String value =
          pick("#", "date_trunc('day', #)", "# + INTERVAL '6 months'", "#::date", "#::timestamp")
              .replace("#", pick("now()", "current_date", "localtimestamp"));
      both(setZone(pick("UTC", "Asia/Tokyo", "America/New_York")));
      create("dated", "given %1$s, taken %1$s DEFAULT (%2$s)".formatted(type, value));
      both(setZone(pick("UTC", "Pacific/Kiritimati", "America/Los_Angeles")));
      both("INSERT INTO dated (given) VALUES (" + value + ")");
      both("SELECT given = taken FROM dated");
    }
  }

  @Test
  void timesOfBothKindsCompareAlikeWhenTheClocksChange() throws SQLException {
    for (int round = 0; round < ROUNDS; round++) {
      fillAround(CHANGES.get(random.nextInt(CHANGES.size())));
      for (int query = 0; query < 4; query++) {
        both(
            "SELECT id FROM times WHERE %s %s %s (SELECT %s FROM times WHERE id %% 4 = %d)"
                .formatted(
                    pick("instant", "local"),
                    pick("<", "<=", "=", ">", ">="),
                    pick("ANY", "ALL"),
                    pick("instant", "local"),
                    query));
      }
    }
  }

  @Test
  void arraysKeepTheTypeThatTheyAreDeclaredWith() throws SQLException {
    for (int round = 0; round < ROUNDS; round++) {
      fillAround(CHANGES.get(random.nextInt(CHANGES.size())));
      String type = pick("timestamp", "timestamptz", "date");
      Object[] elements =
          rows(
                  postgres,
                  "SELECT (%s)::%s::text FROM times WHERE id < 5"
                      .formatted(pick("instant", "local", "instant AT TIME ZONE 'UTC'"), type))
              .toArray();
      String query =
          "SELECT id FROM times WHERE %s %s (?) ORDER BY id"
              .formatted(pick("instant", "local", "local::date"), pick("= ANY", "< ALL", "> ANY"));
      assertThat(withArray(dunlin, query, type, elements))
          .as("seed %d, after %s: %s of %s", SEED, history, query, type)
          .isEqualTo(withArray(postgres, query, type, elements));
    }
  }

  /** Each bound is the first instant at which the clocks have reached it. */
  @Test
  void windowsHoldTheirRowsWhenTheClocksChange() throws SQLException {
    for (int round = 0; round < ROUNDS; round++) {
      Change change = CHANGES.get(random.nextInt(CHANGES.size()));
      fillAround(change);
      String size = "INTERVAL '%s minutes'".formatted(pick("45", "90", "120", "1440"));
      String offset = "INTERVAL '%s minutes'".formatted(pick("0", "15", "90", "150"));
      compare(
          "SELECT id, window_start, window_end FROM TUMBLE(times, instant, %s, %s, '%s')"
              .formatted(size, offset, change.zone()),
          """
          WITH clock AS (
            SELECT at, max(at::timestamp) OVER (ORDER BY at) AS reached
            FROM generate_series(%1$s - INTERVAL '30 hours', %1$s + INTERVAL '30 hours', '15 min') at)
          SELECT id, (SELECT min(at) FROM clock WHERE reached >= bound),
            (SELECT min(at) FROM clock WHERE reached >= bound + %2$s)
          FROM times JOIN clock ON at = instant,
            date_bin(%2$s, reached, TIMESTAMP '2001-01-01' + %3$s) bound\
          """
              .formatted("TIMESTAMPTZ '" + change.at() + "'", size, offset));
    }
  }

  /** Goes to the zone, and fills a table with instants and readings from around the change. */
  private void fillAround(Change change) throws SQLException {
    history.clear();
    both(setZone(change.zone()));
    create("times", "id INT PRIMARY KEY, instant TIMESTAMPTZ, local TIMESTAMP");
    both(
        "INSERT INTO times VALUES "
            + list(
                12,
                id ->
                    "(%1$d, %2$s + %3$d * INTERVAL '15 min', %2$s::timestamp + %4$d * INTERVAL '15 min')"
                        .formatted(
                            id,
                            "TIMESTAMPTZ '" + change.at() + "'",
                            random.nextInt(-6, 7),
                            random.nextInt(-6, 7))));
  }

  private void create(String table, String columns) throws SQLException {
    run(dunlin, "DROP TABLE IF EXISTS " + table);
    run(postgres, "DROP TABLE IF EXISTS " + table);
    both("CREATE TABLE %s (%s)".formatted(table, columns));
  }

  private void both(String sql) throws SQLException {
    compare(sql, sql);
  }

  private void compare(String ours, String theirs) throws SQLException {
    history.add(ours);
    assertThat(Answer.of(dunlin, ours, DATA_ERROR))
        .as("seed %d: %s", SEED, history.subList(Math.max(0, history.size() - 7), history.size()))
        .isEqualTo(Answer.of(postgres, theirs, DATA_ERROR));
  }

  private static List<String> withArray(Connection db, String sql, String type, Object[] elements)
      throws SQLException {
    try (PreparedStatement statement = db.prepareStatement(sql)) {
      statement.setArray(1, db.createArrayOf(type, elements));
      return rows(statement.executeQuery());
    }
  }

  private static String setZone(String zone) {
    return "SET TIME ZONE '" + zone + "'";
  }

  private static String list(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(", "));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
