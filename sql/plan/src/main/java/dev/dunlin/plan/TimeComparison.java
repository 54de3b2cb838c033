package dev.dunlin.plan;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * An inequality between a value of each side of a join.
 *
 * @param looksBack whether the right value must be the lower one
 */
public record TimeComparison(Expr left, Expr right, boolean looksBack, boolean isStrict) {
  private static final Set<String> LOWER = Set.of(Ops.LESS, Ops.LESS_OR_EQUAL);
  private static final Set<String> HIGHER = Set.of(Ops.GREATER, Ops.GREATER_OR_EQUAL);

  public static Optional<TimeComparison> of(
      Expr condition, Predicate<Expr> onLeft, Predicate<Expr> onRight) {
    if (!(condition instanceof Expr.Call(String function, List<Expr> sides, Type _))
        || !(LOWER.contains(function) || HIGHER.contains(function))
        || sides.stream().anyMatch(side -> side.inputs().isEmpty())) {
      return Optional.empty();
    }
    boolean isStrict = function.equals(Ops.LESS) || function.equals(Ops.GREATER);
    return Stream.of(
            new TimeComparison(
                sides.getFirst(), sides.getLast(), HIGHER.contains(function), isStrict),
            new TimeComparison(
                sides.getLast(), sides.getFirst(), LOWER.contains(function), isStrict))
        .filter(turned -> onLeft.test(turned.left) && onRight.test(turned.right))
        .findFirst();
  }

  public Expr condition() {
    return new Expr.Call(
        isStrict ? Ops.LESS : Ops.LESS_OR_EQUAL,
        looksBack ? List.of(right, left) : List.of(left, right),
        Type.BOOLEAN);
  }

  /** The order of the right rows that puts the nearest first. */
  public SortKey nearestFirst() {
    return new SortKey(right, looksBack, looksBack);
  }
}
