package dev.dunlin.sql.query;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Constants;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.NewUuids;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Column defaults that differ from row to row. The catalog keeps a call for the time or for a new
 * UUID as it was written, and the statement that writes a row works it out, before it is logged.
 */
public final class Defaults {
  private static final Map<String, Type> LATE =
      Map.of(
          "now",
          Type.TIMESTAMPTZ,
          "current_timestamp",
          Type.TIMESTAMPTZ,
          "transaction_timestamp",
          Type.TIMESTAMPTZ,
          "statement_timestamp",
          Type.TIMESTAMPTZ,
          "localtimestamp",
          Type.TIMESTAMP,
          "current_date",
          Type.DATE,
          NewUuids.FUNCTION,
          Type.UUID);

  /** A call that {@link #resolve} replaces with a new UUID. */
  public static final Expr NEW_UUID = new Expr.Call(NewUuids.FUNCTION, List.of(), Type.UUID);

  private Defaults() {}

  /** A call as a default keeps it, if it is one of those. */
  static Optional<Expr> late(String name, List<Expr> arguments) {
    return Optional.ofNullable(arguments.isEmpty() ? LATE.get(name) : null)
        .map(type -> new Expr.Call(name, List.of(), type));
  }

  /** The table with its defaults as they are for this statement. */
  public static Relation.Table resolve(Relation.Table table, Binding binding) {
    List<Expr> defaults = table.defaults().stream().map(value -> resolve(value, binding)).toList();
    return new Relation.Table(
        table.id(), table.name(), table.fields(), table.primaryKey(), defaults, table.options());
  }

  /** A default's value for this statement, in which a new UUID is a {@link NewUuids#STAND_IN}. */
  public static Expr resolve(Expr value, Binding binding) {
    if (!(value instanceof Expr.Call call)) {
      return value;
    }
    if (call.equals(NEW_UUID)) {
      return NewUuids.STAND_IN;
    }
    if (late(call.function(), call.arguments()).isPresent()) {
      return binding
          .context()
          .sessionFunction(call.function(), List.of())
          .orElseThrow(() -> SqlException.notSupported(call.function() + "()"));
    }
    List<Expr> arguments = call.arguments().stream().map(part -> resolve(part, binding)).toList();
    return Constants.fold(new Expr.Call(call.function(), arguments, call.type()));
  }

  /** Whether a value calls for a new UUID, at any depth. */
  public static boolean makesUuid(Expr value) {
    return value.equals(NEW_UUID)
        || (value instanceof Expr.Call call
            && call.arguments().stream().anyMatch(Defaults::makesUuid));
  }
}
