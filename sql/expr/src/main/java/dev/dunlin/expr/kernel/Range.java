package dev.dunlin.expr.kernel;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A condition that says whether one long is inside a closed range, or outside it: a comparison with
 * a constant, or a {@code BETWEEN}, with or without {@code NOT}. Each is one pass over the rows.
 */
record Range(Expr value, long low, long high, boolean inside) {
  /** Null if the condition has another form. */
  static @Nullable Range of(Expr.Call condition) {
    if (!condition.function().equals(Ops.NOT)) {
      return ofBounds(condition);
    }
    Range negated = ofBounds(condition.arguments().getFirst());
    return negated == null
        ? null
        : new Range(negated.value, negated.low, negated.high, !negated.inside);
  }

  Kernel compile() {
    if (value instanceof Expr.Call(String function, List<Expr> arguments, Type type)
        && function.equals("%")
        && type.kind() != Type.Kind.NUMERIC
        && arguments.get(1) instanceof Expr.Literal(Type _, Long divisor)
        && divisor > 0) {
      return new ColumnTest.RemainderInRange(
          Kernels.compile(arguments.getFirst()), divisor, low, high, inside);
    }
    return new ColumnTest.InRange(Kernels.compile(value), low, high, inside);
  }

  private static @Nullable Range ofBounds(Expr condition) {
    if (!(condition instanceof Expr.Call(String function, List<Expr> parts, Type _)
        && function.equals(Ops.AND)
        && parts.size() == 2)) {
      return ofComparison(condition);
    }
    Range first = ofComparison(parts.get(0));
    Range second = ofComparison(parts.get(1));
    if (first == null
        || second == null
        || !first.inside
        || !second.inside
        || !first.value.equals(second.value)) {
      return null;
    }
    long low = Math.max(first.low, second.low);
    long high = Math.min(first.high, second.high);
    return low <= high ? new Range(first.value, low, high, true) : null;
  }

  private static @Nullable Range ofComparison(Expr condition) {
    if (!(condition instanceof Expr.Call(String function, List<Expr> sides, Type _))) {
      return null;
    }
    Comparison comparison = Comparison.named(function);
    if (comparison == null
        || !Comparisons.isPlainLong(sides.getFirst().type())
        || !(sides.get(1) instanceof Expr.Literal(Type _, Long bound))) {
      return null;
    }
    Expr value = sides.getFirst();
    boolean inside = comparison.holds(0);
    return switch (comparison) {
      case EQUAL, NOT_EQUAL -> new Range(value, bound, bound, inside);
      case LESS, GREATER_OR_EQUAL -> new Range(value, bound, Long.MAX_VALUE, inside);
      case GREATER, LESS_OR_EQUAL -> new Range(value, Long.MIN_VALUE, bound, inside);
    };
  }
}
