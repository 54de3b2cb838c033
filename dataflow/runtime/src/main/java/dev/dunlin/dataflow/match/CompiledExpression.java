package dev.dunlin.dataflow.match;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.expr.EvaluationCost;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.OpenEnded;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * An expression, compiled. The planner makes one term for each distinct expression, so terms are
 * compared by identity.
 */
public final class CompiledExpression {
  private final Expr expression;
  private final Evaluator evaluator;
  private final BitSet inputs;
  private final boolean isOpenEnded;
  private final long cost;
  private final @Nullable Comparison comparison;

  CompiledExpression(Expr expression) {
    this.expression = expression;
    evaluator = Evaluator.compile(expression);
    comparison = Comparison.of(expression);
    inputs = expression.inputs();
    cost = EvaluationCost.of(expression);
    isOpenEnded = OpenEnded.isIn(expression);
  }

  /**
   * Whether each user of a term had better evaluate it for its own rows, than all share one
   * evaluation of the whole batch.
   */
  static boolean isCheaperOnSome(int rowCount, int users, Batch batch) {
    int callRows = 16;
    return (long) (rowCount + callRows) * users < batch.size() + callRows;
  }

  public Expr expression() {
    return expression;
  }

  /** The columns that it reads. The set must not be changed. */
  public BitSet inputs() {
    return inputs;
  }

  /** As {@link OpenEnded#isIn}. */
  public boolean isOpenEnded() {
    return isOpenEnded;
  }

  public Column evaluate(Batch batch) {
    return evaluator.evaluate(batch);
  }

  /** See {@link EvaluationCost}. */
  public long cost() {
    return cost;
  }

  Evaluator evaluator() {
    return evaluator;
  }

  @Nullable Comparison comparison() {
    return comparison;
  }
}
