package dev.dunlin.sql.relational;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns a filter such as {@code place <= 10} into a limit of the ranking that gave the place. */
final class PlaceLimits {
  /** A condition that holds only if a column is at most {@code max}: exactly then, if exact. */
  private record Bound(int column, long max, boolean exact) {}

  private PlaceLimits() {}

  /** The rows of a plan for which all the conditions hold. */
  static Rel filter(Rel input, List<Expr> conditions) {
    Rel rel = input;
    List<Expr> remaining = new ArrayList<>();
    for (Expr condition : conditions) {
      Bound bound = bound(condition);
      Rel limited = bound == null ? null : limited(rel, bound.column(), bound.max());
      if (limited != null) {
        rel = limited;
      }
      if (bound == null || limited == null || !bound.exact()) {
        remaining.add(condition);
      }
    }
    Expr condition = Ops.and(remaining);
    return condition.equals(Ops.TRUE) ? rel : new Rel.Filter(rel, condition);
  }

  private static @Nullable Bound bound(Expr condition) {
    if (!(condition instanceof Expr.Call call) || call.arguments().size() != 2) {
      return null;
    }
    boolean turned = call.arguments().getFirst() instanceof Expr.Literal;
    List<Expr> sides = turned ? call.arguments().reversed() : call.arguments();
    if (!(sides.getFirst() instanceof Expr.Input(int column, Type type)
        && type.equals(Type.BIGINT)
        && sides.getLast() instanceof Expr.Literal(Type _, Long value)
        && value >= 1)) {
      return null;
    }
    String function = call.function();
    if (function.equals(turned ? Ops.GREATER_OR_EQUAL : Ops.LESS_OR_EQUAL)) {
      return new Bound(column, value, true);
    }
    if (function.equals(turned ? Ops.GREATER : Ops.LESS) && value > 1) {
      return new Bound(column, value - 1, true);
    }
    return function.equals(Ops.EQUAL) ? new Bound(column, value, value == 1) : null;
  }

  private static @Nullable Rel limited(Rel rel, int column, long max) {
    Rel input =
        switch (rel) {
          case Rel.Filter filter -> limited(filter.input(), column, max);
          case Rel.Project project when project.columns().get(column) instanceof Expr.Input read ->
              limited(project.input(), read.index(), max);
          default -> null;
        };
    if (input != null) {
      return Rels.map(rel, _ -> input, UnaryOperator.identity());
    }
    if (rel instanceof Rel.Rank rank && column == rank.input().types().size()) {
      return new Rel.Rank(
          rank.input(),
          rank.kind(),
          rank.partition(),
          rank.order(),
          Math.min(max, rank.placeMax()));
    }
    return null;
  }
}
