package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import dev.dunlin.sql.relational.UniqueKeys;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Statements that grow are either run or refused for their size, and never overflow a stack. */
class LimitsTest {
  /** Half of the JVM's usual stack, to leave the callers room. */
  private static final long STACK_BYTES = 512 << 10;

  private static final List<IntFunction<String>> GROWING =
      List.of(
          n -> "SELECT " + nest("(", "1", ")", n),
          n -> "SELECT " + nest("NOT ", "x > 1", "", n) + " FROM a",
          n -> "SELECT " + nest("- ", "x", "", n) + " FROM a",
          n -> "SELECT " + nest("", "x", " + y", n) + " FROM a",
          n -> "SELECT " + nest("", "x", "::text::int", n) + " FROM a",
          n -> "SELECT " + nest("", "x", " IS NULL", n) + " FROM a",
          n -> "SELECT " + nest("abs(", "x", ")", n) + " FROM a",
          n -> "SELECT " + nest("CASE WHEN x > 1 THEN ", "x", " END", n) + " FROM a",
          n -> "SELECT " + nest("", "(x > 1)", " BETWEEN false AND true", n) + " FROM a",
          n -> "SELECT " + nest("(", "x > 1", " ) BETWEEN false AND true", n) + " FROM a",
          n -> "SELECT " + nest("(SELECT ", "1", ")", n),
          n -> nest("(", "SELECT 1", ")", n),
          n -> nest("SELECT x + 1 AS x FROM (", "TABLE a", ") s", n),
          n -> nest("SELECT x * 0 + x AS x FROM (", "TABLE a", ") s", n),
          n -> nest("SELECT max(x) AS x FROM (", "TABLE a", ") s", n),
          n -> nest("SELECT x FROM a WHERE x IN (", "SELECT 1", ")", n),
          n -> nest("", "SELECT 1", " EXCEPT SELECT 2", n),
          n -> nest("", "SELECT 1", " UNION ALL SELECT 2", n),
          n -> "SELECT 1 FROM nothing" + each(n, " JOIN nothing t%d USING (id)"),
          n -> "SELECT 1 FROM nothing" + each(n, ", nothing t%d"),
          n -> "SELECT 1 FROM a" + each(n, " LEFT JOIN a t%d ON t%1$d.id + 1 = a.id"),
          n ->
              "SELECT 1 FROM nothing n JOIN a ON "
                  + nest("NOT ", "n.x > a.x", "", n)
                  + each(n, " JOIN a t%d ON t%1$d.id = n.id"),
          n -> "SELECT 1" + each(n, ", x IN (SELECT %d)") + " FROM a",
          n -> "SELECT 1" + each(n, ", rank() OVER (ORDER BY x + %d)") + " FROM a",
          n -> "SELECT 1" + each(n, ", sum(x + %d)") + " FROM a",
          n ->
              "WITH s0 AS (TABLE nothing)"
                  + each(n, ", s%d AS (TABLE s%d UNION ALL TABLE s%2$d)")
                  + " TABLE s"
                  + n,
          n ->
              "WITH s0 AS (TABLE a)"
                  + each(n, ", s%d AS (SELECT x + 1 AS x FROM s%d WHERE x > 0)")
                  + " TABLE s"
                  + n);

  @TestFactory
  Stream<DynamicTest> growingStatementsRunUntilTheyAreRefused() {
    return GROWING.stream()
        .map(shape -> DynamicTest.dynamicTest(shape.apply(2), () -> grow(shape)));
  }

  @Test
  void longFlatListsAreTaken() {
    TestDatabase database = TestDatabase.loaded();
    database.run("INSERT INTO nothing VALUES (0, 0)" + each(10_000, ", (%d, %d)"));
    assertThat(
            database
                .run("SELECT id FROM nothing WHERE id IN (-1" + each(20_000, ", %d") + ")")
                .rows())
        .hasSize(10_000);
    assertThat(
            database.run("SELECT id FROM nothing WHERE false" + each(5_000, " OR x = %d")).rows())
        .hasSize(5_000);
    assertThat(database.run("SELECT 0" + each(500, " UNION ALL SELECT %d")).rows()).hasSize(501);
  }

  @Test
  void tooMuchTextIsRefused() {
    assertThatThrownBy(() -> Sql.parse("SELECT 1" + ",1".repeat(600_000)))
        .hasMessage("the SQL text has more than 1000000 tokens");
    assertThatThrownBy(() -> TestDatabase.loaded().run("SELECT 1 AS " + "é".repeat(32)))
        .hasMessage("a name can have at most 63 bytes");
  }

  private static void grow(IntFunction<String> shape)
      throws InterruptedException, ExecutionException {
    TestDatabase database = TestDatabase.loaded();
    FutureTask<List<String>> states =
        new FutureTask<>(() ->
            IntStream.of(2, 8, 14, 30, 48, 62, 96, 160, 480, 30_000)
                .mapToObj(size -> state(database, shape.apply(size)))
                .toList());
    Thread.ofPlatform().stackSize(STACK_BYTES).start(states);
    assertThat(states.get())
        .as(shape.apply(2))
        .startsWith("ran", "ran")
        .endsWith("54")
        .containsOnly("ran", "54");
  }

  private static String state(TestDatabase database, String sql) {
    try {
      database.run(sql);
      database.catalog.bind("EXPLAIN " + sql);
      Rel plan = ((Statement.Select) database.catalog.bind(sql)).query().rows();
      assertThat(
              Set.of(plan)
                  .contains(Rels.mapExpressions(plan, part -> part.mapLeaves(leaf -> leaf))))
          .isTrue();
      UniqueKeys.of(plan, database.catalog);
      return "ran";
    } catch (SqlException refused) {
      return refused.state().substring(0, 2);
    }
  }

  private static String nest(String before, String core, String after, int times) {
    return before.repeat(times) + core + after.repeat(times);
  }

  /** A piece for each number from 1, which is given that number and the one before it. */
  private static String each(int count, String format) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(i -> format.formatted(i, i - 1))
        .collect(Collectors.joining());
  }
}
