package dev.dunlin.operators.rewrite;

import dev.dunlin.core.Lists;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.RowMask;
import java.util.List;

/**
 * A run of filters and projections as one of each, over the step below them. A {@link RowMask} ends
 * a run, since it must stay a step of its own.
 */
public record Chain(Rel source, List<Expr> conditions, List<Expr> columns) {
  public static Chain of(Rel rel) {
    return switch (rel) {
      case Rel.Filter filter -> {
        Chain below = of(filter.input());
        Expr condition = filter.condition().through(below.columns);
        yield new Chain(
            below.source, Lists.concat(below.conditions, Ops.conjuncts(condition)), below.columns);
      }
      case Rel.Project project when !RowMask.is(project) -> {
        Chain below = of(project.input());
        yield new Chain(below.source, below.conditions, below.through(project.columns()));
      }
      default -> new Chain(rel, List.of(), Ops.identity(rel.types()));
    };
  }

  /** The step below a run, without the cost of composing it. */
  public static Rel sourceOf(Rel rel) {
    return switch (rel) {
      case Rel.Filter filter -> sourceOf(filter.input());
      case Rel.Project project when !RowMask.is(project) -> sourceOf(project.input());
      default -> rel;
    };
  }

  /** Expressions over the run's result, made to read its source. */
  public List<Expr> through(List<Expr> expressions) {
    return expressions.stream().map(expression -> expression.through(columns)).toList();
  }

  List<AggregateCall> calls(Rel.Aggregate aggregate) {
    return aggregate.calls().stream().map(call -> call.map(e -> e.through(columns))).toList();
  }
}
