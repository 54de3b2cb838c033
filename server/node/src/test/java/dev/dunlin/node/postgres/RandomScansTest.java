package dev.dunlin.node.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Scans skip columns, runs and rows, and reads and builds still give PostgreSQL's answers. Blocks
 * and steps are tiny, so a few thousand rows make many runs, and builds read ahead.
 */
class RandomScansTest {
  @RegisterExtension static final SqlCluster CLUSTER = SqlCluster.withTinySegments();

  private static final long SEED = Long.getLong("dunlin.seed", 1);
  private static final int ROUNDS = Integer.getInteger("dunlin.rounds", 12);
  private static final int ROUND_ROWS = 300;
  private static final int READS_IN_A_ROUND = 12;
  private static final int VIEWS_KEPT = 4;
  private static final Pattern DIVISION = Pattern.compile("22012");

  private final Random random = new Random(SEED);
  private final List<String> numbers = new ArrayList<>(List.of("id", "n", "old"));
  private Connection dunlin;
  private Connection postgres;
  private int rowCount;

  @ParameterizedTest
  @ValueSource(strings = {"id INT PRIMARY KEY", "id INT"})
  void randomConditionsInReadsAndBuilds(String key) throws SQLException {
    try (Connection ours = CLUSTER.connect(0);
        Connection theirs = PostgresServer.shared().connect()) {
      dunlin = ours;
      postgres = theirs;
      both("DROP TABLE IF EXISTS t CASCADE");
      both(
          "CREATE TABLE t (%s, old INT, at TIMESTAMP, n INT, word TEXT, due TIMESTAMP)"
              .formatted(key));
      insert(5 * ROUND_ROWS);
      Deque<String> views = new ArrayDeque<>();
      for (int round = 0; round < ROUNDS; round++) {
        if (round % 3 == 1 && round < 12) {
          while (!views.isEmpty()) {
            drop(views.removeFirst());
          }
          migrate(round / 3);
        }
        views.addAll(buildUnderChanges(round));
        for (int read = 0; read < READS_IN_A_ROUND; read++) {
          both(query());
        }
        for (String view : views) {
          both("SELECT * FROM " + view);
        }
        while (views.size() > VIEWS_KEPT) {
          drop(views.removeFirst());
        }
      }
    }
  }

  private void migrate(int number) throws SQLException {
    switch (number) {
      case 0 -> {
        both("ALTER TABLE t ADD extra INT DEFAULT 5");
        numbers.add("extra");
      }
      case 1 -> both("ALTER TABLE t ALTER n TYPE BIGINT");
      case 2 -> {
        both("ALTER TABLE t DROP old");
        numbers.remove("old");
      }
      default ->
          execute(
              dunlin,
              "ALTER TABLE t SET (event_time = 'due', retention = '50 years', timezone = 'UTC')");
    }
  }

  /** Two views share a scan, while rows on both sides of its cursor change. */
  private List<String> buildUnderChanges(int round) throws SQLException {
    List<String> names = List.of("a" + round, "b" + round);
    List<CompletableFuture<Void>> builds = new ArrayList<>();
    for (String name : names) {
      String definition = "VIEW %s AS %s".formatted(name, query());
      execute(postgres, "CREATE " + definition);
      builds.add(
          CompletableFuture.runAsync(
              () -> {
                try (Connection own = CLUSTER.connect(1)) {
                  execute(own, "CREATE MATERIALIZED " + definition);
                } catch (SQLException e) {
                  throw new IllegalStateException(definition, e);
                }
              },
              Thread::startVirtualThread));
      correct();
    }
    insert(ROUND_ROWS);
    correct();
    builds.forEach(CompletableFuture::join);
    return names;
  }

  /** Times rise with the ids, so each run has narrow bounds until corrections come. */
  private void insert(int count) throws SQLException {
    for (int end = rowCount + count; rowCount < end; rowCount += ROUND_ROWS) {
      both(
          """
          INSERT INTO t (id, at, n, word, due)
          SELECT i, CASE WHEN i %% %d > 0 THEN TIMESTAMP '2020-01-01' + i * INTERVAL '1 minute' END,
                 nullif(i * 7 %% 20, 3), nullif('w' || i %% 6, 'w0'), TIMESTAMP '2020-01-01' + i / 2 * INTERVAL '2 minutes'
          FROM generate_series(%d, %d) i\
          """
              .formatted(50 + random.nextInt(3000), rowCount + 1, rowCount + ROUND_ROWS));
    }
  }

  private void correct() throws SQLException {
    String some = " WHERE id %% %d = %d".formatted(15 + random.nextInt(40), random.nextInt(15));
    both("DELETE FROM t WHERE id %% 97 = %d".formatted(random.nextInt(97)));
    both(
        "UPDATE t SET "
            + pick(
                "at = " + time(),
                "at = NULL",
                "due = due - INTERVAL '5 hours'",
                "word = 'w9', n = NULL",
                numbers.get(1 + random.nextInt(numbers.size() - 1)) + " = id % 11")
            + some);
  }

  private String query() {
    String number = number();
    return switch (random.nextInt(6)) {
      case 0 -> "SELECT count(*) AS total FROM t WHERE " + condition(2);
      case 1 -> "SELECT id, word, at FROM t WHERE " + condition(2);
      case 2 ->
          "SELECT word, min(%s) AS least, max(at) AS latest, count(*) AS total FROM t WHERE %s GROUP BY 1"
              .formatted(number, condition(2));
      case 3 -> "SELECT %s AS one FROM t WHERE %s".formatted(number, condition(1));
      // Only a row that passes may fail the query, and not one that has been corrected since.
      case 4 ->
          "SELECT id, 1000 / (%s - %d) AS part FROM t WHERE %s"
              .formatted(number, random.nextInt(30), condition(1));
      default ->
          "SELECT id FROM t WHERE at > %s AND 100 / (%s - %d) > 3"
              .formatted(time(), number, random.nextInt(30));
    };
  }

  private String condition(int depth) {
    if (depth > 0 && random.nextInt(3) > 0) {
      return pick("(%s AND %s)", "(%s AND %s)", "(%s OR %s)", "NOT (%s OR %s)")
          .formatted(condition(depth - 1), condition(depth - 1));
    }
    String comparison = pick("<", "<=", "=", "<>", ">=", ">");
    String column = pick("at", "at", "due");
    return pick(
        "%s %s %s".formatted(column, comparison, time()),
        "%s %s %s".formatted(time(), comparison, column),
        "%s BETWEEN %s AND %s".formatted(column, time(), time()),
        "%s %s %s::timestamptz".formatted(column, comparison, time()),
        "%s %s DATE '2020-01-02'".formatted(column, comparison),
        "%s %s %d".formatted(number(), comparison, random.nextInt(20)),
        "%s IN (5, %d, NULL)".formatted(number(), random.nextInt(20)),
        "word %s 'w%d'".formatted(pick("=", "<>"), random.nextInt(10)),
        "word LIKE '%%%d'".formatted(random.nextInt(10)),
        "%s IS %s".formatted(pick("at", "word", number()), pick("NULL", "NOT NULL")),
        "at < due");
  }

  private String time() {
    return "(TIMESTAMP '2020-01-01' + INTERVAL '%d minutes')"
        .formatted(random.nextInt(rowCount + 9));
  }

  private String number() {
    return numbers.get(random.nextInt(numbers.size()));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private void drop(String view) throws SQLException {
    execute(dunlin, "DROP MATERIALIZED VIEW " + view);
    execute(postgres, "DROP VIEW " + view);
  }

  private void both(String sql) throws SQLException {
    assertThat(Answer.of(dunlin, sql, DIVISION))
        .as("seed %d: %s", SEED, sql)
        .isEqualTo(Answer.of(postgres, sql, DIVISION));
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
