package dev.dunlin.expr;

import dev.dunlin.core.Interval;
import dev.dunlin.core.Type;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.expr.function.ZonedFunctions;
import dev.dunlin.expr.value.DateField;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.expr.value.Types;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A <em>bound</em> is an expression of the {@link Expr.VersionTime} and constants alone, such as
 * {@code now() - INTERVAL '1 hour'}. Views compare their rows with bounds.
 */
public final class TimeBounds {
  /** No version has a later time, whatever the clocks say. */
  public static final long LATEST_MICROS =
      ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse("2250-01-01T00:00:00Z"));

  private static final Set<Type.Kind> TIMES =
      Set.of(Type.Kind.TIMESTAMP, Type.Kind.TIMESTAMPTZ, Type.Kind.DATE);

  private static final double MONTH_DAYS_MAX = 31;

  private TimeBounds() {}

  /** What a function gives at a time, if it is one that tells the time. */
  public static Optional<Expr> call(String function, Expr now) {
    return switch (function) {
      case "now", "current_timestamp", "transaction_timestamp", "statement_timestamp" ->
          Optional.of(now);
      case "localtimestamp" -> Optional.of(Casts.explicit(now, Type.TIMESTAMP));
      case "current_date" -> Optional.of(Casts.explicit(now, Type.DATE));
      default -> Optional.empty();
    };
  }

  public static boolean readsTime(Expr expression) {
    return expression instanceof Expr.VersionTime
        || (expression instanceof Expr.Call call
            && call.arguments().stream().anyMatch(TimeBounds::readsTime));
  }

  public static boolean isBound(Expr expression) {
    return readsTime(expression) && expression.inputs().isEmpty();
  }

  /** An expression as it is at a time. A bound becomes a literal, unless it fails then. */
  public static Expr at(long micros, Expr expression) {
    return switch (expression) {
      case Expr.VersionTime time -> new Expr.Literal(time.type(), micros);
      case Expr.Call call when readsTime(call) ->
          Constants.fold(
              new Expr.Call(
                  call.function(),
                  call.arguments().stream().map(argument -> at(micros, argument)).toList(),
                  call.type()));
      default -> expression;
    };
  }

  /**
   * Whether a bound can be an error. One that only shifts, truncates and converts a time can fail
   * only by leaving the calendar, which it would also do at the first or the last time.
   */
  public static boolean mayFail(Expr bound) {
    return !isOfTimes(bound)
        || !(at(0, bound) instanceof Expr.Literal)
        || !(at(LATEST_MICROS, bound) instanceof Expr.Literal);
  }

  /**
   * A length by which a bound is never further behind the time. It is infinite unless the bound
   * only shifts, truncates and converts that time.
   */
  public static double lagMicrosMax(Expr bound) {
    if (bound instanceof Expr.VersionTime) {
      return 0;
    }
    if (!(bound instanceof Expr.Call call) || !isTime(call.type())) {
      return Double.POSITIVE_INFINITY;
    }
    List<Expr> varying =
        call.arguments().stream().filter(each -> !(each instanceof Expr.Literal)).toList();
    return varying.size() == 1
        ? lagMicrosMax(varying.getFirst()) + ownLagMicrosMax(call)
        : Double.POSITIVE_INFINITY;
  }

  /** No zone is a day from UTC, or moves its clocks by more. */
  private static double ownLagMicrosMax(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    double rounding = call.type().kind() == Type.Kind.DATE ? Timestamps.DAY : Timestamps.SECOND;
    return switch (call.function()) {
      case Ops.CAST -> rounding;
      case ZonedFunctions.CAST -> rounding + Timestamps.DAY;
      case "+", "-" -> lengthMax(arguments.getLast(), 0);
      case ZonedFunctions.ADD -> lengthMax(arguments.get(1), Timestamps.DAY);
      case "date_trunc" -> unitMax(arguments.getFirst());
      case ZonedFunctions.TRUNCATE -> unitMax(arguments.getFirst()) + Timestamps.DAY;
      default -> Double.POSITIVE_INFINITY;
    };
  }

  /** Days and months may be off by {@code clockChangeMicros}, if they are those of a zone. */
  private static double lengthMax(Expr span, long clockChangeMicros) {
    if (!(span instanceof Expr.Literal(Type _, Interval length))) {
      return Double.POSITIVE_INFINITY;
    }
    double days =
        MONTH_DAYS_MAX * Math.abs((double) length.months()) + Math.abs((double) length.days());
    return days * Timestamps.DAY
        + Math.abs((double) length.micros())
        + (days > 0 ? (double) clockChangeMicros : 0);
  }

  private static double unitMax(Expr name) {
    DateField unit =
        name instanceof Expr.Literal(Type _, String text) ? DateField.find(text) : null;
    return unit == null
        ? Double.POSITIVE_INFINITY
        : (double) unit.micros() + MONTH_DAYS_MAX * unit.months() * Timestamps.DAY;
  }

  public static boolean isTime(Type type) {
    return TIMES.contains(type.kind());
  }

  /** Whether values of a type can be put in {@link #bucket buckets}. */
  public static boolean hasBuckets(Type type) {
    return isTime(type) || Types.isExact(type) || Floats.isFloat(type);
  }

  /**
   * The number of a value's bucket, as a BIGINT that never falls as the value rises. It is an error
   * for a number that is beyond all buckets.
   */
  public static Expr bucket(Expr value, long width) {
    Expr whole = isTime(value.type()) ? value : Casts.explicit(value, Type.BIGINT);
    return new Expr.Call(
        PlanFunctions.BUCKET,
        List.of(whole, new Expr.Literal(Type.BIGINT, width), new Expr.Literal(Type.BIGINT, 0L)),
        Type.BIGINT);
  }

  private static boolean isOfTimes(Expr part) {
    return !(part instanceof Expr.Call call)
        || (isTime(call.type()) && call.arguments().stream().allMatch(TimeBounds::isOfTimes));
  }
}
