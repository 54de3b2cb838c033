package dev.dunlin.testkit;

import dev.dunlin.testkit.Source.Column;
import java.util.List;

/** Groups by several sets of keys at once, with aggregates that sort among the others. */
final class RollupForm implements QueryForm {
  @Override
  public String select(RandomQueries queries, List<Column> columns, RandomQueries.From from) {
    if (!TimedRows.mayBeRepeated(from)) {
      return queries.select("", columns, from);
    }
    RandomValues values = queries.values;
    List<Column> all = TimedRows.columns(columns);
    String outputs =
        RandomQueries.list(
            columns,
            column -> {
              String total =
                  values.random.nextInt(3) == 0
                      ? ordered(values, column, all)
                      : values.aggregate(column.family(), all);
              boolean whole = column.family() == Family.INTEGER;
              return (whole ? values.pick(total, "k", "n", "GROUPING(n, k)") : total)
                  + " AS "
                  + column.name();
            });
    return "SELECT %s FROM %s r GROUP BY %s"
        .formatted(
            outputs,
            TimedRows.of(queries, columns, from),
            values.pick(
                "ROLLUP (k, n)", "CUBE (n, k)", "n, ROLLUP (k)", "GROUPING SETS (k, n, ())"));
  }

  private static String ordered(RandomValues values, Column column, List<Column> all) {
    String order = values.pick("", " DESC");
    return column.family() == Family.TEXT
        ? "string_agg(%s, ',' ORDER BY n%s, %s)".formatted(column.name(), order, column.name())
        : "percentile_disc(%s) WITHIN GROUP (ORDER BY %s%s)"
            .formatted(values.pick("0", "0.5", "0.9"), values.value(column.family(), all), order);
  }
}
