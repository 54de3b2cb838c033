package dev.dunlin.node.postgres;

import dev.dunlin.testkit.Dialect;
import java.util.Map;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Counts what random histories compared, and how many of their statements used each part of SQL.
 */
final class Coverage {
  private static final Pattern PART =
      Pattern.compile(
          """
          ^(CREATE( OR REPLACE)?|DROP|ALTER) (MATERIALIZED VIEW|VIEW|TABLE)|^(INSERT|UPDATE|DELETE|TRUNCATE)\\b\
          |(NATURAL|LEFT|RIGHT|FULL|CROSS)(?=.{1,7}JOIN)|USING|(NOT )?EXISTS|(NOT )?IN(?= \\(SELECT)\
          |(ANY|ALL)(?= \\(SELECT)|IS NOT DISTINCT FROM|WITH(?= w)|(UNION|EXCEPT|INTERSECT)( ALL)?\
          |SELECT DISTINCT( ON)?|(?<=\\()DISTINCT|FILTER|GROUP BY|HAVING|LIMIT|OFFSET|OVER|RANGE|ROWS|VALUES|CASE\
          |NOT NULL|DEFAULT|PRIMARY KEY|revision|retention|->>?|::[a-z]\\w*|\\b\\w+(?=\\()\
          |(?<=c\\d )(SMALLINT|INT|BIGINT|NUMERIC|REAL|DOUBLE|TEXT|VARCHAR|BOOLEAN|UUID|DATE|TIMESTAMP\\w*|INTERVAL|JSONB)\
          """);

  private static final Map<String, Pattern> SHAPES =
      Map.of(
          "self-join", Pattern.compile("FROM ([tv]\\d+_\\d+) t\\d+ \\w* JOIN \\1 "),
          "inner join", Pattern.compile("  JOIN"),
          "time-bounded join",
              Pattern.compile("INTERVAL '[^']*' AND t\\d+\\.c\\d+|<= \\S+ \\+ INTERVAL"),
          "scalar subquery", Pattern.compile("(?:[=<,]|SELECT) \\(+SELECT"),
          "view over a view", Pattern.compile("VIEW .* AS .* v\\d+_"));

  private final ConcurrentMap<String, Long> outcomes = new ConcurrentSkipListMap<>();
  private final ConcurrentMap<String, Long> parts = new ConcurrentSkipListMap<>();

  void add(String outcome, long count) {
    outcomes.merge(outcome, count, Long::sum);
  }

  void addAll(Coverage other) {
    other.outcomes.forEach(this::add);
    other.parts.forEach((part, count) -> parts.merge(part, count, Long::sum));
  }

  void statement(String both) {
    String sql = Dialect.DUNLIN.of(both);
    PART.matcher(sql).results().map(part -> part.group()).distinct().forEach(this::used);
    SHAPES.forEach((name, shape) -> {
      if (shape.matcher(sql).find()) {
        used(name);
      }
    });
  }

  /** A case is a materialized view that was followed through a history. */
  long cases() {
    return count("CREATE MATERIALIZED VIEW");
  }

  long count(String what) {
    return outcomes.getOrDefault(what, parts.getOrDefault(what, 0L));
  }

  @Override
  public String toString() {
    return "Statements that used: %s%n%s".formatted(list(parts, ", "), list(outcomes, "\n"));
  }

  private void used(String part) {
    parts.merge(part, 1L, Long::sum);
  }

  private static String list(Map<String, Long> counts, String separator) {
    return counts.entrySet().stream()
        .map(count -> count.getKey() + " " + count.getValue())
        .collect(Collectors.joining(separator));
  }
}
