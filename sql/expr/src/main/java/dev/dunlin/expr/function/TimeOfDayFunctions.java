package dev.dunlin.expr.function;

import static dev.dunlin.core.Type.DATE;
import static dev.dunlin.core.Type.DOUBLE;
import static dev.dunlin.core.Type.INTEGER;
import static dev.dunlin.core.Type.INTERVAL;
import static dev.dunlin.core.Type.TIME;
import static dev.dunlin.core.Type.TIMESTAMP;

import dev.dunlin.core.Interval;
import dev.dunlin.expr.value.Errors;
import dev.dunlin.expr.value.Extraction;
import dev.dunlin.expr.value.Timestamps;

/** Functions of TIME. Arithmetic wraps around midnight, and ignores an interval's days. */
final class TimeOfDayFunctions {
  private TimeOfDayFunctions() {}

  static void addTo(FunctionTable table) {
    table
        .define("+", TIME, INTERVAL)
        .returns(TIME, row -> moved(row.whole(0), row.interval(1), 1))
        .neverFails();
    table
        .define("+", INTERVAL, TIME)
        .returns(TIME, row -> moved(row.whole(1), row.interval(0), 1))
        .neverFails();
    table
        .define("-", TIME, INTERVAL)
        .returns(TIME, row -> moved(row.whole(0), row.interval(1), -1))
        .neverFails();
    table
        .define("-", TIME, TIME)
        .returns(INTERVAL, row -> new Interval(0, 0, row.whole(0) - row.whole(1)))
        .neverFails();
    table.define("+", DATE, TIME).returns(TIMESTAMP, row -> on(row.whole(0), row.whole(1)));
    table.define("+", TIME, DATE).returns(TIMESTAMP, row -> on(row.whole(1), row.whole(0)));
    table
        .define("make_time", INTEGER, INTEGER, DOUBLE)
        .returns(TIME, row -> make(row.whole(0), row.whole(1), row.real(2)));
    table
        .define(PlanFunctions.ROUND_TIME, TIME, INTEGER)
        .returns(TIME, row -> Timestamps.roundTimeOfDay(row.whole(0), (int) row.whole(1)))
        .neverFails();
    TimeFunctions.extracting(table, TIME, row -> Extraction.ofTimeOfDay(row.text(0), row.whole(1)));
  }

  private static long moved(long time, Interval span, int sign) {
    return Timestamps.timeOfDay(time + sign * (span.micros() % Timestamps.DAY));
  }

  private static long on(long day, long time) {
    return Timestamps.checked(Timestamps.ofDate(day) + time);
  }

  private static long make(long hour, long minute, double seconds) {
    double micros = Math.rint(seconds * Timestamps.SECOND);
    long time = hour * Timestamps.HOUR + minute * Timestamps.MINUTE + (long) micros;
    boolean isValid =
        hour >= 0
            && minute >= 0
            && minute < 60
            && micros >= 0
            && micros <= Timestamps.MINUTE
            && time <= Timestamps.DAY;
    if (!isValid) {
      throw Errors.outOfRange(TIME);
    }
    return time;
  }
}
