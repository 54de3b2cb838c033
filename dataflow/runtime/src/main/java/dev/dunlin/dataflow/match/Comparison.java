package dev.dunlin.dataflow.match;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A condition that compares one value with constants, in a way that an index can answer. */
public sealed interface Comparison {
  Expr value();

  /** The value is one of these cells or, if {@code negated}, none of them. */
  record OneOf(Expr value, Set<Object> cells, boolean negated) implements Comparison {}

  /** The value is at least the bound or, if {@code below}, less than it. */
  record Bound(Expr value, long bound, boolean below) implements Comparison {}

  static @Nullable Comparison of(Expr condition) {
    if (!(condition instanceof Expr.Call(String function, List<Expr> arguments, Type _))
        || arguments.size() < 2) {
      return null;
    }
    boolean turned = !function.equals(Ops.IN) && arguments.getFirst() instanceof Expr.Literal;
    List<Expr> operands = turned ? arguments.reversed() : arguments;
    Expr value = operands.getFirst();
    if (!comparesAsHeld(value.type())) {
      return null;
    }
    Set<Object> cells = new LinkedHashSet<>();
    for (Expr operand : operands.subList(1, operands.size())) {
      if (!(operand instanceof Expr.Literal literal) || literal.cell() == null) {
        return null;
      }
      cells.add(literal.cell());
    }
    Object first = cells.iterator().next();
    return switch (function) {
      case Ops.EQUAL, Ops.IN -> new OneOf(value, cells, false);
      case Ops.NOT_EQUAL -> new OneOf(value, cells, true);
      case Ops.LESS -> bound(value, first, !turned, false);
      case Ops.LESS_OR_EQUAL -> bound(value, first, !turned, true);
      case Ops.GREATER -> bound(value, first, turned, false);
      case Ops.GREATER_OR_EQUAL -> bound(value, first, turned, true);
      default -> null;
    };
  }

  private static @Nullable Bound bound(Expr value, Object cell, boolean below, boolean orEqual) {
    if (!(cell instanceof Long constant) || constant == Long.MAX_VALUE) {
      return null;
    }
    return new Bound(value, below == orEqual ? constant + 1 : constant, below);
  }

  /** Whether equal values are the same cell, and longs are in the order of their values. */
  private static boolean comparesAsHeld(Type type) {
    return switch (type.kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ, TEXT, VARCHAR, UUID ->
          true;
      case NUMERIC -> type.heldAsLong();
      case TIME, BYTEA -> true;
      case CHAR -> type.precision() != Type.ANY;
      case REAL, DOUBLE, INTERVAL, JSON, JSONB, ARRAY, INET, CIDR, UNKNOWN -> false;
    };
  }
}
