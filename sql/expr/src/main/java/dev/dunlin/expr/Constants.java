package dev.dunlin.expr;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Marks;
import java.util.List;

/** Computes calls of constants while a statement is checked. */
public final class Constants {
  private static final Batch ONE_ROW = Batch.inserts(List.of(), 1);

  private Constants() {}

  /** A call that fails stays a call, since it may sit in a branch that no row takes. */
  public static Expr fold(Expr.Call call) {
    if (!call.arguments().stream().allMatch(Expr.Literal.class::isInstance)) {
      return call;
    }
    Column value = Evaluator.compile(call).evaluate(ONE_ROW);
    return Marks.isError(value.mark(0)) ? call : new Expr.Literal(call.type(), value.cell(0));
  }
}
