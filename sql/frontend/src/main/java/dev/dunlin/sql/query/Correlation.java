package dev.dunlin.sql.query;

import static dev.dunlin.core.Invariants.check;
import static dev.dunlin.sql.query.Calls.apply;

import dev.dunlin.core.SqlException;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.sql.relational.Equality;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.syntax.Literals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The conditions of a subquery's WHERE that read the query outside it. They are held back, to
 * become the condition of a join between the two. If all are equalities, the subquery may group and
 * rank its rows, by doing so apart for each value of their inner sides.
 *
 * @param keys the equalities, each with its inner side on the left
 * @param ofNoRows for an aggregate without GROUP BY, each call's symbol with its value over no
 *     rows. Such a query has a row even where the join finds none
 */
public record Correlation(List<Equality> keys, List<Expr> others, Map<Expr, Expr> ofNoRows) {
  static final Correlation NONE = new Correlation(List.of(), List.of(), Map.of());

  static Correlation of(List<Expr> conditions, Flow inner) {
    List<Equality> keys = new ArrayList<>();
    List<Expr> others = new ArrayList<>();
    for (Expr condition : conditions) {
      Equality.of(condition, inner::covers, inner::isApartFrom)
          .ifPresentOrElse(keys::add, () -> others.add(condition));
    }
    return new Correlation(keys, others, Map.of());
  }

  List<Expr> conditions() {
    return Stream.concat(keys.stream().map(Equality::condition), others.stream()).toList();
  }

  /** What a step, named for the error, must take its rows apart by. */
  List<Expr> partition(String step) {
    requireAllRows(step);
    check(others.isEmpty(), "a subquery is taken apart before it is tied by equalities");
    return keys.stream().map(Equality::left).toList();
  }

  /** Refuses a step that would miss the row of an aggregate over no rows. */
  void requireAllRows(String step) {
    if (!ofNoRows.isEmpty()) {
      throw SqlException.notSupported(step + " over a correlated aggregate without GROUP BY");
    }
  }

  /** Refuses a correlation, with an error that points at the outer column. */
  void requireNone(Flow inner) {
    inner.lower(conditions());
  }

  /** This correlation, after an aggregate without GROUP BY. */
  Correlation afterTotal(Map<AggregateCall, Expr> calls) {
    if (keys.isEmpty()) {
      return this;
    }
    Map<Expr, Expr> values = new HashMap<>();
    calls.forEach((call, symbol) ->
        values.put(
            symbol,
            call.kind() == AggregateCall.Kind.COUNT
                ? apply(Ops.COALESCE, symbol, Literals.bigint(0))
                : symbol));
    return new Correlation(keys, others, values);
  }
}
