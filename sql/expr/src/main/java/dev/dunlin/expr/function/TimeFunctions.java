package dev.dunlin.expr.function;

import static dev.dunlin.core.Type.DATE;
import static dev.dunlin.core.Type.DOUBLE;
import static dev.dunlin.core.Type.INTEGER;
import static dev.dunlin.core.Type.INTERVAL;
import static dev.dunlin.core.Type.TEXT;
import static dev.dunlin.core.Type.TIMESTAMP;
import static dev.dunlin.core.Type.TIMESTAMPTZ;

import dev.dunlin.core.Interval;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.kernel.Arguments;
import dev.dunlin.expr.kernel.Kernel;
import dev.dunlin.expr.kernel.TimeSteps;
import dev.dunlin.expr.kernel.Windows;
import dev.dunlin.expr.value.DateField;
import dev.dunlin.expr.value.Extraction;
import dev.dunlin.expr.value.Intervals;
import dev.dunlin.expr.value.TimePattern;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.expr.value.Truncation;
import dev.dunlin.expr.value.Zones;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Functions of dates, timestamps and intervals. In UTC, the two timestamp types act alike. */
final class TimeFunctions {
  private TimeFunctions() {}

  static void addTo(FunctionTable table) {
    addTimestamps(table, TIMESTAMP);
    addTimestamps(table, TIMESTAMPTZ);
    addDates(table);
    addIntervals(table);
    addZones(table);
  }

  private static void addTimestamps(FunctionTable table, Type type) {
    table
        .define("+", type, INTERVAL)
        .returns(type, row -> Timestamps.add(row.whole(0), row.interval(1)))
        .specialised(call -> shifted(call, 1));
    table
        .define("+", INTERVAL, type)
        .returns(type, row -> Timestamps.add(row.whole(1), row.interval(0)));
    table
        .define("-", type, INTERVAL)
        .returns(type, row -> Timestamps.add(row.whole(0), Intervals.negate(row.interval(1))))
        .specialised(call -> shifted(call, -1));
    table
        .define("-", type, type)
        .returns(INTERVAL, row -> Timestamps.between(row.whole(0), row.whole(1)));
    windowing(table.define("date_trunc", TEXT, type), TimeFunctions::constantUnits)
        .returns(type, row -> Truncation.timestamp(row.text(0), row.whole(1), type));
    windowing(table.define("date_bin", INTERVAL, type, type), TimeFunctions::constantBins)
        .returns(type, row -> Timestamps.bin(row.interval(0), row.whole(1), row.whole(2)));
    table
        .define("to_char", type, TEXT)
        .returns(TEXT, row -> TimePattern.format(row.whole(0), row.text(1)));
    extracting(table, type, row -> Extraction.ofTimestamp(row.text(0), row.whole(1), type));
  }

  private static @Nullable Kernel shifted(Expr.Call call, int sign) {
    TimeSteps step = TimeSteps.of(call.arguments().getLast(), sign);
    return step == null
        ? null
        : step.after(call.arguments().getFirst(), new Expr.Literal(Type.BIGINT, 1L));
  }

  private static void addDates(FunctionTable table) {
    table
        .define("+", DATE, INTEGER)
        .returns(DATE, row -> Timestamps.checkedDate(row.whole(0) + row.whole(1)));
    table
        .define("+", INTEGER, DATE)
        .returns(DATE, row -> Timestamps.checkedDate(row.whole(0) + row.whole(1)));
    table
        .define("-", DATE, INTEGER)
        .returns(DATE, row -> Timestamps.checkedDate(row.whole(0) - row.whole(1)));
    table.define("-", DATE, DATE).returns(INTEGER, row -> row.whole(0) - row.whole(1)).neverFails();
    table
        .define("+", DATE, INTERVAL)
        .returns(
            TIMESTAMP, row -> Timestamps.add(Timestamps.ofDate(row.whole(0)), row.interval(1)));
    table
        .define("+", INTERVAL, DATE)
        .returns(
            TIMESTAMP, row -> Timestamps.add(Timestamps.ofDate(row.whole(1)), row.interval(0)));
    table
        .define("-", DATE, INTERVAL)
        .returns(
            TIMESTAMP,
            row ->
                Timestamps.add(Timestamps.ofDate(row.whole(0)), Intervals.negate(row.interval(1))));
    table
        .define("make_date", INTEGER, INTEGER, INTEGER)
        .returns(
            DATE,
            row -> Timestamps.makeDate((int) row.whole(0), (int) row.whole(1), (int) row.whole(2)));
    table
        .define("extract", TEXT, DATE)
        .returns(TimeFunctions::fieldType, row -> Extraction.ofDate(row.text(0), row.whole(1)));
    table
        .define("date_part", TEXT, DATE)
        .returns(
            DOUBLE,
            row ->
                Extraction.ofTimestamp(row.text(0), Timestamps.ofDate(row.whole(1)), TIMESTAMP)
                    .doubleValue());
  }

  private static void addIntervals(FunctionTable table) {
    table
        .define("+", INTERVAL, INTERVAL)
        .returns(INTERVAL, row -> Intervals.add(row.interval(0), row.interval(1)));
    table
        .define("-", INTERVAL, INTERVAL)
        .returns(INTERVAL, row -> Intervals.subtract(row.interval(0), row.interval(1)));
    table.define("-", INTERVAL).returns(INTERVAL, row -> Intervals.negate(row.interval(0)));
    table
        .define("*", INTERVAL, DOUBLE)
        .returns(INTERVAL, row -> Intervals.multiply(row.interval(0), row.real(1)));
    table
        .define("*", DOUBLE, INTERVAL)
        .returns(INTERVAL, row -> Intervals.multiply(row.interval(1), row.real(0)));
    table
        .define("/", INTERVAL, DOUBLE)
        .returns(INTERVAL, row -> Intervals.divide(row.interval(0), row.real(1)));
    table
        .define("date_trunc", TEXT, INTERVAL)
        .returns(INTERVAL, row -> Truncation.interval(row.text(0), row.interval(1)));
    extracting(table, INTERVAL, row -> Extraction.ofInterval(row.text(0), row.interval(1)));
  }

  private static void addZones(FunctionTable table) {
    table
        .define("timezone", TEXT, TIMESTAMPTZ)
        .returns(TIMESTAMP, row -> Zones.toLocal(Zones.named(row.text(0)), row.whole(1)));
    table
        .define("timezone", TEXT, TIMESTAMP)
        .returns(TIMESTAMPTZ, row -> Zones.toInstant(Zones.named(row.text(0)), row.whole(1)));
    table
        .define("timezone", INTERVAL, TIMESTAMPTZ)
        .returns(
            TIMESTAMP,
            row -> Timestamps.checked(Math.addExact(row.whole(1), Zones.offset(row.interval(0)))));
    table
        .define("timezone", INTERVAL, TIMESTAMP)
        .returns(
            TIMESTAMPTZ,
            row ->
                Timestamps.checked(
                    Math.subtractExact(row.whole(1), Zones.offset(row.interval(0)))));
    table
        .define("date_trunc", TEXT, TIMESTAMPTZ, TEXT)
        .returns(TIMESTAMPTZ, ZonedFunctions::truncated);
    table
        .define("to_timestamp", DOUBLE)
        .returns(TIMESTAMPTZ, row -> Timestamps.ofEpochSeconds(row.real(0)));
  }

  static void extracting(FunctionTable table, Type type, Function<Arguments, BigDecimal> field) {
    table.define("extract", TEXT, type).returns(TimeFunctions::fieldType, field::apply);
    table.define("date_part", TEXT, type).returns(DOUBLE, row -> field.apply(row).doubleValue());
  }

  static Type fieldType(List<Expr> arguments) {
    DateField field = constantField(arguments);
    return field == null ? Type.NUMERIC : Extraction.type(field, arguments.get(1).type());
  }

  /** For a function whose second argument is a time, and whose others may fix its windows. */
  private static Overload windowing(
      Overload overload, Function<List<Expr>, @Nullable Windows> find) {
    Function<Expr.Call, Optional<Windows>> windows =
        call -> Optional.ofNullable(find.apply(call.arguments()));
    return overload
        .safeWhen(call -> windows.apply(call).filter(Windows::alwaysInRange).isPresent())
        .specialised(call ->
            windows.apply(call).map(found -> found.starts(call.arguments().get(1))).orElse(null));
  }

  static @Nullable DateField constantField(List<Expr> arguments) {
    return arguments.getFirst() instanceof Expr.Literal(Type _, String name)
        ? DateField.find(name)
        : null;
  }

  static @Nullable Windows constantUnits(List<Expr> arguments) {
    DateField unit = constantField(arguments);
    return unit == null || unit.micros() == 0
        ? null
        : new Windows(unit.micros(), Truncation.MONDAY);
  }

  static @Nullable Windows constantBins(List<Expr> arguments) {
    if (arguments.get(0) instanceof Expr.Literal(Type _, Interval span)
        && arguments.get(2) instanceof Expr.Literal(Type _, Long origin)) {
      try {
        return new Windows(Timestamps.stride(span), origin);
      } catch (SqlException _) {
        // A bad stride fails for each row that meets it.
        return null;
      }
    }
    return null;
  }
}
