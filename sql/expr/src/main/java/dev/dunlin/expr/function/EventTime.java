package dev.dunlin.expr.function;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Interval;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.Constants;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.ExprCodec;
import dev.dunlin.expr.Functions;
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
 * @param lowest likewise, the lowest value that any row from that time on has
 * @param windowMicros the length of the window, or 0 if the time is not rounded
 * @param keepsOrder whether each step since the value that it was derived from keeps unequal times
 *     apart, and in their order
 * @param mayRepeat whether it goes back by an hour when a zone's clocks do
 * @param isLoose whether its groups need retractions even so, since a step can swap two times, join
 *     them with no window, or give NULL for any of them
 */
public record EventTime(
    Expr highest,
    Expr lowest,
    long windowMicros,
    boolean keepsOrder,
    boolean mayRepeat,
    boolean isLoose) {
  /** No zone moves its clocks further for the summer. */
  private static final long CLOCK_CHANGE_MICROS_MAX = 2 * Timestamps.HOUR;

  /** A step may double the size of a bound. */
  private static final int NODES_MAX = 2_000;

  /** A retention counts a month in the same way. */
  private static final long MONTH_MICROS = 31 * Timestamps.DAY;

  /** No retention is longer. */
  private static final long CENTURY_MICROS = 100 * 366 * Timestamps.DAY;

  private static final Set<String> CONVERSIONS =
      Set.of(Ops.CAST, ZonedFunctions.CAST, "timezone", PlanFunctions.FIRST_READING);

  /** The event time itself. */
  public static EventTime of(Type type) {
    Expr time = new Expr.Input(0, type);
    return new EventTime(time, time, 0, true, false, false);
  }

  /**
   * A value that each row computes in one of several ways. Its window reaches from the first time
   * that gives the value in any way to the last. Empty if they differ and none is a window.
   */
  public static Optional<EventTime> covering(List<EventTime> ways) {
    if (ways.size() == 1) {
      return Optional.of(ways.getFirst());
    }
    long longest = ways.stream().mapToLong(EventTime::windowMicros).max().orElseThrow();
    Expr high = Functions.call(Ops.GREATEST, ways.stream().map(EventTime::highest).toList());
    Expr low = Functions.call(Ops.LEAST, ways.stream().map(EventTime::lowest).toList());
    // The length is only nominal, as that of a day is, so any one window can stand for all.
    OptionalLong sample = valueAt(high, 0);
    if (longest == 0 || sample.isEmpty() || nodeCount(low) > NODES_MAX) {
      return Optional.empty();
    }
    long micros =
        firstReaching(low, sample.getAsLong() + 1) - firstReaching(high, sample.getAsLong());
    boolean mayRepeat = ways.stream().anyMatch(EventTime::mayRepeat);
    // With the very length of a sliding window, it would be taken for that one alone.
    return Optional.of(
        new EventTime(high, low, Math.max(micros, longest + 1), false, mayRepeat, true));
  }

  /** The first time at which a bound has risen to a value, within a century of the time 0. */
  private static long firstReaching(Expr bound, long value) {
    long from = -CENTURY_MICROS;
    long to = CENTURY_MICROS;
    while (from < to) {
      long middle = Math.floorDiv(from + to, 2);
      if (valueAt(bound, middle).orElse(middle < 0 ? Long.MIN_VALUE : Long.MAX_VALUE) < value) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }

  public static EventTime read(WireReader in) {
    return new EventTime(
        ExprCodec.read(in),
        ExprCodec.read(in),
        in.readLong(),
        in.readBoolean(),
        in.readBoolean(),
        in.readBoolean());
  }

  public void write(WireWriter out) {
    ExprCodec.write(highest, out);
    ExprCodec.write(lowest, out);
    out.writeLong(windowMicros)
        .writeBoolean(keepsOrder)
        .writeBoolean(mayRepeat)
        .writeBoolean(isLoose);
  }

  /** Says that {@code bound} is a bound of a window of this size that holds {@code time}. */
  public static Expr markWindow(Expr bound, Expr time, Interval size) {
    Expr micros = new Expr.Literal(Type.BIGINT, lengthOf(size));
    return new Expr.Call(PlanFunctions.WINDOW_BOUND, List.of(bound, time, micros), bound.type());
  }

  /** A key in which no time is seen, so that its groups lose their rows only by retractions. */
  public static Expr markNoWindow(Expr key) {
    return TimeBounds.isTime(key.type())
        ? new Expr.Call(PlanFunctions.NO_WINDOW, List.of(key), key.type())
        : key;
  }

  /** What an expression is, if its only input that counts is this value, at a column. */
  public Optional<EventTime> through(Expr expression, int column) {
    if (expression instanceof Expr.Input input && input.index() == column) {
      return Optional.of(asColumn());
    }
    if (!(expression instanceof Expr.Call call) || !TimeBounds.isTime(call.type())) {
      return Optional.empty();
    }
    List<Expr> arguments = call.arguments();
    if (call.function().equals(PlanFunctions.WINDOW_BOUND)) {
      return through(arguments.get(1), column)
          .map(time -> time.inWindow(call))
          .filter(EventTime::isSmall);
    }
    if (isNullGuard(call)) {
      return through(arguments.get(1), column).map(EventTime::loose);
    }

    List<Expr> varying =
        arguments.stream().filter(each -> !(each instanceof Expr.Literal)).toList();
    return varying.size() == 1
        ? through(varying.getFirst(), column)
            .flatMap(time -> time.then(call))
            .filter(EventTime::isSmall)
        : Optional.empty();
  }

  /** This value, before any step is derived from it. */
  public EventTime asColumn() {
    return new EventTime(highest, lowest, windowMicros, true, mayRepeat, isLoose);
  }

  /** How long a group with this key may take rows for, or 0 if it is no window. */
  public long spanMicros() {
    return windowMicros > 0 && mayRepeat ? Math.max(windowMicros, Timestamps.HOUR) : windowMicros;
  }

  /** The highest value of the rows before a horizon, unless that is beyond the calendar. */
  public OptionalLong highestBefore(long horizon) {
    return valueAt(highest, horizon - 1);
  }

  /** The lowest value of the rows from a time on, unless that is beyond the calendar. */
  public OptionalLong lowestFrom(long time) {
    return valueAt(lowest, time);
  }

  /** Whether no group has rows both from before {@code horizon} and from {@code time} on. */
  public boolean separates(long horizon, long time) {
    return highestBefore(horizon).orElse(Long.MIN_VALUE) < lowestFrom(time).orElse(Long.MAX_VALUE);
  }

  /**
   * For a bound of a sliding window: the window's start. A slice leaves with the window that starts
   * where it does, since that is the last to hold it.
   */
  public Optional<EventTime> startOfSlidingWindow() {
    return seriesIn(highest)
        .flatMap(high ->
            seriesIn(lowest)
                .map(low -> new EventTime(high, low, windowMicros, false, mayRepeat, isLoose)));
  }

  private static Optional<Expr> seriesIn(Expr bound) {
    if (!(bound instanceof Expr.Call call)) {
      return Optional.empty();
    }
    return call.function().equals(PlanFunctions.SERIES_TIME)
        ? Optional.of(call)
        : call.arguments().stream().flatMap(each -> seriesIn(each).stream()).findFirst();
  }

  private static OptionalLong valueAt(Expr bound, long time) {
    return at(bound, time) instanceof Expr.Literal(Type _, Long value)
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
    Expr bound = marked.arguments().getFirst();
    Expr time = marked.arguments().get(1);
    long size = (Long) requireNonNull(((Expr.Literal) marked.arguments().getLast()).cell());
    long slide =
        bound instanceof Expr.Call call && call.function().equals(PlanFunctions.SERIES_TIME)
            ? -lengthOf(literalIn(call, Interval.class).orElseThrow())
            : size;
    // If the slide does not divide the size, the earliest window lacks the slide's last rows.
    long count = Math.ceilDiv(size, slide);
    Expr earliest = later(lowest, count * slide - size);
    return rounded(
        window(bound, time, highest, 0),
        window(bound, time, slide % MONTH_MICROS == 0 ? lowest : earliest, count - 1),
        size);
  }

  /** A bound for a time that is so much later. */
  private static Expr later(Expr bound, long micros) {
    return micros == 0
        ? bound
        : bound.mapLeaves(leaf -> leaf instanceof Expr.Input ? plus(leaf, micros) : leaf);
  }

  /** The only other input is the number of a sliding window, and 0 is a row's latest. */
  private static Expr window(Expr bound, Expr time, Expr value, long number) {
    if (bound.equals(time)) {
      return value;
    }
    return switch (bound) {
      case Expr.Input input -> new Expr.Literal(input.type(), number);
      case Expr.Call call -> mapArguments(call, argument -> window(argument, time, value, number));
      default -> bound;
    };
  }

  /** The call's one argument that is no literal has this value. */
  private Optional<EventTime> then(Expr.Call call) {
    if (CONVERSIONS.contains(call.function())) {
      return Optional.of(converted(call));
    }
    return switch (call.function()) {
      case Ops.MASKED -> Optional.of(this);
      case PlanFunctions.ROUND_TIME -> Optional.of(rounded(call, 0).loose());
      case "date_trunc", ZonedFunctions.TRUNCATE ->
          Optional.ofNullable(TimeFunctions.constantField(call.arguments()))
              .map(unit -> unit.micros() + unit.months() * MONTH_MICROS)
              .map(micros -> rounded(call, micros));
      case "date_bin" -> FixedWindow.of(call).map(bins -> rounded(call, bins.strideMicros()));
      case "+", "-", ZonedFunctions.ADD -> Optional.of(shifted(call));
      default -> Optional.empty();
    };
  }

  private EventTime shifted(Expr.Call call) {
    Interval by = literalIn(call, Interval.class).orElse(new Interval(0, 0, 0));
    if (by.months() != 0) {
      // The last days of a long month all become the last of a short one.
      return swapping(call, Timestamps.DAY);
    }
    return by.days() != 0 && call.function().equals(ZonedFunctions.ADD)
        ? swapping(call, CLOCK_CHANGE_MICROS_MAX)
        : inOrder(call);
  }

  private EventTime converted(Expr.Call call) {
    Type.Kind from = highest.type().kind();
    Type.Kind to = call.type().kind();
    Optional<String> changingZone =
        literalIn(call, String.class)
            .filter(name ->
                !Optional.ofNullable(Zones.find(name))
                    .map(zone -> zone.getRules().isFixedOffset())
                    .orElse(false));
    if (from == Type.Kind.TIMESTAMPTZ && changingZone.isPresent()) {
      Expr zone = new Expr.Literal(Type.TEXT, changingZone.get());
      Expr high =
          new Expr.Call(PlanFunctions.HIGHEST_READING, List.of(zone, highest), Type.TIMESTAMP);
      Expr.Call reading = new Expr.Call("timezone", List.of(zone, lowest), Type.TIMESTAMP);
      Expr low = extreme(Ops.LEAST, reading, lowest, CLOCK_CHANGE_MICROS_MAX);
      UnaryOperator<Expr> date = local -> new Expr.Call(Ops.CAST, List.of(local), Type.DATE);
      return to == Type.Kind.DATE
          ? rounded(date.apply(high), date.apply(low), Timestamps.DAY)
          : new EventTime(high, low, windowMicros, false, true, isLoose);
    }
    if (to == Type.Kind.DATE) {
      return rounded(call, Timestamps.DAY);
    }
    // A reading that the clocks skip passes a later one, and a lower precision joins two times.
    return changingZone.isPresent() || from == to
        ? swapping(call, CLOCK_CHANGE_MICROS_MAX)
        : inOrder(call);
  }

  private EventTime inOrder(Expr.Call step) {
    return new EventTime(
        applied(step, highest),
        applied(step, lowest),
        windowMicros,
        keepsOrder,
        mayRepeat,
        isLoose);
  }

  /** After a shift that can swap two times which are under {@code reachMicros} apart. */
  private EventTime swapping(Expr.Call step, long reachMicros) {
    boolean isConversion = CONVERSIONS.contains(step.function());
    if (isConversion ? windowMicros > 0 : windowMicros >= Timestamps.DAY) {
      return rounded(step, 0);
    }
    return new EventTime(
        extreme(Ops.GREATEST, step, highest, -reachMicros),
        extreme(Ops.LEAST, step, lowest, reachMicros),
        windowMicros,
        false,
        mayRepeat,
        true);
  }

  /** The greater or lesser of a time's own shift, and of the shift at some distance from it. */
  private static Expr extreme(String which, Expr.Call shift, Expr time, long distanceMicros) {
    Expr other = plus(applied(shift, plus(time, distanceMicros)), -distanceMicros);
    return Functions.call(which, List.of(applied(shift, time), other));
  }

  private static Expr plus(Expr time, long micros) {
    return Functions.call(
        "+", List.of(time, new Expr.Literal(Type.INTERVAL, new Interval(0, 0, micros))));
  }

  private static Expr applied(Expr.Call step, Expr value) {
    return mapArguments(step, each -> each instanceof Expr.Literal ? each : value);
  }

  private EventTime rounded(Expr.Call step, long micros) {
    return rounded(applied(step, highest), applied(step, lowest), micros);
  }

  private EventTime rounded(Expr high, Expr low, long micros) {
    return new EventTime(high, low, Math.max(windowMicros, micros), false, mayRepeat, isLoose);
  }

  private EventTime loose() {
    return new EventTime(highest, lowest, windowMicros, false, mayRepeat, true);
  }

  /** Whether it gives a value unless some others are NULL, as a strict function does. */
  private static boolean isNullGuard(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    return call.function().equals(Ops.CASE)
        && arguments.size() > 1
        && call.equals(Ops.onlyIf(arguments.getFirst(), arguments.get(1)))
        && Ops.conjuncts(arguments.getFirst()).stream()
            .allMatch(test -> test instanceof Expr.Literal || isNotNullTest(test));
  }

  private static boolean isNotNullTest(Expr test) {
    return test instanceof Expr.Call not
        && not.function().equals(Ops.NOT)
        && not.arguments().getFirst() instanceof Expr.Call inner
        && inner.function().equals(Ops.IS_NULL);
  }

  private boolean isSmall() {
    return nodeCount(lowest) <= NODES_MAX;
  }

  private static int nodeCount(Expr bound) {
    return bound instanceof Expr.Call call
        ? 1 + call.arguments().stream().mapToInt(EventTime::nodeCount).sum()
        : 1;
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
