package dev.dunlin.sql.query;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import dev.dunlin.sql.relational.Equality;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.Symbols;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Ties a subquery to its outer query by equalities, whatever its conditions are. Its rows are
 * joined to the distinct values of the outer columns that it reads, so it can group and rank apart
 * for each of those.
 */
final class OuterValues {
  private final Flow pairs;
  private final Correlation correlation;

  OuterValues(Flow inner, List<Expr> conditions, Symbols symbols) {
    List<Expr> outer =
        Symbols.in(Ops.and(conditions)).stream().filter(symbol -> !inner.covers(symbol)).toList();
    List<Expr> copies = symbols.fresh(Ops.types(outer));
    UnaryOperator<Expr> copy =
        leaf -> outer.contains(leaf) ? copies.get(outer.indexOf(leaf)) : leaf;
    pairs =
        inner.join(
            Rel.JoinKind.INNER,
            Flow.of(symbols, symbols.standIn(outer), copies),
            conditions.stream().map(condition -> condition.mapLeaves(copy)).toList());
    correlation =
        Correlation.of(
            outer.stream()
                .map(symbol ->
                    new Equality(
                            Equality.identity(copy.apply(symbol)), Equality.identity(symbol), true)
                        .condition())
                .toList(),
            pairs);
  }

  Flow pairs() {
    return pairs;
  }

  Correlation correlation() {
    return correlation;
  }
}
