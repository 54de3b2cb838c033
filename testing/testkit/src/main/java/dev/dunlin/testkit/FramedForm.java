package dev.dunlin.testkit;

import dev.dunlin.testkit.Source.Column;
import java.util.List;

/** Window functions over frames. Where ties would show, every column is among the terms. */
final class FramedForm implements QueryForm {
  private static final List<String> EDGES =
      List.of(
          "UNBOUNDED PRECEDING",
          "3 PRECEDING",
          "1 PRECEDING",
          "CURRENT ROW",
          "1 FOLLOWING",
          "2 FOLLOWING",
          "UNBOUNDED FOLLOWING");

  @Override
  public String select(RandomQueries queries, List<Column> columns, RandomQueries.From from) {
    RandomValues values = queries.values;
    List<Column> all = TimedRows.columns(columns);
    String partition = values.pick("", "PARTITION BY k", "PARTITION BY " + values.pick(all).name());
    String outputs =
        RandomQueries.list(
            columns,
            column ->
                (values.random.nextInt(4) == 0 ? column.name() : call(values, column, all))
                    + " AS "
                    + column.name());
    return "SELECT %s FROM %s r WINDOW p AS (%s), w AS (p ORDER BY %s)"
        .formatted(outputs, TimedRows.of(queries, columns, from), partition, queries.order(all));
  }

  private static String call(RandomValues values, Column column, List<Column> all) {
    String name = column.name();
    String rows = "(w ROWS " + frame(values, "") + ")";
    if (column.family().aggregates.isEmpty() || values.random.nextInt(3) == 0) {
      return values.pick(
          "lag(%s) OVER w".formatted(name),
          "lead(%s, 2) OVER w".formatted(name),
          "lag(%s, 2, %s) OVER w".formatted(name, name),
          "first_value(%s) OVER %s".formatted(name, rows),
          "last_value(%s) OVER %s".formatted(name, rows));
    }
    String direction = values.pick("", " DESC", " NULLS FIRST");
    String over =
        values.pick("", "", " FILTER (WHERE " + values.comparison(all) + ")")
            + " OVER "
            + values.pick(
                "p",
                rows,
                "(w ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW)",
                "(p ORDER BY n" + direction + " RANGE 2 PRECEDING EXCLUDE CURRENT ROW)",
                "(p ORDER BY " + values.pick(all).name() + direction + ")",
                "(p ORDER BY n" + direction + " RANGE " + frame(values, "") + ")",
                "(p ORDER BY t" + direction + " RANGE " + frame(values, " hours") + ")");
    return switch (column.family()) {
      case BOOLEAN -> values.pick("bool_and(", "bool_or(") + name + ")" + over;
      case INTEGER ->
          values.pick("count(*)", "count(" + name + ")", "sum(n)", "max(" + name + ")") + over;
      case DECIMAL -> values.pick("sum(", "min(") + name + ")" + over;
      default -> values.pick("min(", "max(") + name + ")" + over;
    };
  }

  private static String frame(RandomValues values, String unit) {
    int start = values.random.nextInt(EDGES.size() - 1);
    int end = values.random.nextInt(Math.max(1, start), EDGES.size());
    String frame = "BETWEEN " + EDGES.get(start) + " AND " + EDGES.get(end);
    return unit.isEmpty() ? frame : frame.replaceAll("[0-9]", "INTERVAL '$0" + unit + "'");
  }
}
