package dev.dunlin.plan;

import dev.dunlin.expr.Expr;
import java.util.function.UnaryOperator;

/** One term of an ORDER BY. */
public record SortKey(Expr value, boolean descending, boolean nullsFirst) {
  public SortKey map(UnaryOperator<Expr> change) {
    return new SortKey(change.apply(value), descending, nullsFirst);
  }
}
