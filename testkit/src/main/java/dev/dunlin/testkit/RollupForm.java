package dev.dunlin.testkit;

import dev.dunlin.testkit.Source.Column;
import java.util.List;

/** Groups by several sets of keys at once. */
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
              String total = values.aggregate(column.family(), all);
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
}
