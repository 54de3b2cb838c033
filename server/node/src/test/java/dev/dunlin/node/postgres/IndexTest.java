package dev.dunlin.node.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Reads through indexes give PostgreSQL's answers, whatever has happened to their relations. */
class IndexTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final long SEED = Long.getLong("dunlin.seed", 1);
  private static final int ROUNDS = Integer.getInteger("dunlin.rounds", 8);
  private static final Pattern ANY_ERROR = Pattern.compile(".....");

  /** Each column's value for a number from 0 to 99. */
  private static final Map<String, String> VALUES =
      new TreeMap<>(
          Map.of(
              "card", "(%s %% 9 - 2)",
              "big", "((%s - 50) * 40000000000)",
              "amount", "((%s - 10) * 1.25)",
              "score", "((%s - 50) / 8.0::float8)",
              "device", "('device-' || %s %% 30)",
              "at", "(TIMESTAMP '1999-12-01' + (%1$s * %1$s * %1$s) * INTERVAL '7 seconds')"));

  private final Random random = new Random(SEED);
  private Connection dunlin;
  private Connection postgres;

  @BeforeEach
  void fill() throws SQLException {
    dunlin = CLUSTER.connect(0);
    postgres = PostgresServer.shared().connect();
    both("DROP TABLE IF EXISTS pay, cards, notes CASCADE");
    both(
        "CREATE TABLE pay (id INT PRIMARY KEY, amount NUMERIC(8, 2), at TIMESTAMP, big BIGINT,"
            + " card INT, device TEXT, score FLOAT8)");
    both("CREATE TABLE cards (id INT PRIMARY KEY, holder TEXT)");
    both("INSERT INTO cards SELECT i, 'holder ' || i FROM generate_series(0, 9) i");
    String values =
        VALUES.values().stream()
            .map(value ->
                value.formatted(
                    "nullif((i * i / %d + i) %% 100, 17)".formatted(2 + random.nextInt(50))))
            .collect(Collectors.joining(", "));
    both("INSERT INTO pay SELECT i, " + values + " FROM generate_series(1, 400) i");
  }

  @AfterEach
  void close() throws SQLException {
    dunlin.close();
    postgres.close();
  }

  @Test
  void randomReadsUnderCorrections() throws SQLException {
    view(
        "spend AS SELECT card, device, sum(amount) AS amount, max(at) AS at, min(id) AS id,"
            + " min(big) AS big, max(score) AS score FROM pay GROUP BY 1, 2");
    for (String terms :
        List.of(
            "(card, at)",
            "(at)",
            "(amount)",
            "(big)",
            "(score)",
            "(device)",
            "(device, card, amount)")) {
      lines("CREATE INDEX ON pay " + terms);
      lines("CREATE INDEX ON spend " + terms);
    }
    Set<String> ways = new TreeSet<>();
    for (int round = 0; round < ROUNDS; round++) {
      String column = anyColumn();
      both(
          "UPDATE pay SET %s = %s WHERE id %% 5 = 1 AND %s"
              .formatted(column, constant(column), condition()));
      both("DELETE FROM pay WHERE id %% 97 = %d AND %s".formatted(round, condition()));
      for (int read = 0; read < 40; read++) {
        String rows =
            "FROM %s WHERE %s AND %s"
                .formatted(pick("pay", "pay", "spend"), condition(), condition());
        String first =
            " ORDER BY %s%s%s, id LIMIT %d OFFSET %s"
                .formatted(
                    anyColumn(),
                    pick("", " DESC"),
                    pick("", " NULLS FIRST", " NULLS LAST"),
                    random.nextInt(9),
                    pick("0", "0", "3"));
        String query =
            pick(
                "SELECT * " + rows,
                "SELECT * " + rows + first,
                "SELECT * " + rows + first,
                "SELECT %s(%s) %s".formatted(pick("min", "max"), anyColumn(), rows),
                "SELECT p.id, holder FROM (SELECT * %s%s) p %s JOIN cards c ON c.id = p.card"
                    .formatted(rows, first, pick("", "LEFT")),
                "SELECT p.id, (SELECT count(*) FROM pay e WHERE e.device = p.device) FROM (SELECT * %s) p"
                    .formatted(rows));
        both(query);
        paths(query).forEach(path -> ways.add(path.replaceAll(" using.*", "")));
      }
    }
    assertThat(ways)
        .contains(
            "Index lookup pay",
            "Index range pay",
            "Index order pay",
            "Index lookup spend",
            "Index range spend",
            "Index order spend",
            "Lookup cards by key");
  }

  @Test
  void anIndexFollowsItsTablesChanges() throws SQLException {
    both("CREATE INDEX ON pay (card, at)");
    both("ALTER TABLE pay RENAME card TO pan");
    both("ALTER INDEX pay_card_at_idx RENAME TO by_card");
    String query = "SELECT * FROM pay WHERE pan = 3";
    for (String change :
        List.of(
            "ADD note TEXT DEFAULT 'none'",
            "DROP device",
            "ALTER pan TYPE BIGINT",
            "ALTER amount TYPE NUMERIC(12, 2)")) {
      both("ALTER TABLE pay " + change);
      both(
          "UPDATE pay SET note = note || '!', pan = 3 WHERE pan = 4 AND id < "
              + 10 * change.length());
      finds(query, "Index lookup pay using by_card");
      both(query + " AND note <> 'none' ORDER BY at, id LIMIT 2");
    }
    both("SELECT indexdef FROM pg_indexes WHERE indexname = 'by_card'");
    both("ALTER TABLE pay DROP at");
    both("SELECT indexname::text FROM pg_indexes WHERE tablename = 'pay'");
    finds(query, "Scan pay");
  }

  @Test
  void anIndexFollowsItsViewsReplace() throws SQLException {
    lines("CREATE MATERIALIZED VIEW large AS SELECT id, card FROM pay WHERE amount > 100");
    lines("CREATE INDEX ON large (card)");
    lines(
        "CREATE OR REPLACE MATERIALIZED VIEW large AS SELECT device, id, card FROM pay WHERE amount > 50");
    assertThat(paths("SELECT * FROM large WHERE card = 3"))
        .containsExactly("Index lookup large using large_card_idx");
    assertThat(lines("SELECT device || id FROM large WHERE card = 3"))
        .isNotEmpty()
        .isEqualTo(lines("SELECT device || id FROM pay WHERE card = 3 AND amount > 50"));
    assertThatThrownBy(
            () -> lines("CREATE OR REPLACE MATERIALIZED VIEW large AS SELECT id FROM pay"))
        .hasMessageContaining("It would break index large_card_idx");
    lines("DROP MATERIALIZED VIEW large");
    assertThat(lines("SELECT name FROM dunlin.queries")).isEmpty();
  }

  @Test
  void largeLeavesAreReadWhole() throws SQLException {

    both(
        "INSERT INTO pay (id, card, big) SELECT i, 50, i % 2 * (i % 2000) FROM generate_series(1000, 200000) i");
    both("CREATE INDEX by_card ON pay (card, big)");
    both("DELETE FROM pay WHERE id IN (5000, 5001)");
    finds("SELECT count(*), sum(id) FROM pay WHERE card = 50", "Index lookup pay using by_card");
    finds(
        "SELECT count(*), sum(id) FROM pay WHERE card = 50 AND big = 0",
        "Index lookup pay using by_card");
  }

  @Test
  void aRowWhoseTermHasFailedFailsEveryLookup() throws SQLException {
    lines("CREATE MATERIALIZED VIEW shares AS SELECT id, 12 / card AS share FROM pay");
    lines("CREATE INDEX ON shares (share)");
    assertThatThrownBy(() -> lines("SELECT id FROM shares WHERE share = 4"))
        .hasMessageContaining("division by zero");
    lines("DELETE FROM pay WHERE card = 0");
    assertThat(lines("SELECT id FROM shares WHERE share = 4"))
        .isEqualTo(lines("SELECT id FROM pay WHERE card = 3"));
  }

  @Test
  void expressionsPartsHashesAndKeylessRows() throws SQLException {
    both("CREATE INDEX loud ON pay (upper(device)) WHERE amount > 50");
    finds(
        "SELECT id FROM pay WHERE upper(device) = 'DEVICE-3' AND amount > 50",
        "Index lookup pay using loud");
    finds("SELECT id FROM pay WHERE upper(device) = 'DEVICE-3'", "Scan pay");
    both("CREATE TABLE notes AS SELECT card, device FROM pay");
    both("CREATE INDEX CONCURRENTLY IF NOT EXISTS hashed ON notes USING hash (card)");
    both("UPDATE notes SET card = 3 WHERE card = 4");
    finds("SELECT * FROM notes WHERE card = 3", "Index lookup notes using hashed");
    finds("SELECT * FROM notes WHERE card > 3", "Scan notes");
  }

  @Test
  void aTransactionSeesItsOwnRowsAndMayRollAnIndexBack() throws SQLException {
    both("CREATE INDEX kept ON pay (card)");
    for (String sql :
        List.of(
            "BEGIN",
            "CREATE INDEX gone ON pay (device)",
            "UPDATE pay SET card = 3 WHERE id < 20",
            "SELECT id FROM pay WHERE card = 3",
            "SELECT p.id FROM cards c JOIN pay p ON p.card = c.id WHERE c.id = 3",
            "SELECT holder FROM cards c JOIN pay p ON p.card = c.id WHERE p.id = 7",
            "ROLLBACK",
            "DROP INDEX gone",
            "DROP TABLE kept",
            "DROP INDEX pay",
            "TABLE kept",
            "CREATE INDEX kept ON pay (at)",
            "CREATE INDEX ON pay (nothing)",
            "DROP INDEX kept")) {
      both(sql);
    }
  }

  @Test
  void viewsAreFoundByTheirKeysAndJoinsFromAFewRowsLookUp() throws SQLException {
    view(
        "holders AS SELECT c.id, holder, count(*) AS n FROM cards c JOIN pay ON card = c.id GROUP BY c.id");
    finds("SELECT * FROM holders WHERE id = 3", "Lookup holders by key");
    view("steps AS SELECT id, card, lag(at) OVER (PARTITION BY card ORDER BY id) FROM pay");
    both("UPDATE pay SET card = NULL WHERE id = 8");
    finds("SELECT * FROM steps WHERE id = 77", "Lookup steps by key");
    both("SELECT * FROM steps WHERE id IN (8, 9)");
    both("CREATE INDEX by_card ON pay (card, at)");
    finds(
        "SELECT holder, e.id FROM pay p JOIN holders h ON h.id = p.card JOIN pay e ON e.card = h.id WHERE p.id IN (5, 6, 7)",
        "Lookup pay by key",
        "Lookup holders by key",
        "Index lookup pay using by_card");
  }

  @Test
  void aSubscriberFollowsOneCard() throws SQLException {
    lines("DELETE FROM pay WHERE id > 3");
    lines("UPDATE pay SET card = id");
    lines("CREATE INDEX ON pay (card)");
    try (Connection other = CLUSTER.connect(1);
        Statement follower = other.createStatement()) {
      follower.execute("BEGIN");
      follower.execute("DECLARE c CURSOR FOR SUBSCRIBE pay WHERE card = 1");
      assertThat(changes(follower, 1)).containsExactly("insert 1 1");
      lines("UPDATE pay SET amount = 5 WHERE id < 3");
      lines("UPDATE pay SET card = 1 WHERE id = 2");
      lines("UPDATE pay SET card = 9 WHERE id = 1");
      lines("DELETE FROM pay");
      assertThat(changes(follower, 4))
          .containsExactly("replace 1 1", "insert 2 1", "delete 1 1", "delete 2 1");
    }
    assertThatThrownBy(() -> lines("SUBSCRIBE pay WHERE card = 1 WITHOUT SNAPSHOT"))
        .hasMessageContaining("Start from a snapshot");
  }

  private static List<String> changes(Statement follower, int count) throws SQLException {
    List<String> changes = new ArrayList<>();
    while (changes.size() < count) {
      try (ResultSet rows = follower.executeQuery("FETCH 100 FROM c")) {
        while (rows.next()) {
          if (!rows.getString("_op").equals("progress")) {
            changes.add(
                rows.getString("_op") + " " + rows.getInt("id") + " " + rows.getInt("card"));
          }
        }
      }
    }
    return changes;
  }

  private String condition() {
    String column = anyColumn();
    return pick(
        "true",
        "id % 3 > 0",
        "card = " + constant("card"),
        "at > %s AT TIME ZONE 'UTC'".formatted(constant("at")),
        "%s IN (%s, %s)".formatted(column, constant(column), constant(column)),
        "%s = %s".formatted(column, constant(column)),
        "%s %s %s".formatted(column, pick("<", "<=", ">", ">="), constant(column)),
        "%s %s %s".formatted(constant(column), pick("<", "<=", ">", ">="), column),
        "%s BETWEEN %s AND %s".formatted(column, constant(column), constant(column)));
  }

  private String anyColumn() {
    return pick(
        "at",
        pick(VALUES.keySet().toArray(String[]::new)),
        pick(VALUES.keySet().toArray(String[]::new)));
  }

  private String constant(String column) {
    return VALUES.get(column).formatted(random.nextInt(100));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private void view(String definition) throws SQLException {
    lines("CREATE MATERIALIZED VIEW " + definition);
    Answer.of(postgres, "CREATE VIEW " + definition, Pattern.compile("none"));
  }

  private void finds(String query, String... paths) throws SQLException {
    both(query);
    assertThat(paths(query)).as(query).containsExactly(paths);
  }

  private List<String> paths(String query) throws SQLException {
    return lines("EXPLAIN " + query).stream()
        .map(String::strip)
        .filter(line -> line.matches("(Scan|Lookup|Index) .*"))
        .toList();
  }

  private void both(String sql) throws SQLException {
    assertThat(Answer.of(dunlin, sql, ANY_ERROR))
        .as("seed %d: %s", SEED, sql)
        .isEqualTo(Answer.of(postgres, sql, ANY_ERROR));
  }

  private List<String> lines(String sql) throws SQLException {
    List<String> lines = new ArrayList<>();
    try (Statement statement = dunlin.createStatement()) {
      if (statement.execute(sql)) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          lines.add(rows.getString(1));
        }
      }
    }
    return lines;
  }
}
