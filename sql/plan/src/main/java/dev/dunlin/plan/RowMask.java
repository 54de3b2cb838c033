package dev.dunlin.plan;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import java.util.List;

/**
 * A step that turns every cell of a row in error into that error, also its key.
 *
 * <p>A row whose condition has failed may be one that its view is there to hide. If a reader's
 * conditions could rule it out by its cells, then which of her queries fail would tell those cells.
 * Above this step they meet only errors, so they fail whatever they ask for.
 *
 * <p>Each column of the step is an {@link Ops#MASKED}, which no filter is moved past. The rewrite
 * that carries errors gives it its effect, since only that knows which rows are in doubt.
 */
public final class RowMask {
  private RowMask() {}

  public static Rel over(Rel rows) {
    return new Rel.Project(
        rows,
        Ops.identity(rows.types()).stream()
            .<Expr>map(column -> new Expr.Call(Ops.MASKED, List.of(column), column.type()))
            .toList());
  }

  public static boolean is(Rel.Project step) {
    return step.columns().stream().anyMatch(column -> !unmasked(column).equals(column));
  }

  /** What a column of the step is in each row that has no error. Any other is given back. */
  public static Expr unmasked(Expr column) {
    return column instanceof Expr.Call call && call.function().equals(Ops.MASKED)
        ? call.arguments().getFirst()
        : column;
  }
}
