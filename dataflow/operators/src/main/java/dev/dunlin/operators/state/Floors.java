package dev.dunlin.operators.state;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The groups of an aggregate that somebody may want: those in which at least one of these calls has
 * reached its floor. With no floors, every group is wanted.
 */
public record Floors(SortedMap<Integer, BigDecimal> byCall) {
  public static final Floors NONE = new Floors(new TreeMap<>());

  private static final List<Type.Kind> EXACT =
      List.of(Type.Kind.SMALLINT, Type.Kind.INTEGER, Type.Kind.BIGINT, Type.Kind.NUMERIC);

  /** The floor of a reader that keeps only the rows, keys first, which meet all the conditions. */
  public static Floors of(Collection<Expr> conditions, int keyCount) {
    for (Expr condition : conditions) {
      List<Expr> sides = higherAndLower(condition);
      if (!sides.isEmpty()
          && sides.getFirst() instanceof Expr.Input(int column, Type _)
          && column >= keyCount
          && sides.getLast() instanceof Expr.Literal(Type type, Number cell)
          && EXACT.contains(type.kind())) {
        int scale = type.kind() == Type.Kind.NUMERIC ? type.scale() : 0;
        BigDecimal least =
            cell instanceof BigDecimal exact ? exact : BigDecimal.valueOf(cell.longValue(), scale);
        return new Floors(new TreeMap<>(Map.of(column - keyCount, least)));
      }
    }
    return NONE;
  }

  /** What either of the two wants. */
  public Floors or(Floors other) {
    if (byCall.isEmpty() || other.byCall.isEmpty()) {
      return NONE;
    }
    SortedMap<Integer, BigDecimal> lowest = new TreeMap<>(byCall);
    other.byCall.forEach((call, least) -> lowest.merge(call, least, BigDecimal::min));
    return new Floors(lowest);
  }

  private static List<Expr> higherAndLower(Expr condition) {
    if (!(condition instanceof Expr.Call call)) {
      return List.of();
    }
    return switch (call.function()) {
      case Ops.GREATER, Ops.GREATER_OR_EQUAL -> call.arguments();
      case Ops.LESS, Ops.LESS_OR_EQUAL -> call.arguments().reversed();
      default -> List.of();
    };
  }
}
