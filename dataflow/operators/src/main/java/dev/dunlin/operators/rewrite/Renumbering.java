package dev.dunlin.operators.rewrite;

import dev.dunlin.expr.Expr;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/** Points expressions at columns that have moved. */
public final class Renumbering {
  private Renumbering() {}

  /** The expression over a row that has only the {@code kept} columns. */
  public static Expr onto(BitSet kept, Expr expr) {
    return map(expr, index -> place(kept, index));
  }

  /** The expression over a row in which each column has moved to its {@code place}. */
  public static Expr map(Expr expr, IntUnaryOperator place) {
    return expr.mapLeaves(leaf ->
        leaf instanceof Expr.Input input
            ? new Expr.Input(place.applyAsInt(input.index()), input.type())
            : leaf);
  }

  static int place(BitSet kept, int index) {
    return kept.get(0, index).cardinality();
  }
}
