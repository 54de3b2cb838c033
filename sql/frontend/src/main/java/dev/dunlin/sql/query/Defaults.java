package dev.dunlin.sql.query;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Constants;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.SessionZone;
import dev.dunlin.expr.Zoned;
import dev.dunlin.expr.value.Zones;
import dev.dunlin.plan.Identity;
import dev.dunlin.plan.LocalEventTime;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Column defaults that differ from row to row. The catalog keeps a call for the time or for a new
 * UUID as it was written, and the statement that writes a row works it out, before it is logged.
 */
public final class Defaults {
  public static final String UUID_FUNCTION = "gen_random_uuid";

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
          UUID_FUNCTION,
          Type.UUID);

  /** A call that {@link #resolve} replaces with a new UUID. */
  private static final Expr NEW_UUID = new Expr.Call(UUID_FUNCTION, List.of(), Type.UUID);

  private Defaults() {}

  /** A call as a default keeps it, if it is one of those. */
  static Optional<Expr> late(String name, List<Expr> arguments) {
    return Optional.ofNullable(arguments.isEmpty() ? LATE.get(name) : null)
        .map(type -> new Expr.Call(name, List.of(), type));
  }

  /** The table with its defaults as they are for this statement. */
  public static Relation.Table resolve(Relation.Table table, Binding binding) {
    List<Expr> defaults =
        IntStream.range(0, table.defaults().size())
            .mapToObj(place -> resolve(table, place, binding))
            .toList();
    return new Relation.Table(
        table.id(), table.name(), table.fields(), table.primaryKey(), defaults, table.options());
  }

  private static Expr resolve(Relation.Table table, int place, Binding binding) {
    Expr value = table.defaults().get(place);
    if (value instanceof Expr.Literal) {
      return value;
    }
    if (Identity.of(value).isPresent()) {
      return new Expr.Literal(value.type(), binding.context().identityStandIn().orElse(null));
    }
    if (table.options().revision().orElse(-1) != place) {
      return SessionZone.within(
          LocalEventTime.zoneFor(table, place, SessionZone.current()),
          () -> resolve(value, binding));
    }

    // Revisions from all writers are compared, so they keep the zone of the table's author.
    Expr asDefined = resolve(value, binding, Constants::fold);
    return LocalEventTime.of(table, place).isEmpty()
        ? asDefined
        : Functions.call(
            Ops.GREATEST,
            List.of(
                asDefined,
                SessionZone.within(
                    Zones.named(table.options().retention().orElseThrow().zone().name()),
                    () -> resolve(value, binding))));
  }

  /**
   * A default's value for this statement, in which a new UUID is a {@link BindContext#uuidStandIn
   * stand-in}.
   */
  public static Expr resolve(Expr value, Binding binding) {
    return resolve(value, binding, Zoned::madeAgain);
  }

  private static Expr resolve(Expr value, Binding binding, Function<Expr.Call, Expr> making) {
    if (!(value instanceof Expr.Call call)) {
      return value;
    }
    if (call.equals(NEW_UUID)) {
      return newUuid(binding);
    }
    if (call.function().equals(Ops.AS_DEFINED)) {
      return resolve(call.arguments().getFirst(), binding, Constants::fold);
    }
    if (late(call.function(), call.arguments()).isPresent()) {
      return binding
          .context()
          .sessionFunction(call.function(), List.of())
          .orElseThrow(() -> SqlException.notSupported(call.function() + "()"));
    }
    List<Expr> arguments =
        call.arguments().stream().map(part -> resolve(part, binding, making)).toList();
    return making.apply(new Expr.Call(call.function(), arguments, call.type()));
  }

  public static Expr newUuid(Binding binding) {
    return new Expr.Literal(
        Type.UUID,
        binding
            .context()
            .uuidStandIn()
            .orElseThrow(() -> SqlException.notSupported(UUID_FUNCTION + "()")));
  }

  /** Whether a value is the stand-in for a new UUID, or its text. */
  public static boolean isNewUuid(Expr value, Binding binding) {
    return value instanceof Expr.Literal literal
        && binding
            .context()
            .uuidStandIn()
            .filter(id -> id.equals(literal.cell()) || id.toString().equals(literal.cell()))
            .isPresent();
  }

  /** Whether a value is the stand-in for the next number of a serial or identity column. */
  public static boolean isNewIdentity(Expr value, Binding binding) {
    return value instanceof Expr.Literal(Type _, Long cell)
        && binding.context().identityStandIn().equals(Optional.of(cell));
  }

  /** Whether a value calls for a new UUID, at any depth. */
  public static boolean makesUuid(Expr value) {
    return value.equals(NEW_UUID)
        || (value instanceof Expr.Call call
            && call.arguments().stream().anyMatch(Defaults::makesUuid));
  }
}
