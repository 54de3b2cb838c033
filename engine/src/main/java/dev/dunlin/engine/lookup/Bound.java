package dev.dunlin.engine.lookup;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.expr.value.Types;
import dev.dunlin.plan.Index;
import dev.dunlin.plan.Pins;
import java.util.List;

/**
 * What a conjunct says of one term of an index: that it is at least, or at most, a constant.
 *
 * @param limit held as the term is
 * @param isExact whether the conjunct holds for every value inside the limit
 */
record Bound(Expr.Literal limit, boolean isLower, boolean isExact) {
  static List<Bound> of(Expr conjunct, Expr term) {
    if (!(conjunct instanceof Expr.Call(String function, List<Expr> sides, Type _))
        || sides.size() != 2) {
      return List.of();
    }
    boolean isTurned = sides.getFirst() instanceof Expr.Literal;
    Expr side = sides.get(isTurned ? 1 : 0);
    if (!(sides.get(isTurned ? 0 : 1) instanceof Expr.Literal limit) || limit.cell() == null) {
      return List.of();
    }
    List<Boolean> ends =
        switch (function) {
          case Ops.EQUAL -> List.of(true, false);
          case Ops.GREATER, Ops.GREATER_OR_EQUAL -> List.of(!isTurned);
          case Ops.LESS, Ops.LESS_OR_EQUAL -> List.of(isTurned);
          default -> List.of();
        };
    if (side.equals(term) && term.type().hasCellsOf(limit.type())) {
      return ends.stream().map(isLower -> new Bound(limit, isLower, true)).toList();
    }
    if (!Pins.column(side).equals(term)
        || !Types.isTimestamp(term.type())
        || !Types.isTimestamp(limit.type())) {
      return List.of();
    }
    // A time that is read in a zone is less than a day from the same reading in UTC.
    long slack =
        side instanceof Expr.Call cast && !cast.function().equals(Ops.CAST) ? Timestamps.DAY : 0;
    long time = Math.clamp((Long) limit.cell(), Long.MIN_VALUE + slack, Long.MAX_VALUE - slack);
    return ends.stream()
        .map(isLower ->
            new Bound(
                new Expr.Literal(term.type(), isLower ? time - slack : time + slack),
                isLower,
                slack == 0))
        .toList();
  }

  /** The same bound on a value that never falls as the term rises. */
  Expr on(Expr entryValue, Index.Step step) {
    return new Expr.Call(
        isLower ? Ops.GREATER_OR_EQUAL : Ops.LESS_OR_EQUAL,
        List.of(entryValue, step.value().through(List.of(limit))),
        Type.BOOLEAN);
  }
}
