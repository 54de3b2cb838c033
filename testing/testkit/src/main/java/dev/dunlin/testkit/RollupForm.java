package dev.dunlin.testkit;

import dev.dunlin.testkit.Source.Column;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Groups by several sets of keys at once, with aggregates that sort among the others. */
final class RollupForm implements QueryForm {
  @Override
  public String select(RandomQueries queries, List<Column> columns, RandomQueries.From from) {
    if (!TimedRows.mayBeRepeated(from)) {
      return queries.select("", columns, from);
    }
    RandomValues values = queries.values;
    List<Column> all = TimedRows.columns(columns);
    if (values.random.nextInt(3) == 0) {
      return byOutputs(queries, columns, from);
    }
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

  /** Names its keys by label, number or value, and several of them have one value. */
  private static String byOutputs(
      RandomQueries queries, List<Column> columns, RandomQueries.From from) {
    RandomValues values = queries.values;
    List<String> keys =
        Stream.generate(() -> values.pick("k", "k", "n", "n % 2")).limit(3).toList();
    String sets =
        values.pick(
            "%s, ROLLUP (%s, %s)",
            "CUBE (%s, %s), %s",
            "GROUPING SETS ((%s, %s), %s, ())",
            "DISTINCT ROLLUP (%s), ROLLUP ((%s, %s))");
    List<String> names = new ArrayList<>();
    for (int key = 0; key < keys.size(); key++) {
      names.add(values.pick("g" + key, "g" + key, String.valueOf(key + 1), keys.get(key)));
    }
    Collections.shuffle(names, values.random);
    return "SELECT %s FROM (SELECT %s AS g0, %s AS g1, %s AS g2, count(*) AS total FROM %s r GROUP BY %s) g"
        .formatted(
            RandomQueries.list(
                columns,
                column ->
                    (column.family() == Family.INTEGER
                            ? values.pick("g0", "g1", "g2", "total")
                            : "CASE WHEN %s IS NULL THEN %s END"
                                .formatted(
                                    values.pick("g0", "g1", "g2"), values.literal(column.family())))
                        + " AS "
                        + column.name()),
            keys.get(0),
            keys.get(1),
            keys.get(2),
            TimedRows.of(queries, columns, from),
            sets.formatted(names.toArray()));
  }

  private static String ordered(RandomValues values, Column column, List<Column> all) {
    String order = values.pick("", " DESC");
    return column.family() == Family.TEXT
        ? "string_agg(%s, ',' ORDER BY n%s, %s)".formatted(column.name(), order, column.name())
        : "percentile_disc(%s) WITHIN GROUP (ORDER BY %s%s)"
            .formatted(values.pick("0", "0.5", "0.9"), values.value(column.family(), all), order);
  }
}
