package dev.dunlin.bench.nexmark;

import dev.dunlin.bench.support.Scripts;
import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.StandingQuery;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** Nexmark's tables and queries. */
public final class Queries {
  private static final Pattern WINDOWS =
      Pattern.compile(
          "TABLE\\((?:TUMBLE|HOP)\\(TABLE (?<table>\\w+), DESCRIPTOR\\(date_time\\), "
              + "(?:INTERVAL '(?<slide>\\d+)' SECOND, )?INTERVAL '(?<size>\\d+)' SECOND\\)\\)");

  private Queries() {}

  public static List<String> schema() {
    return Scripts.statements(Scripts.read(Queries.class, "schema"));
  }

  /** The queries with these names, or all of them if there is no name. */
  public static List<StandingQuery> named(List<String> names) {
    List<StandingQuery> all =
        QuerySet.parse("nexmark", Scripts.read(Queries.class, "queries")).queries();
    if (!all.stream().map(StandingQuery::name).toList().containsAll(names)) {
      throw new IllegalArgumentException("Nexmark's queries are q0 to q8");
    }
    return all.stream().filter(query -> names.isEmpty() || names.contains(query.name())).toList();
  }

  public static boolean hasWindows(StandingQuery query) {
    return WINDOWS.matcher(query.select()).find();
  }

  /** DuckDB has no TUMBLE or HOP, so it pairs each row with each window that holds it. */
  public static String forDuckDb(String select) {
    return WINDOWS
        .matcher(select)
        .replaceAll(call ->
            """
            (SELECT *, time_bucket(to_seconds(%2$s), date_time) - to_seconds(back) AS window_start,
                    window_start + to_seconds(%3$s) AS window_end
             FROM %1$s, range(0, %3$s, %2$s) slides(back))
            """
                .formatted(
                    call.group("table"),
                    Objects.requireNonNullElse(call.group("slide"), call.group("size")),
                    call.group("size")));
  }
}
