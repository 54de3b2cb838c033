package dev.dunlin.testkit;

import dev.dunlin.testkit.Source.Column;
import java.util.List;
import java.util.function.UnaryOperator;

/** Arrays, and the picks that PostgreSQL can write only with those or with subqueries. */
final class CollectionForm implements QueryForm {
  @Override
  public String select(RandomQueries queries, List<Column> columns, RandomQueries.From from) {
    if (columns.stream().anyMatch(column -> column.family() == Family.JSONB)) {
      return queries.select("", columns, from);
    }
    RandomValues values = queries.values;
    String rows = TimedRows.of(queries, columns, from) + " r";
    String order = queries.order(TimedRows.columns(columns));
    String names = RandomQueries.list(columns, Column::name);
    return switch (values.random.nextInt(4)) {
      case 0 ->
          "SELECT %s FROM %s GROUP BY k"
              .formatted(each(columns, name -> picked(values, name, order)), rows);
      case 1 ->
          "SELECT %s FROM (SELECT %s FROM %s GROUP BY k) g, unnest(%s) WITH ORDINALITY u (item, place)"
              .formatted(
                  each(columns, name -> name + "[place]"),
                  each(columns, name -> "array_agg(%s ORDER BY %s)".formatted(name, order)),
                  rows,
                  columns.getFirst().name());
      case 2 ->
          "SELECT %s FROM %s WINDOW w AS (PARTITION BY k ORDER BY %s)"
              .formatted(each(columns, name -> ofFrame(values, name)), rows, order);
      default -> {
        String place = "row_number() OVER (PARTITION BY k ORDER BY %s)".formatted(order);
        yield Dialect.either(
            "SELECT %s FROM %s QUALIFY %s <= 2".formatted(names, rows, place),
            "SELECT %s FROM (SELECT *, %s AS place FROM %s) r WHERE place <= 2"
                .formatted(names, place, rows));
      }
    };
  }

  private static String picked(RandomValues values, String name, String order) {
    return values.pick(
        "mode() WITHIN GROUP (ORDER BY %s%s)".formatted(name, values.pick("", " DESC")),
        "(array_agg(%s ORDER BY %s))[2]".formatted(name, order),
        Dialect.either(
                "max_by(%s, n)",
                "(array_agg(%1$s ORDER BY n DESC, %1$s DESC NULLS LAST) FILTER (WHERE n IS NOT NULL))[1]")
            .formatted(name),
        Dialect.either(
                "min_by(%s, t)",
                "(array_agg(%1$s ORDER BY t, %1$s) FILTER (WHERE t IS NOT NULL))[1]")
            .formatted(name));
  }

  private static String ofFrame(RandomValues values, String name) {
    int count = 1 + values.random.nextInt(2);
    String present = "(array_agg(%1$s) FILTER (WHERE %1$s IS NOT NULL) OVER (w ROWS BETWEEN %2$s))";
    String before = present.formatted(name, "UNBOUNDED PRECEDING AND 1 PRECEDING");
    return values.pick(
        "nth_value(%s, %d) OVER (w ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING)"
            .formatted(name, count + 1),
        Dialect.either(
            "lead(%s, %d) IGNORE NULLS OVER w".formatted(name, count),
            present.formatted(name, "1 FOLLOWING AND UNBOUNDED FOLLOWING") + "[" + count + "]"),
        Dialect.either(
            "lag(%s, %d IGNORE NULLS) OVER w".formatted(name, count),
            "%1$s[cardinality(%1$s) + 1 - %2$d]".formatted(before, count)));
  }

  private static String each(List<Column> columns, UnaryOperator<String> value) {
    return RandomQueries.list(
        columns, column -> value.apply(column.name()) + " AS " + column.name());
  }
}
