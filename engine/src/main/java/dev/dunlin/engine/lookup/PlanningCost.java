package dev.dunlin.engine.lookup;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;

/**
 * Tells quickly whether planning a read may take long. That grows with its terms, and with the
 * combinations of keys that its lists give.
 */
public final class PlanningCost {
  private static final long BRIEF_MAX = 5_000;

  private long termCount;
  private long scanCount;
  private long combinations = 1;

  private PlanningCost() {}

  public static boolean isBrief(Query query) {
    PlanningCost cost = new PlanningCost();
    var _ = cost.add(query.rows());
    return cost.isBrief();
  }

  private boolean isBrief() {
    return termCount + combinations * scanCount <= BRIEF_MAX;
  }

  private Rel add(Rel rel) {
    termCount++;
    scanCount += rel instanceof Rel.Scan ? 1 : 0;
    return isBrief() ? Rels.map(rel, this::add, this::add) : rel;
  }

  private Expr add(Expr expression) {
    combinations = Math.min(BRIEF_MAX, combinations * combinationsOf(expression));
    return expression;
  }

  private long combinationsOf(Expr expression) {
    termCount++;
    if (!(expression instanceof Expr.Call call)) {
      return 1;
    }
    boolean multiplies = call.function().equals(Ops.AND);
    long count = multiplies ? 1 : 0;
    for (int at = 0; at < call.arguments().size() && isBrief(); at++) {
      long more = combinationsOf(call.arguments().get(at));
      count = Math.min(BRIEF_MAX, multiplies ? count * more : count + more);
    }
    return multiplies || call.function().equals(Ops.OR) || call.function().equals(Ops.IN)
        ? Math.max(1, count)
        : 1;
  }
}
