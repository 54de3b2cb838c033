package dev.dunlin.expr;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.expr.kernel.Kernel;
import dev.dunlin.expr.kernel.Kernels;
import dev.dunlin.expr.kernel.Rows;

/** A compiled expression. It is immutable, so threads may share it. */
public final class Evaluator {
  private final Kernel kernel;

  private Evaluator(Kernel kernel) {
    this.kernel = kernel;
  }

  public static Evaluator compile(Expr expression) {
    return new Evaluator(Kernels.compileWhole(expression));
  }

  /** The value for each row. Bad data gives error marks, never an exception. */
  public Column evaluate(Batch batch) {
    return kernel.evaluate(Rows.all(batch));
  }

  /** The value for each of the rows at some ascending places. */
  public Column evaluate(Batch batch, int[] rows) {
    return kernel.evaluate(Rows.some(batch, rows));
  }

  /** The rows for which this BOOLEAN is true, ascending. */
  public int[] select(Batch batch) {
    return kernel.narrow(Rows.all(batch)).toArray();
  }

  /** Those of some ascending places whose rows make this BOOLEAN true. */
  public int[] select(Batch batch, int[] rows) {
    return kernel.narrow(Rows.some(batch, rows)).toArray();
  }

  /** The batch of the rows for which this BOOLEAN is true. */
  public Batch filter(Batch batch) {
    return kernel.narrow(Rows.all(batch)).toBatch();
  }
}
