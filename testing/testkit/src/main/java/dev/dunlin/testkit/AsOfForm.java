package dev.dunlin.testkit;

import dev.dunlin.testkit.Source.Column;
import java.util.List;

/** As-of joins in each spelling, and other LATERAL subqueries. */
final class AsOfForm implements QueryForm {
  /** Times of each kind, and so close or far apart that they share a bucket, a span or neither. */
  private static final List<String> TIMES =
      List.of(
          "%s.t",
          "%s.n",
          "(%s.n * 500000::bigint)",
          "(%s.n * 5::bigint)",
          "%s.n::text",
          "(%s.n / 2.0)",
          "(TIMESTAMP '2027-01-04' + %s.n * INTERVAL '5 milliseconds')",
          "(TIMESTAMP '2027-01-04' + %s.n * INTERVAL '6 minutes')");

  @Override
  public String select(RandomQueries queries, List<Column> columns, RandomQueries.From from) {
    if (from.degree() > 2 || !TimedRows.mayBeRepeated(from)) {
      return queries.select("", columns, from);
    }
    RandomValues values = queries.values;
    String left = TimedRows.of(queries, columns, from) + " l";
    String right = TimedRows.of(queries, columns, from) + " r";
    String time = values.pick(TIMES);
    String at = time.formatted("l");
    String since = time.formatted("r");
    String operator = values.pick("<=", "<=", "<", ">=", ">");
    String key =
        values.pick("true", "l.k = r.k", "l.k = r.k::bigint", "l.k IS NOT DISTINCT FROM r.k");
    String on =
        "%s AND %s %s %s".formatted(key, since, operator, at)
            + values.pick("", "", " AND r.n <> 2", " AND l.n <> 3");
    String ties = "r.k, r.n, r.t, " + RandomQueries.list(columns, column -> "r." + column.name());
    String rows = "FROM %s WHERE %s".formatted(right, on);
    String nearest =
        " ORDER BY %s%s, %s LIMIT ".formatted(since, operator.contains("<") ? " DESC" : "", ties);
    String kind = values.pick("", "LEFT");
    String outputs =
        RandomQueries.list(columns, column -> values.pick("l.", "r.", "r.") + column.name());
    String start = "SELECT %s FROM %s ".formatted(outputs, left);
    String first = columns.getFirst().name();
    return switch (values.random.nextInt(6)) {
      case 0 ->
          start
              + Dialect.either(
                  "ASOF %s JOIN %s ON %s".formatted(kind, right, on),
                  "%s JOIN LATERAL (SELECT * %s%s1) r ON true".formatted(kind, rows, nearest));
      case 1, 2 ->
          start
              + "%s JOIN LATERAL (SELECT * %s%s%s%d) r ON %s"
                  .formatted(
                      kind,
                      rows,
                      values.pick("", "", " AND r.n > l.n - 3"),
                      nearest,
                      1 + values.random.nextInt(3),
                      values.pick("true", "true", "r.n <> l.n"));
      case 3 ->
          "SELECT %s FROM %s"
              .formatted(
                  RandomQueries.list(
                      columns,
                      column ->
                          column.name().equals(first)
                              ? "(SELECT r.%s %s%s1) AS %s".formatted(first, rows, nearest, first)
                              : column.name()),
                  left);
      case 4 ->
          start
              + "%s JOIN %s ON %s AND %s = (SELECT %s(%s) %s)"
                  .formatted(
                      kind, right, key, since, values.pick("max", "max", "min"), since, rows);
      default -> start + kind + " JOIN " + periods(values, right, ties);
    };
  }

  private static String periods(RandomValues values, String right, String ties) {
    return "(SELECT *, lead(n%s) OVER (PARTITION BY k ORDER BY n, %s) AS till FROM %s) r ON l.k = r.k AND %s%s"
        .formatted(
            values.pick("", "", ", 1, 5"),
            ties,
            right,
            values.pick(
                "r.n <= l.n AND (till IS NULL OR l.n < till)",
                "r.n < l.n AND (l.n <= till OR till IS NULL)",
                "r.n < l.n AND (l.n < till OR till IS NULL)",
                "r.n <= l.n AND l.n < coalesce(till, 6)",
                "l.n >= r.n AND till > l.n",
                "l.n BETWEEN r.n AND till"),
            values.pick("", "", " AND r.n <> 2"));
  }
}
