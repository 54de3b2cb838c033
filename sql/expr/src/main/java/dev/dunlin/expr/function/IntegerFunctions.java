package dev.dunlin.expr.function;

import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.kernel.IntegerArithmetic;
import dev.dunlin.expr.kernel.IntegerArithmetic.Operation;
import java.util.List;

/** Arithmetic on SMALLINT, INTEGER and BIGINT. */
final class IntegerFunctions {
  private IntegerFunctions() {}

  static void addTo(FunctionTable table) {
    for (Type type : List.of(Type.SMALLINT, Type.INTEGER, Type.BIGINT)) {
      binary(table, "+", type, Operation.ADD);
      binary(table, "-", type, Operation.SUBTRACT);
      binary(table, "*", type, Operation.MULTIPLY);
      binary(table, "/", type, Operation.DIVIDE)
          .safeWhen(call -> constantDivisor(call) != 0 && constantDivisor(call) != -1);
      binary(table, "%", type, Operation.REMAINDER).safeWhen(call -> constantDivisor(call) != 0);
      binary(table, "mod", type, Operation.REMAINDER).safeWhen(call -> constantDivisor(call) != 0);
      table
          .define("-", type)
          .compilesTo(
              type,
              call ->
                  new IntegerArithmetic(
                      Operation.SUBTRACT, new Expr.Literal(type, 0L), call.arguments().getFirst()));
      table.define("+", type).returns(type, row -> row.cell(0)).neverFails();
      table.define("abs", type).returns(type, row -> Math.absExact(row.whole(0)));
      table.define("&", type, type).returns(type, row -> row.whole(0) & row.whole(1)).neverFails();
      table.define("|", type, type).returns(type, row -> row.whole(0) | row.whole(1)).neverFails();
      table.define("#", type, type).returns(type, row -> row.whole(0) ^ row.whole(1)).neverFails();
      table.define("~", type).returns(type, row -> ~row.whole(0)).neverFails();
    }
    table.define(Ops.AT_MOST_ONE, Type.BIGINT).returns(Type.BIGINT, row -> atMostOne(row.whole(0)));
    table.define(Ops.UNCHANGED, Type.BOOLEAN).returns(Type.BOOLEAN, row -> unchanged(row.whole(0)));
  }

  private static long unchanged(long isSame) {
    if (isSame == 0) {
      throw Marks.exception(Marks.error(SqlState.OUTDATED_PLAN));
    }
    return isSame;
  }

  private static long atMostOne(long count) {
    if (count > 1) {
      throw Marks.exception(Marks.error(SqlState.CARDINALITY_VIOLATION));
    }
    return count;
  }

  private static Overload binary(FunctionTable table, String name, Type type, Operation operation) {
    return table
        .define(name, type, type)
        .compilesTo(
            type,
            call ->
                new IntegerArithmetic(operation, call.arguments().get(0), call.arguments().get(1)));
  }

  /** The divisor, or 0 if it is not a constant. */
  private static long constantDivisor(Expr.Call call) {
    return call.arguments().get(1) instanceof Expr.Literal(Type _, Long divisor) ? divisor : 0;
  }
}
