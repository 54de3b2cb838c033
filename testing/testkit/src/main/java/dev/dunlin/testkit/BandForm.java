package dev.dunlin.testkit;

import dev.dunlin.testkit.Source.Column;
import java.util.List;
import java.util.function.Function;

/** Joins and subqueries that are bounded in time. */
final class BandForm implements QueryForm {
  @Override
  public String select(RandomQueries queries, List<Column> columns, RandomQueries.From from) {
    if (from.degree() > 2 || !TimedRows.mayBeRepeated(from)) {
      return queries.select("", columns, from);
    }
    RandomValues values = queries.values;
    String left = TimedRows.of(queries, columns, from) + " l";
    String right = TimedRows.of(queries, columns, from) + " r";
    String on =
        values.pick("", "l.k = r.k AND ", "l.k = r.k AND ")
            + values.pick(
                "r.t BETWEEN l.t AND l.t + INTERVAL '80 minutes'",
                "r.t > l.t - INTERVAL '2 hours' AND r.t < l.t",
                "l.t - r.t BETWEEN INTERVAL '-40 minutes' AND INTERVAL '1 hour'",
                "r.n BETWEEN l.n - 2 AND l.n + 1",
                "l.n + 1 <= r.n AND l.n >= r.n - 1");
    List<Column> matched =
        columns.stream().map(column -> new Column("r." + column.name(), column.family())).toList();
    Function<Column, String> total = column -> values.aggregate(column.family(), matched);
    return switch (values.random.nextInt(5)) {
      case 0 ->
          "SELECT %s FROM %s WHERE %sEXISTS (SELECT FROM %s WHERE %s)"
              .formatted(
                  RandomQueries.list(columns, Column::name),
                  left,
                  values.pick("", "NOT "),
                  right,
                  on);
      case 1 ->
          "SELECT %s FROM %s"
              .formatted(
                  labelled(
                      columns,
                      column ->
                          column.equals(columns.getFirst())
                              ? "(SELECT %s FROM %s WHERE %s)"
                                  .formatted(total.apply(column), right, on)
                              : column.name()),
                  left);
      case 2 ->
          "SELECT %s FROM %s, %s WHERE %s GROUP BY l.t"
              .formatted(labelled(columns, total), left, right, on);
      default ->
          "SELECT %s FROM %s %s JOIN %s ON %s GROUP BY l.k, l.n"
              .formatted(
                  labelled(columns, total), left, values.pick("", "LEFT", "RIGHT"), right, on);
    };
  }

  private static String labelled(List<Column> columns, Function<Column, String> value) {
    return RandomQueries.list(columns, column -> value.apply(column) + " AS " + column.name());
  }
}
