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

  private final long costMax;
  private long termCount;
  private long scanCount;
  private long combinations = 1;

  private PlanningCost(long costMax) {
    this.costMax = costMax;
  }

  public static boolean isBrief(Query query) {
    return of(query.rows(), BRIEF_MAX) <= BRIEF_MAX;
  }

  /** About its terms and keys. Counting stops once they are over {@code costMax}. */
  public static long of(Rel rel, long costMax) {
    PlanningCost cost = new PlanningCost(costMax);
    var _ = cost.add(rel);
    return cost.total();
  }

  private long total() {
    return termCount + combinations * scanCount;
  }

  private Rel add(Rel rel) {
    termCount++;
    scanCount += rel instanceof Rel.Scan ? 1 : 0;
    return total() <= costMax ? Rels.map(rel, this::add, this::add) : rel;
  }

  private Expr add(Expr expression) {
    combinations = Math.min(costMax, combinations * combinationsOf(expression));
    return expression;
  }

  private long combinationsOf(Expr expression) {
    termCount++;
    if (!(expression instanceof Expr.Call call)) {
      return 1;
    }
    boolean multiplies = call.function().equals(Ops.AND);
    long count = multiplies ? 1 : 0;
    for (int at = 0; at < call.arguments().size() && total() <= costMax; at++) {
      long more = combinationsOf(call.arguments().get(at));
      count = Math.min(costMax, multiplies ? count * more : count + more);
    }
    return multiplies || call.function().equals(Ops.OR) || call.function().equals(Ops.IN)
        ? Math.max(1, count)
        : 1;
  }
}
