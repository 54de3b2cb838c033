package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlException;
import dev.dunlin.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares arrays, lists and ordered aggregates with PostgreSQL's, for each pair of like types. */
class RandomArraysTest {
  /** Types that can be compared, and texts that are values of them all. */
  private record Family(List<String> types, List<String> values) {
    Family(String types, String values) {
      this(List.of(types.split(";", -1)), List.of(values.split(";", -1)));
    }
  }

  private static final List<Family> FAMILIES =
      List.of(
          new Family("int;bigint;numeric;real", "0;-1;9;10;16777216;16777217"),
          new Family("numeric;numeric(9,2);real;float8", "0.1;0.10;1.005;-0;0;123456.78"),
          new Family("char(4);bpchar;varchar(6);text", "SE;SE ;SE\t;; ;NULL;a,\"b;é"),
          new Family(
              "date;timestamp;timestamp(0)",
              "2027-01-04;2027-01-04 23:59:59.7;2027-01-05;999-01-01"),
          new Family("time;time(0)", "09:00;10:00;09:59:59.6;00:00"),
          new Family("interval", "30 days;1 mon;720 hours;-1 day;9 days"),
          new Family("inet;cidr", "9.0.0.1;10.0.0.0/8;10.0.0.0/7;10.0.0.0;::1;::/0;0.0.0.0/0"),
          new Family("bytea", "\\x;\\x00;\\x0a;\\xff;\\x0900"),
          new Family(
              "jsonb", "null;9;10;9.0;\"a\";false;[];[[]];[2];[1,1];{};{\"b\":1};{\"aa\":1}"));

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
      for (Family family : FAMILIES) {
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

  private List<String> statements(Family family, String one, String other) {
    List<String> all = new ArrayList<>();
    all.add("CREATE TABLE T (id INT PRIMARY KEY, a ONE, b OTHER, xs ONE[], ys OTHER[])");
    all.add(
        "INSERT INTO T VALUES "
            + list(12, id -> "(%d, ?, ?, %s::ONE[], %s::OTHER[])".formatted(id, array(), array())));
    all.addAll(QUERIES);
    String table = "t" + tableCount++;
    return all.stream()
        .map(sql -> sql.replaceAll("\\bT\\b", table).replace("ONE", one).replace("OTHER", other))
        .map(sql -> withValues(sql, family))
        .toList();
  }

  private String withValues(String sql, Family family) {
    return sql.chars()
        .mapToObj(letter -> letter == '?' ? value(family) : Character.toString(letter))
        .collect(Collectors.joining());
  }

  private String value(Family family) {
    List<String> values = family.values();
    return random.nextInt(8) == 0 ? "NULL" : "'" + values.get(random.nextInt(values.size())) + "'";
  }

  private String array() {
    return random.nextInt(8) == 0 ? "NULL" : "ARRAY[" + list(random.nextInt(4), _ -> "?") + "]";
  }

  private static String list(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(", "));
  }
}
