package dev.dunlin.operators.rewrite;

import dev.dunlin.core.Lists;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import java.util.List;

/** Rewrites sliding windows, sessions and joins bounded in time so that a change costs less. */
public record TimeShortcuts(int planVersion) {
  private static final int AS_OF_SINCE_PLAN_VERSION = 7;

  /** A plan with the same rows, which is an equal plan if it has none of those. */
  public Rel apply(Rel rel) {
    Rel rewritten = rewrite(rel);
    return storesWholeRows(rewritten) ? ColumnPruning.apply(rewritten) : rewritten;
  }

  /** Whether a step would store, and be revised for, columns that nothing may read. */
  private static boolean storesWholeRows(Rel rel) {
    return (rel instanceof Rel.Partitioned step && ColumnPruning.ignoresTies(step))
        || Rels.inputs(rel).stream().anyMatch(TimeShortcuts::storesWholeRows);
  }

  private Rel rewrite(Rel rel) {
    return rewrite(rel, List.of());
  }

  /** Only the rows that meet the conditions {@code above} matter. */
  private Rel rewrite(Rel rel, List<Expr> above) {
    return switch (rel) {
      case Rel.Filter filter ->
          new Rel.Filter(
              rewrite(filter.input(), Lists.concat(above, Ops.conjuncts(filter.condition()))),
              filter.condition());
      case Rel.Join join -> {
        int leftWidth = join.left().types().size();
        List<Expr> onLeft =
            above.stream()
                .filter(_ -> join.kind() != Rel.JoinKind.FULL)
                .filter(condition -> condition.inputs().length() <= leftWidth)
                .toList();
        Rel left = rewrite(join.left(), onLeft);
        Rel.Join step =
            new Rel.Join(join.kind(), left, rewrite(join.right()), join.keys(), join.condition());
        yield PeriodJoins.asAsOf(step, above)
            .filter(_ -> planVersion >= AS_OF_SINCE_PLAN_VERSION)
            .orElseGet(() -> BandJoins.apply(step, above, planVersion));
      }
      case Rel.Aggregate written -> {
        Rel.Aggregate aggregate =
            written.with(rewrite(written.input()), written.keys(), written.calls());
        yield switch (Chain.sourceOf(aggregate.input())) {
          case Rel.Repeat repeat -> Slices.apply(aggregate, repeat);
          case Rel.Window window -> SessionEnds.apply(aggregate, window);
          default -> aggregate;
        };
      }
      default -> Rels.map(rel, this::rewrite, expr -> expr);
    };
  }
}
