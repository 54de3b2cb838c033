package dev.dunlin.bench.solo;

import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The suites' TUMBLE, HOP and SESSION, which are in Flink's spelling. DuckDB has none of them. */
public final class TimeWindows {
  private static final Pattern CALL =
      Pattern.compile(
          "TABLE\\(\\w+\\(TABLE (?<table>\\w+)(?: PARTITION BY (?<key>\\w+))?, DESCRIPTOR\\(date_time\\), "
              + "(?:INTERVAL '(?<slide>\\d+)' SECOND, )?INTERVAL '(?<size>\\d+)' SECOND\\)\\)");

  private TimeWindows() {}

  public static boolean areIn(String select) {
    return CALL.matcher(select).find();
  }

  public static String forDuckDb(String select) {
    return CALL.matcher(select)
        .replaceAll(call -> call.group("key") == null ? slides(call) : sessions(call));
  }

  /** Pairs each row with each window that holds it. */
  private static String slides(MatchResult call) {
    return """
    (SELECT *, time_bucket(to_seconds(%2$s), date_time) - to_seconds(back) AS window_start,
            window_start + to_seconds(%3$s) AS window_end
     FROM %1$s, range(0, %3$s, %2$s) slides(back))
    """
        .formatted(
            call.group("table"),
            Objects.requireNonNullElse(call.group("slide"), call.group("size")),
            call.group("size"));
  }

  /** Numbers a row's session by the gaps before it. */
  private static String sessions(MatchResult call) {
    return """
    (SELECT *, min(date_time) OVER s AS window_start, max(date_time) OVER s + to_seconds(%3$s) AS window_end
     FROM (SELECT *, count(*) FILTER (pause >= to_seconds(%3$s)) OVER (PARTITION BY %2$s ORDER BY date_time) AS gaps
           FROM (SELECT *, date_time - lag(date_time) OVER (PARTITION BY %2$s ORDER BY date_time) AS pause FROM %1$s))
     WINDOW s AS (PARTITION BY %2$s, gaps))
    """
        .formatted(call.group("table"), call.group("key"), call.group("size"));
  }
}
