package dev.dunlin.dataflow.match;

import dev.dunlin.core.Batch;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import org.jspecify.annotations.Nullable;

/**
 * An expression, compiled. The planner makes one term for each distinct expression, so terms are
 * compared by identity.
 */
public final class Term {
  private final Expr expression;
  private final Evaluator evaluator;
  private final @Nullable Comparison comparison;

  Term(Expr expression) {
    this.expression = expression;
    evaluator = Evaluator.compile(expression);
    comparison = Comparison.of(expression);
  }

  /**
   * Whether each user of a term had better gather its own rows and evaluate those, than all share
   * one evaluation of the whole batch.
   */
  static boolean isCheaperOnSome(int rowCount, int users, Batch batch) {
    int gatherFixedRows = 16;
    return (long) (rowCount + gatherFixedRows) * users * 4 < batch.size();
  }

  public Expr expression() {
    return expression;
  }

  Evaluator evaluator() {
    return evaluator;
  }

  @Nullable Comparison comparison() {
    return comparison;
  }
}
