package dev.dunlin.expr.function;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Interval;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Constants;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.TimeBounds;
import dev.dunlin.expr.value.Intervals;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.expr.value.Zones;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A value that follows from a row's event time alone, and rises with it: that time, a shift or a
 * conversion of it, or a bound of a fixed window that holds it.
 *
 * @param highest over a time as input 0: the highest value that any row up to that time has. It is
 *     the value itself, but for sliding windows and for clocks that go back
 * @param windowMicros the length of the window, or 0 if the time is not rounded
 * @param keepsOrder whether each step since the value that it was derived from keeps unequal times
 *     apart, and in their order
 * @param mayRepeat whether it goes back by an hour when a zone's clocks do
 */
public record EventTime(Expr highest, long windowMicros, boolean keepsOrder, boolean mayRepeat) {
  /** A retention counts a month in the same way. */
  private static final long MONTH_MICROS = 31 * Timestamps.DAY;

  private static final Set<String> CONVERSIONS =
      Set.of(Ops.CAST, ZonedFunctions.CAST, "timezone", PlanFunctions.FIRST_READING);

  /** The event time itself. */
  public static EventTime of(Type type) {
    return new EventTime(new Expr.Input(0, type), 0, true, false);
  }

  /** Says that {@code bound} is a bound of a window of this size that holds {@code time}. */
  public static Expr markWindow(Expr bound, Expr time, Interval size) {
    Expr micros = new Expr.Literal(Type.BIGINT, lengthOf(size));
    return new Expr.Call(PlanFunctions.WINDOW_BOUND, List.of(bound, time, micros), bound.type());
  }

  /**
   * A key for a grouping that the query did not ask for. Its groups must not leave as windows do.
   */
  public static Expr markNoWindow(Expr key) {
    return TimeBounds.isTime(key.type())
        ? new Expr.Call(PlanFunctions.NO_WINDOW, List.of(key), key.type())
        : key;
  }

  /** What an expression is, if its only input that counts is this value, at a column. */
  public Optional<EventTime> through(Expr expression, int column) {
    if (expression instanceof Expr.Input input && input.index() == column) {
      return Optional.of(new EventTime(highest, windowMicros, true, mayRepeat));
    }
    if (!(expression instanceof Expr.Call call) || !TimeBounds.isTime(call.type())) {
      return Optional.empty();
    }
    List<Expr> arguments = call.arguments();
    if (call.function().equals(PlanFunctions.WINDOW_BOUND)) {
      return through(arguments.get(1), column).map(time -> time.inWindow(call));
    }
    List<Expr> varying =
        arguments.stream().filter(each -> !(each instanceof Expr.Literal)).toList();
    return varying.size() == 1
        ? through(varying.getFirst(), column).flatMap(time -> time.then(call))
        : Optional.empty();
  }

  /** How long a group with this key may take rows for, or 0 if it is no window. */
  public long spanMicros() {
    return windowMicros > 0 && mayRepeat ? Math.max(windowMicros, Timestamps.HOUR) : windowMicros;
  }

  /** The highest value of the rows before a horizon, unless that is beyond the calendar. */
  public OptionalLong highestBefore(long horizon) {
    return at(highest, horizon - 1) instanceof Expr.Literal(Type _, Long value)
        ? OptionalLong.of(value)
        : OptionalLong.empty();
  }

  private static Expr at(Expr expression, long time) {
    return switch (expression) {
      case Expr.Input input -> new Expr.Literal(input.type(), time);
      case Expr.Call call -> Constants.fold(mapArguments(call, argument -> at(argument, time)));
      default -> expression;
    };
  }

  private EventTime inWindow(Expr.Call marked) {
    List<Expr> arguments = marked.arguments();
    long micros = (Long) requireNonNull(((Expr.Literal) arguments.getLast()).cell());
    return rounded(latestWindow(arguments.getFirst(), arguments.get(1)), micros);
  }

  /** The only other input is the number of a sliding window, and 0 is a row's latest. */
  private Expr latestWindow(Expr bound, Expr time) {
    if (bound.equals(time)) {
      return highest;
    }
    return switch (bound) {
      case Expr.Input number -> new Expr.Literal(number.type(), 0L);
      case Expr.Call call -> mapArguments(call, argument -> latestWindow(argument, time));
      default -> bound;
    };
  }

  /** The call's one argument that is no literal has this value. */
  private Optional<EventTime> then(Expr.Call call) {
    Expr.Call next = mapArguments(call, each -> each instanceof Expr.Literal ? each : highest);
    if (CONVERSIONS.contains(call.function())) {
      return converted(next);
    }
    return switch (call.function()) {
      case Ops.MASKED -> Optional.of(this);
      case "date_trunc", ZonedFunctions.TRUNCATE ->
          Optional.ofNullable(TimeFunctions.constantField(call.arguments()))
              .map(unit -> unit.micros() + unit.months() * MONTH_MICROS)
              .map(micros -> rounded(next, micros));
      case "date_bin" -> FixedWindow.of(call).map(bins -> rounded(next, bins.strideMicros()));
      case "+", "-", ZonedFunctions.ADD -> shifted(next);
      default -> Optional.empty();
    };
  }

  private Optional<EventTime> shifted(Expr.Call next) {
    Optional<Interval> span = literalIn(next, Interval.class);
    boolean isZoned = next.function().equals(ZonedFunctions.ADD);
    if (span.map(by -> by.months() == 0 && !(isZoned && by.days() != 0)).orElse(true)) {
      return Optional.of(new EventTime(next, windowMicros, keepsOrder, mayRepeat));
    }
    // Months and a zone's days differ in length, which can swap two times that are under a day
    // apart.
    return windowMicros >= Timestamps.DAY ? Optional.of(rounded(next, 0)) : Optional.empty();
  }

  private Optional<EventTime> converted(Expr.Call next) {
    Type.Kind from = highest.type().kind();
    Type.Kind to = next.type().kind();
    Optional<String> changingZone =
        literalIn(next, String.class)
            .filter(name ->
                !Optional.ofNullable(Zones.find(name))
                    .map(zone -> zone.getRules().isFixedOffset())
                    .orElse(false));
    if (from == Type.Kind.TIMESTAMPTZ && changingZone.isPresent()) {
      Expr zone = new Expr.Literal(Type.TEXT, changingZone.get());
      Expr local =
          new Expr.Call(PlanFunctions.HIGHEST_READING, List.of(zone, highest), Type.TIMESTAMP);
      return Optional.of(
          to == Type.Kind.DATE
              ? rounded(new Expr.Call(Ops.CAST, List.of(local), Type.DATE), Timestamps.DAY)
              : new EventTime(local, windowMicros, false, true));
    }
    if (to == Type.Kind.DATE) {
      return Optional.of(rounded(next, Timestamps.DAY));
    }
    if (changingZone.isPresent() || from == to) {
      // A reading that the clocks skip passes a later one, and a lower precision joins two times.
      return windowMicros > 0 ? Optional.of(rounded(next, 0)) : Optional.empty();
    }
    return Optional.of(new EventTime(next, windowMicros, keepsOrder, mayRepeat));
  }

  private EventTime rounded(Expr next, long micros) {
    return new EventTime(next, Math.max(windowMicros, micros), false, mayRepeat);
  }

  private static long lengthOf(Interval size) {
    return size.months() == 0
        ? Intervals.length(size).longValue()
        : Math.min(size.months(), Long.MAX_VALUE / MONTH_MICROS) * MONTH_MICROS;
  }

  private static <T> Optional<T> literalIn(Expr.Call call, Class<T> kind) {
    return call.arguments().stream()
        .flatMap(
            each -> Stream.ofNullable(each instanceof Expr.Literal literal ? literal.cell() : null))
        .filter(kind::isInstance)
        .map(kind::cast)
        .findFirst();
  }

  private static Expr.Call mapArguments(Expr.Call call, UnaryOperator<Expr> change) {
    return new Expr.Call(
        call.function(), call.arguments().stream().map(change).toList(), call.type());
  }
}
