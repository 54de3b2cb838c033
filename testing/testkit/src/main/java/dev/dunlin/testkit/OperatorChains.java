package dev.dunlin.testkit;

import dev.dunlin.testkit.Source.Column;
import java.util.List;

/** Runs of operators with no parentheses, whose values depend on precedence. None can fail. */
record OperatorChains(RandomValues values, List<Column> seen) {
  String number() {
    StringBuilder chain = new StringBuilder(term());
    for (int left = values.random.nextInt(1, 4); left > 0; left--) {
      chain.append(
          values.pick(" + ", " - ", " * ", " & ", " | ", " # ", " OPERATOR(pg_catalog.*) "));
      chain.append(term());
    }
    return chain.toString();
  }

  String condition() {
    return test() + values.pick(" AND ", " OR ") + test() + values.pick(" AND ", " OR ") + test();
  }

  private String term() {
    return values.pick("", "", "~ ", "- ", "- ~ ")
        + values.pick("2", "7", "(" + values.column(Family.INTEGER, seen) + " % 10)::int");
  }

  private String test() {
    return values.pick("", "NOT ")
        + number()
        + values.pick(" < 3", " BETWEEN -2 AND 1 + 2", " IN (0, 1, 2)", " & 1 = ANY (ARRAY[1])")
        + values.pick("", "", " IS NULL", " IS NOT TRUE", " IS DISTINCT FROM 1 < 2");
  }
}
