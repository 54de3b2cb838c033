package dev.dunlin.expr;

import dev.dunlin.core.Interval;
import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.function.Resolution;
import dev.dunlin.expr.function.ZonedFunctions;
import dev.dunlin.expr.kernel.Comparison;
import dev.dunlin.expr.value.Zones;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;

/** Writes the {@link SessionZone} into the casts and calls whose results depend on it. */
public final class Zoned {
  private Zoned() {}

  /** Whether a conversion gives other values in the session's zone than in UTC. */
  public static boolean affects(Type from, Type to) {
    return affects(from, to, SessionZone.current());
  }

  static boolean affects(Type from, Type to, ZoneId zone) {
    return hasInstants(from) != hasInstants(to) && !zone.equals(ZoneOffset.UTC);
  }

  static Expr cast(Expr value, Type target) {
    return new Expr.Call(ZonedFunctions.CAST, List.of(value, zone()), target);
  }

  /** A resolved call, or one that gives its result in the session's zone. */
  static Expr call(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    int at =
        SessionZone.current().equals(ZoneOffset.UTC)
            ? -1
            : arguments.stream().map(each -> hasInstants(each.type())).toList().indexOf(true);
    if (at < 0) {
      return call;
    }
    Expr time = arguments.get(at);
    return switch (call.function()) {
      case "+" -> moved(call, time, arguments.get(1 - at));
      case "-" ->
          call.type().equals(Type.INTERVAL)
              ? call
              : moved(call, time, Functions.call("-", List.of(arguments.getLast())));
      case "date_trunc" ->
          arguments.size() == 2 ? withZone(ZonedFunctions.TRUNCATE, arguments) : call;
      case "extract" -> withZone(ZonedFunctions.EXTRACT, arguments);
      case "date_part" -> withZone(ZonedFunctions.DATE_PART, arguments);
      case "age" -> withZone(ZonedFunctions.AGE, arguments);
      case "to_char" -> withTimesAs(Type.TIMESTAMP, call);
      case "concat", "concat_ws", "format" -> withTimesAs(Type.TEXT, call);
      case "to_jsonb", "jsonb_build_array", "jsonb_build_object" ->
          throw SqlException.notSupported(
              call.function() + " of a timestamptz in a session that is not in UTC");
      default -> call;
    };
  }

  /** A call that was made in any zone, as it would be made in the session's. */
  public static Expr madeAgain(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    List<Expr> beforeZone = arguments.subList(0, Math.max(0, arguments.size() - 1));
    return switch (call.function()) {
      case Ops.CAST, ZonedFunctions.CAST -> Casts.convert(arguments.getFirst(), call.type());
      case ZonedFunctions.ADD -> Functions.call("+", beforeZone);
      case ZonedFunctions.AGE -> Functions.call("age", beforeZone);
      case ZonedFunctions.TRUNCATE -> Functions.call("date_trunc", beforeZone);
      case ZonedFunctions.EXTRACT -> Functions.call("extract", beforeZone);
      case ZonedFunctions.DATE_PART -> Functions.call("date_part", beforeZone);
      // These write their offset out, so they give the same instant in UTC.
      case "to_jsonb", "jsonb_build_array", "jsonb_build_object" -> Constants.fold(call);
      case String name when Comparison.named(name) != null -> Functions.call(name, arguments);
      default -> {
        Expr zoned = call(call);
        yield zoned instanceof Expr.Call made ? Constants.fold(made) : zoned;
      }
    };
  }

  /** Only months and days have a length that depends on the zone. */
  private static Expr moved(Expr.Call call, Expr time, Expr span) {
    return span instanceof Expr.Literal(Type _, Interval fixed)
            && fixed.months() == 0
            && fixed.days() == 0
        ? call
        : withZone(ZonedFunctions.ADD, List.of(time, span));
  }

  private static Expr withZone(String function, List<Expr> arguments) {
    return Resolution.call(function, Lists.concat(arguments, List.of(zone())));
  }

  private static Expr withTimesAs(Type type, Expr.Call call) {
    return Resolution.call(
        call.function(),
        call.arguments().stream()
            .map(argument ->
                hasInstants(argument.type()) ? Casts.explicit(argument, type) : argument)
            .toList());
  }

  private static Expr zone() {
    return new Expr.Literal(Type.TEXT, Zones.name(SessionZone.current()));
  }

  private static boolean hasInstants(Type type) {
    return type.isArray()
        ? type.element().kind() == Type.Kind.TIMESTAMPTZ
        : type.equals(Type.TIMESTAMPTZ);
  }
}
