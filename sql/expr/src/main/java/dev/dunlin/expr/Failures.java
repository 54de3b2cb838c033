package dev.dunlin.expr;

import dev.dunlin.expr.function.FunctionTable;
import dev.dunlin.expr.kernel.Comparison;
import dev.dunlin.expr.value.Conversions;

/** Tells which expressions can make errors, so that plans carry errors only where they must. */
public final class Failures {
  private Failures() {}

  /** Whether it can give an error from inputs that have none. When unsure, this says yes. */
  public static boolean mayFail(Expr expression) {
    return expression instanceof Expr.Call call
        && !call.function().equals(Ops.IS_ERROR)
        && (failsItself(call) || call.arguments().stream().anyMatch(Failures::mayFail));
  }

  static boolean failsItself(Expr.Call call) {
    return switch (call.function()) {
      case Ops.AND,
          Ops.OR,
          Ops.NOT,
          Ops.IS_NULL,
          Ops.NOT_DISTINCT,
          Ops.IN,
          Ops.CASE,
          Ops.COALESCE,
          Ops.GREATEST,
          Ops.LEAST,
          Ops.UNLESS_ERROR,
          Ops.MASKED,
          Ops.KEY_HASH,
          Ops.KEY_AMONG,
          Ops.CANONICAL ->
          false;
      case Ops.LIMIT_GROWTH -> true;
      case Ops.NULLIF ->
          mayFail(Functions.call(Ops.EQUAL, Ops.identity(Ops.types(call.arguments()))));
      case Ops.CAST -> Conversions.mayFail(call.arguments().getFirst().type(), call.type());
      default ->
          Comparison.named(call.function()) == null && FunctionTable.overloadOf(call).mayFail(call);
    };
  }
}
