package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.expr.value.Types;
import java.util.List;
import java.util.Optional;

/** The changes of a column's type that need no row to be rewritten. */
final class Widening {
  private Widening() {}

  /** Throws an error for the client unless each of the column's values has its cell in the type. */
  static void check(Field column, Type type) {
    if (!type.hasCellsOf(column.type()) || size(type) < size(column.type())) {
      throw SqlException.notSupported(
              "this change of the type of column \"%s\"".formatted(column.name()))
          .withDetail(
              "A column can become a larger integer, a longer text, a finer timestamp, or a NUMERIC with more digits and the same scale, on the same side of 18 digits."
                  + " Otherwise add a new column, fill it with UPDATE, and drop this one.");
    }
  }

  private static int size(Type type) {
    return switch (type.kind()) {
      case SMALLINT -> Short.SIZE;
      case INTEGER -> Integer.SIZE;
      default -> type.precision() == Type.ANY ? Integer.MAX_VALUE : type.precision();
    };
  }

  static Expr retypedDefault(Expr value, Type type) {
    Optional<Identity> identity = Identity.of(value);
    if (identity.isPresent()) {
      return identity.get().asDefault(type);
    }
    return Casts.assignDefault(
        value instanceof Expr.Call call && call.function().equals(PlanFunctions.ROUND_TIME)
            ? call.arguments().getFirst()
            : value,
        type);
  }

  /** A CHECK keeps no text, so its functions are chosen again for the column's new type. */
  static TableOptions.Check retyped(TableOptions.Check check, Expr.Input column) {
    try {
      return new TableOptions.Check(check.name(), retyped(check.condition(), column));
    } catch (SqlException _) {
      throw SqlException.notSupported(
              "widening a column under the constraint \"%s\"".formatted(check.name()))
          .withDetail("Drop that constraint first.");
    }
  }

  private static Expr retyped(Expr expr, Expr.Input column) {
    if (!(expr instanceof Expr.Call call)) {
      return expr instanceof Expr.Input input && input.index() == column.index() ? column : expr;
    }
    List<Expr> arguments = call.arguments().stream().map(each -> retyped(each, column)).toList();
    if (Ops.types(arguments).equals(Ops.types(call.arguments())) || Types.isText(column.type())) {
      return new Expr.Call(call.function(), arguments, call.type());
    }
    if (Casts.isCast(call)) {
      // One that the binder added is just wide enough for the old type, and looks like a user's.
      throw SqlException.notSupported("a cast");
    }
    return Functions.call(call.function(), arguments);
  }
}
