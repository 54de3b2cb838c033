package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlException;
import dev.dunlin.testkit.LikeTypes;
import dev.dunlin.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares arrays, lists and ordered aggregates with PostgreSQL's, for each pair of like types. */
class RandomArraysTest {
  /** Each is over a and xs of one type, and b and ys of the type OTHER. */
  private static final List<String> QUERIES =
      """
      SELECT a = ANY (ys), a < ANY (ys), a <> ALL (ys), a >= ALL (ys) FROM T ORDER BY id
      SELECT a IN (b, ?), a IN (b, xs[1]), a IN (?::OTHER, ?), a NOT IN (?, ?) FROM T ORDER BY id
      SELECT a = ANY (ARRAY[b, ?]), a <= ALL (ARRAY[b, xs[1]]), ? = ANY (xs) FROM T ORDER BY id
      SELECT b = ANY (ARRAY[a, ys[1]]), ? = ANY (ARRAY[a, b]), ? IN (a, b) FROM T ORDER BY id
      SELECT ARRAY[a, b], ARRAY[a, b, ?]::OTHER[], ARRAY[a, b]::text[] FROM T ORDER BY id
      SELECT xs::OTHER[], xs::text[], a = ANY (ARRAY[a, ?]::OTHER[]) FROM T ORDER BY id
      SELECT array_position(xs, a), array_remove(xs, a), xs || a, xs @> ARRAY[a] FROM T ORDER BY id
      SELECT array_agg(id ORDER BY a, b DESC, id), array_agg(id ORDER BY xs DESC, id) FROM T
      SELECT id, array_position((SELECT array_agg(DISTINCT a) FROM T), a) FROM T ORDER BY id
      SELECT array_agg(DISTINCT a) FROM T GROUP BY id ORDER BY id
      SELECT percentile_disc(ARRAY[0, 1]) WITHIN GROUP (ORDER BY a) FROM T GROUP BY id ORDER BY id
      SELECT unnest(xs) FROM T
      SELECT array_agg(x) FROM (SELECT * FROM T) t, unnest(xs) x
      """
          .lines()
          .toList();

  private final long seed = Long.getLong("seed", 1);
  private final Random random = new Random(seed);
  private final TestDatabase dunlin = new TestDatabase();
  private final List<String> differences = new ArrayList<>();
  private int tableCount;

  @Test
  void answersAreTheSame() throws SQLException {
    try (Connection postgres = PostgresServer.shared().connect()) {
      for (LikeTypes family : LikeTypes.ALL) {
        for (String one : family.types()) {
          for (String other : family.types()) {
            for (String sql : statements(family, one, other)) {
              compare(sql, Outcome.of(postgres, sql), one + " and " + other);
            }
          }
        }
      }
    }
    assertThat(String.join("\n", differences)).as("seed %d", seed).isEmpty();
  }

  private void compare(String sql, Outcome expected, String types) {
    Object actual;
    try {
      actual = dunlin.run(sql).rows();
    } catch (SqlException error) {
      actual = error;
    }
    if (!expected.rows().equals(actual)) {
      differences.add("%s: %s gave %s, not %s".formatted(types, sql, actual, expected.rows()));
    }
  }

  private List<String> statements(LikeTypes family, String one, String other) {
    List<String> all = new ArrayList<>();
    all.add("CREATE TABLE T (id INT PRIMARY KEY, a ONE, b OTHER, xs ONE[], ys OTHER[])");
    all.add(
        "INSERT INTO T VALUES "
            + LikeTypes.list(
                12,
                id ->
                    "(%d, ?, ?, %s::ONE[], %s::OTHER[])"
                        .formatted(id, LikeTypes.array(random), LikeTypes.array(random))));
    all.addAll(QUERIES);
    String table = "t" + tableCount++;
    return all.stream()
        .map(sql -> sql.replaceAll("\\bT\\b", table).replace("ONE", one).replace("OTHER", other))
        .map(sql -> family.withValues(sql, random))
        .toList();
  }
}
