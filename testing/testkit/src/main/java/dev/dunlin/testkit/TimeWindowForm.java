package dev.dunlin.testkit;

import dev.dunlin.testkit.Source.Column;
import java.util.List;

/** Tumbling, sliding and session windows, each with the query that means the same in PostgreSQL. */
final class TimeWindowForm implements QueryForm {
  private static final String ORIGIN = "TIMESTAMPTZ '2001-01-01 00:00Z'";

  @Override
  public String select(RandomQueries queries, List<Column> columns, RandomQueries.From from) {
    RandomValues values = queries.values;
    String rows = TimedRows.of(queries, columns, from);
    String windows =
        switch (values.random.nextInt(5)) {
          case 0, 1 -> sliding(values, rows);
          case 2 -> days(rows);
          default -> sessions(values, rows);
        };
    List<Column> all = TimedRows.columns(columns);
    String where = values.pick("", "", " WHERE k = 1", " WHERE " + values.comparison(all));
    boolean grouped = values.random.nextInt(4) > 0;
    String outputs =
        RandomQueries.list(
            columns,
            column -> {
              String other = grouped ? values.aggregate(column.family(), all) : column.name();
              return output(values, column.family(), other) + " AS " + column.name();
            });
    String keys = values.pick("k, ", "k, ", "") + "window_start, window_end";
    return "SELECT %s FROM %s r%s%s"
        .formatted(outputs, windows, where, grouped ? " GROUP BY " + keys : "");
  }

  private static String output(RandomValues values, Family family, String other) {
    String bound = values.pick("window_start", "window_end");
    return switch (family) {
      case TIME -> values.pick(bound, other);
      case INTEGER -> values.pick("(extract(epoch FROM " + bound + ") / 60)::int", other);
      default -> other;
    };
  }

  private static String sliding(RandomValues values, String rows) {
    String slide = "INTERVAL '%s minutes'".formatted(values.pick("30", "60", "90"));
    String size = "INTERVAL '%s minutes'".formatted(values.pick("30", "60", "100", "180"));
    return Dialect.either(
        slide.equals(size)
            ? "TUMBLE(%s, t, %s)".formatted(rows, size)
            : "HOP(%s, t, %s, %s)".formatted(rows, slide, size),
        """
        (SELECT *, window_start + %3$s AS window_end FROM %1$s r, \
        generate_series(date_bin(%2$s, t - %3$s, %4$s) + %2$s, t, %2$s) window_start)\
        """
            .formatted(rows, slide, size, ORIGIN));
  }

  private static String days(String rows) {
    return Dialect.either(
        "TUMBLE(%s, t, INTERVAL '1 day', 'America/New_York')".formatted(rows),
        """
        (SELECT *, date_trunc('day', t, 'America/New_York') AS window_start, \
        (date_trunc('day', t AT TIME ZONE 'America/New_York') + INTERVAL '1 day') \
        AT TIME ZONE 'America/New_York' AS window_end FROM %s r WHERE t IS NOT NULL)\
        """
            .formatted(rows));
  }

  private static String sessions(RandomValues values, String rows) {
    String gap = "INTERVAL '%s minutes'".formatted(values.pick("40", "41", "90"));
    String partition = values.pick("PARTITION BY k", "PARTITION BY k", "");
    return Dialect.either(
        "SESSION(%s %s, t, %s)".formatted(rows, partition, gap),
        """
        (SELECT *, max(t) FILTER (WHERE opens) OVER (%2$s ORDER BY t) AS window_start, \
        min(t) FILTER (WHERE closes) OVER (%2$s ORDER BY t DESC) + %3$s AS window_end \
        FROM (SELECT *, coalesce(t - lag(t) OVER w >= %3$s, true) AS opens, \
        coalesce(lead(t) OVER w - t >= %3$s, true) AS closes \
        FROM %1$s r WHERE t IS NOT NULL WINDOW w AS (%2$s ORDER BY t)) r)\
        """
            .formatted(rows, partition, gap));
  }
}
