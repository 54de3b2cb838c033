package dev.dunlin.testkit;

import dev.dunlin.testkit.Source.Column;
import java.util.List;

/** Reads a sorted subquery in ways that depend on its order, with no ORDER BY of their own. */
final class InnerOrderForm implements QueryForm {
  @Override
  public String select(RandomQueries queries, List<Column> columns, RandomQueries.From from) {
    RandomValues values = queries.values;
    String names = RandomQueries.list(columns, Column::name);
    String sorted =
        "(%s ORDER BY %s) s".formatted(queries.select("", columns, from), queries.order(columns));
    if (values.random.nextBoolean()) {
      sorted =
          "(SELECT * FROM %s WHERE %s IS NOT NULL) s"
              .formatted(sorted, values.pick(columns).name());
    }
    return values
        .pick(
            "SELECT %s FROM %s LIMIT 3",
            "SELECT %s FROM %s OFFSET 2",
            "SELECT %s FROM (SELECT *, row_number() OVER () AS n FROM %s) n WHERE n IN (1, 3)",
            "SELECT %s FROM (SELECT *, count(*) OVER (ROWS 3 PRECEDING) AS n FROM %s) n WHERE n < 3")
        .formatted(names, sorted);
  }
}
