package dev.dunlin.expr;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** A rough cost of an expression for one row, by which conditions are put in order. */
public final class EvaluationCost {
  /** A call on texts or wide decimals goes a row at a time, and one on longs is a tight loop. */
  private static final int OBJECT_CALL = 16;

  private EvaluationCost() {}

  public static List<Expr> cheapestFirst(List<Expr> expressions) {
    long[] costs = expressions.stream().mapToLong(EvaluationCost::of).toArray();
    return IntStream.range(0, costs.length)
        .boxed()
        .sorted(Comparator.comparingLong(at -> costs[at]))
        .map(expressions::get)
        .toList();
  }

  public static long of(Expr expression) {
    if (!(expression instanceof Expr.Call call)) {
      return 0;
    }
    if (Ops.isTrueOrError(call)) {
      return of(call.arguments().getFirst());
    }
    long cost = 0;
    boolean isOfLongs = call.type().heldAsLong();
    for (Expr argument : call.arguments()) {
      cost += of(argument);
      isOfLongs &= argument.type().heldAsLong();
    }
    return cost + (isOfLongs ? 1 : OBJECT_CALL);
  }
}
