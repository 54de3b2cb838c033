package dev.dunlin.testkit;

import dev.dunlin.testkit.Source.Column;
import java.util.List;

/**
 * Gives the outer rows values that are equal but not alike, and has a correlated subquery tell them
 * apart.
 */
final class AlikeForm implements QueryForm {
  /** Equal values, and a small number that differs between them. */
  private record Kind(String measure, String first, String second, String third) {}

  private static final List<Kind> KINDS =
      List.of(
          new Kind("extract(day FROM o.v) / 10", "INTERVAL '1 mon'", "'30 days'", "'720 hours'"),
          new Kind("scale(o.v)", "1.0", "1.00", "1"),
          new Kind("length(o.v::text)", "0::float8", "'-0'", "NULL"),
          new Kind("length(o.v::text)", "'[1]'::jsonb", "'[1.0]'", "NULL"));

  @Override
  public String select(RandomQueries queries, List<Column> columns, RandomQueries.From from) {
    if (!TimedRows.mayBeRepeated(from)) {
      return queries.select("", columns, from);
    }
    RandomValues values = queries.values;
    Kind kind = values.pick(KINDS);
    String value =
        "CASE abs(n) %% 3 WHEN 0 THEN %s WHEN 1 THEN %s ELSE %s END"
            .formatted(kind.first(), kind.second(), kind.third());
    String subquery =
        values
            .pick(
                "(SELECT count(*) FROM generate_series(1, 5) i WHERE i <= %s)",
                "(SELECT i FROM generate_series(1, 5) i WHERE i > %s ORDER BY 1 LIMIT 1)",
                "(SELECT DISTINCT 1 FROM generate_series(1, 2) i WHERE i > %s)")
            .formatted(kind.measure());
    return "SELECT %s FROM (SELECT *, %s AS s FROM (SELECT *, %s AS v FROM %s r) o) o"
        .formatted(
            RandomQueries.list(
                columns,
                column ->
                    (column.family() == Family.INTEGER
                            ? "s"
                            : "CASE WHEN s % 2 = 1 THEN " + column.name() + " END")
                        + " AS "
                        + column.name()),
            subquery,
            value,
            TimedRows.of(queries, columns, from));
  }
}
