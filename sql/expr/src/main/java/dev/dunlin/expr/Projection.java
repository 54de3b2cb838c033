package dev.dunlin.expr;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.expr.kernel.Kernel;
import dev.dunlin.expr.kernel.Kernels;
import dev.dunlin.expr.kernel.Rows;
import java.util.ArrayList;
import java.util.List;

/** Compiled expressions that make one batch from another. Threads may share it. */
public final class Projection {
  private final Kernel[] kernels;

  private Projection(Kernel[] kernels) {
    this.kernels = kernels;
  }

  public static Projection compile(List<Expr> expressions) {
    return new Projection(expressions.stream().map(Kernels::compileWhole).toArray(Kernel[]::new));
  }

  /** One column for each expression, with the same weights. */
  public Batch apply(Batch batch) {
    Rows rows = Rows.all(batch);
    List<Column> columns = new ArrayList<>(kernels.length);
    for (Kernel kernel : kernels) {
      columns.add(kernel.evaluate(rows));
    }
    return batch.withColumns(columns);
  }
}
