package dev.dunlin.sql.query;

import static dev.dunlin.sql.query.Calls.apply;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Catalog;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.Nullability;
import dev.dunlin.sql.relational.Symbols;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds the outer rows for which {@code value IN (subquery)} meets a NULL, by counts and without
 * comparing every pair of rows.
 *
 * <p>Two rows compare as NULL if some columns have a NULL on either side and all the others are
 * equal. So for each choice of such columns, the subquery's rows are grouped by the others and
 * counted, and each outer row looks its group up.
 *
 * @param test compares {@code value}, of the outer row, to {@code row}, of the subquery
 */
record NullMatches(
    Symbols symbols,
    Flow inner,
    Correlation correlation,
    List<Expr> value,
    List<Expr> row,
    Expr test) {
  /** Each column that may be NULL doubles the number of look-ups. */
  private static final int NULLABLE_COLUMNS_MAX = 4;

  /** The outer rows with that answer as {@code symbol}, unless only pairs of rows can give it. */
  Optional<Flow> mark(Flow outer, Expr symbol, Catalog catalog) {
    if (!correlation.others().isEmpty() || !row.stream().allMatch(inner::covers)) {
      return Optional.empty();
    }
    if (row.size() == 1) {
      return Optional.of(lookUp(outer, List.of(0), symbol, Ops.FALSE));
    }
    List<Boolean> outerNulls = Nullability.of(outer.project(value), catalog);
    List<Boolean> innerNulls = Nullability.of(inner.project(row), catalog);
    List<Integer> nullable =
        IntStream.range(0, row.size())
            .filter(column -> outerNulls.get(column) || innerNulls.get(column))
            .boxed()
            .toList();
    if (Correlation.of(Ops.conjuncts(test), inner).keys().size() != row.size()
        || nullable.size() > NULLABLE_COLUMNS_MAX
        || symbols.readsStandIn(inner.rel())) {
      return Optional.empty();
    }
    Flow marked = outer;
    Expr found = Ops.FALSE;
    for (int choice = 1; choice < 1 << nullable.size(); choice++) {
      int bits = choice;
      List<Integer> unknown =
          IntStream.range(0, nullable.size())
              .filter(bit -> (bits >> bit & 1) == 1)
              .mapToObj(nullable::get)
              .toList();
      Expr next = symbols.fresh(Type.BOOLEAN);
      marked = lookUp(marked, unknown, next, found);
      found = next;
    }
    return Optional.of(marked.extend(symbol, found));
  }

  private Flow lookUp(Flow outer, List<Integer> unknown, Expr symbol, Expr foundBefore) {
    List<Expr> equalities = new ArrayList<>(correlation.conditions());
    for (int column = 0; column < row.size(); column++) {
      if (!unknown.contains(column)) {
        equalities.add(Ops.conjuncts(test).get(column));
      }
    }
    Correlation joined = Correlation.of(equalities, inner);
    Map<AggregateCall, Expr> counts = new LinkedHashMap<>();
    Expr found = Subqueries.isPositive(matches(unknown, List.of(), counts));
    return outer.lookUp(
        inner.group(joined.partition("IN"), counts),
        joined.conditions(),
        symbol,
        foundBefore.equals(Ops.FALSE) ? found : apply(Ops.OR, foundBefore, found));
  }

  /** How many rows of the group are NULL in each of these columns where the outer row is not. */
  private Expr matches(List<Integer> columns, List<Expr> nulls, Map<AggregateCall, Expr> counts) {
    if (columns.isEmpty()) {
      return counts.computeIfAbsent(
          Subqueries.count(Ops.and(nulls)), _ -> symbols.fresh(Type.BIGINT));
    }
    int column = columns.getFirst();
    List<Integer> rest = columns.subList(1, columns.size());
    return apply(
        Ops.CASE,
        apply(Ops.IS_NULL, value.get(column)),
        matches(rest, nulls, counts),
        matches(rest, Lists.concat(nulls, List.of(apply(Ops.IS_NULL, row.get(column)))), counts));
  }
}
