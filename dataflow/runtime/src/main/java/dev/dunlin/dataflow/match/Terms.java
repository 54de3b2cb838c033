package dev.dunlin.dataflow.match;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnFiller;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The distinct columns that a {@link Fanout}'s paths make, by number. Thousands of paths may each
 * take a few rows of a batch, and their own objects have left the processor's cache since the last.
 * So all that a plain column or a constant needs is in a few arrays. Immutable.
 */
final class Terms {
  private static final int CONSTANT = -1;
  private static final int COMPUTED = -2;

  /** The batch's column that each is, if it is not one of those two. */
  private final int[] inputs;

  private final int[] userCounts;
  private final Evaluator[] evaluators;
  private final BitSet heldAsLong = new BitSet();

  /** The cells of the constants. */
  private final @Nullable Object[] cells;

  Terms(List<CompiledExpression> expressions, int[][] termsByPath) {
    inputs = new int[expressions.size()];
    userCounts = new int[inputs.length];
    cells = new Object[inputs.length];
    evaluators = expressions.stream().map(CompiledExpression::evaluator).toArray(Evaluator[]::new);
    Arrays.stream(termsByPath).flatMapToInt(Arrays::stream).forEach(term -> userCounts[term]++);
    for (int term = 0; term < inputs.length; term++) {
      Expr expression = expressions.get(term).expression();
      heldAsLong.set(term, expression.type().heldAsLong());
      inputs[term] = expression instanceof Expr.Input input ? input.index() : COMPUTED;
      if (expression instanceof Expr.Literal literal) {
        inputs[term] = CONSTANT;
        cells[term] = literal.cell();
      }
    }
  }

  int count() {
    return inputs.length;
  }

  int userCount(int term) {
    return userCounts[term];
  }

  boolean isHeldAsLong(int term) {
    return heldAsLong.get(term);
  }

  boolean isInput(int term) {
    return inputs[term] >= 0;
  }

  boolean isConstant(int term) {
    return inputs[term] == CONSTANT;
  }

  /** Adds a constant so many times. */
  void repeat(int term, int count, ColumnFiller filler) {
    filler.repeat(cells[term], count);
  }

  Column evaluate(int term, Batch batch) {
    return isInput(term) ? batch.column(inputs[term]) : evaluators[term].evaluate(batch);
  }

  /** The value for each of these rows. */
  Column evaluate(int term, Batch batch, int[] rows) {
    return evaluators[term].evaluate(batch, rows);
  }
}
