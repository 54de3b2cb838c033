package dev.dunlin.testkit;

import dev.dunlin.testkit.Source.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Random rows with three more columns: a key {@code k} of few values, a small number {@code n}, and
 * a time {@code t} in the night when New York's clocks go back.
 */
final class TimedRows {
  private TimedRows() {}

  static List<Column> columns(List<Column> others) {
    List<Column> all = new ArrayList<>(others);
    all.add(new Column("k", Family.INTEGER));
    all.add(new Column("n", Family.INTEGER));
    all.add(new Column("t", Family.TIME));
    return all;
  }

  /** Whether a plan can have these rows several times, and stay within its limits. */
  static boolean mayBeRepeated(RandomQueries.From from) {
    return from.sql().split("SELECT", -1).length <= 2;
  }

  /** A subquery, in parentheses. */
  static String of(RandomQueries queries, List<Column> others, RandomQueries.From from) {
    RandomValues values = queries.values;
    Supplier<String> whole = () -> values.value(Family.INTEGER, from.seen());
    String added =
        "SELECT %s %% 2 AS k, (%s %% 7)::int AS n, TIMESTAMPTZ '2026-11-01 03:00Z'"
                .formatted(whole.get(), whole.get())
            + " + (%s %% 9) * INTERVAL '40 minutes' AS t, ".formatted(whole.get());
    return "(" + added + queries.select("", others, from).substring("SELECT ".length()) + ")";
  }
}
