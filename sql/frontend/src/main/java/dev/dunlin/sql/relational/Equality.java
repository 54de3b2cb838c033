package dev.dunlin.sql.relational;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** A condition that can be a join's key: its sides are equal exactly when their cells are. */
public record Equality(Expr left, Expr right, boolean nullsMatch) {
  /** The condition as an equality, if it is one between an expression of each side. */
  public static Optional<Equality> of(
      Expr condition, Predicate<Expr> onLeft, Predicate<Expr> onRight) {
    if (!(condition instanceof Expr.Call(String function, List<Expr> sides, Type _))
        || !(function.equals(Ops.EQUAL) || function.equals(Ops.NOT_DISTINCT))
        || sides.stream().anyMatch(Symbols::isConstant)) {
      return Optional.empty();
    }
    for (List<Expr> turned : List.of(sides, sides.reversed())) {
      if (onLeft.test(turned.getFirst()) && onRight.test(turned.getLast())) {
        List<Expr> alike = heldAlike(turned);
        return Optional.of(
            new Equality(
                Casts.canonical(alike.getFirst()),
                Casts.canonical(alike.getLast()),
                function.equals(Ops.NOT_DISTINCT)));
      }
    }
    return Optional.empty();
  }

  public Equality turned() {
    return new Equality(/* left= */ right, /* right= */ left, nullsMatch);
  }

  public Expr condition() {
    return new Expr.Call(
        nullsMatch ? Ops.NOT_DISTINCT : Ops.EQUAL, List.of(left, right), Type.BOOLEAN);
  }

  /** Whether equal values of this type always have the same cell. */
  public static boolean isCanonical(Type type) {
    Expr column = new Expr.Input(0, type);
    return Casts.canonical(column).equals(column);
  }

  /**
   * A key that is the same only for values that behave alike. {@code 1 mon} equals {@code 30 days}
   * and 1.0 equals 1.00, but an expression can tell them apart, and so can their text.
   */
  public static Expr identity(Expr value) {
    return isCanonical(value.type())
        ? value
        : Casts.explicit(Casts.keepingPadding(value), Type.TEXT);
  }

  private static List<Expr> heldAlike(List<Expr> sides) {
    if (sides.getFirst().type().hasCellsOf(sides.getLast().type())) {
      return sides;
    }
    Type common = Casts.common(sides);
    return sides.stream().map(side -> Casts.implicit(side, common)).toList();
  }
}
