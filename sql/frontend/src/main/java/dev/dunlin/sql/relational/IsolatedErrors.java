package dev.dunlin.sql.relational;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Failures;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.RowMask;
import java.util.ArrayList;
import java.util.List;

/**
 * The plan of a view with {@code on_error = 'isolate'}. A row in error gets a {@link RowMask}
 * before any step at which it would spoil others. Its keys are then errors, so it is in no group or
 * partition and matches nothing, and shows as a row of its own.
 */
public final class IsolatedErrors {
  private IsolatedErrors() {}

  /** An error that arises in a join or a window function itself may still spread. */
  public static Rel plan(Rel rel, Catalog catalog) {
    Rel step = Rels.map(rel, input -> plan(input, catalog), expr -> expr);
    if (!FailingConditions.spreadAt(step, catalog)) {
      return step;
    }
    return Rels.map(
        step instanceof Rel.Aggregate groups ? withKeysAsColumns(groups) : step,
        input -> FailingConditions.mayFailUnmasked(input, catalog) ? RowMask.over(input) : input,
        expr -> expr);
  }

  /** So that a key that fails is below the mask, and hides the row's other keys too. */
  private static Rel withKeysAsColumns(Rel.Aggregate groups) {
    if (groups.keys().stream().noneMatch(Failures::mayFail)) {
      return groups;
    }
    List<Expr> columns = new ArrayList<>(Ops.identity(groups.input().types()));
    List<Expr> keys = new ArrayList<>();
    for (Expr key : groups.keys()) {
      keys.add(new Expr.Input(columns.size(), key.type()));
      columns.add(key);
    }
    return groups.with(new Rel.Project(groups.input(), columns), keys, groups.calls());
  }
}
