package dev.dunlin.expr.value;

import dev.dunlin.core.Interval;
import java.math.BigInteger;
import java.util.function.DoubleUnaryOperator;

/** INTERVAL arithmetic. An overflow is an {@link ArithmeticException}. */
public final class Intervals {
  static final int DAYS_IN_MONTH = 30;
  private static final int SECONDS_IN_DAY = 86_400;

  private Intervals() {}

  /** The length in microseconds by which intervals are compared: a month counts as 30 days. */
  public static BigInteger length(Interval span) {
    return BigInteger.valueOf((long) span.months() * DAYS_IN_MONTH + span.days())
        .multiply(BigInteger.valueOf(Timestamps.DAY))
        .add(BigInteger.valueOf(span.micros()));
  }

  public static int compare(Interval a, Interval b) {
    int order = Long.compare(wholeDays(a), wholeDays(b));
    return order != 0
        ? order
        : Long.compare(Timestamps.timeOfDay(a.micros()), Timestamps.timeOfDay(b.micros()));
  }

  /** An interval of the same length, with as much as fits in months, and then in days. */
  public static Interval canonical(Interval span) {
    long days = wholeDays(span);
    long micros = Timestamps.timeOfDay(span.micros());
    if (days < 0 && micros > 0) {
      days++;
      micros -= Timestamps.DAY;
    }
    int months = Math.clamp(days / DAYS_IN_MONTH, Integer.MIN_VALUE, Integer.MAX_VALUE);
    days -= (long) months * DAYS_IN_MONTH;
    int keptDays = Math.clamp(days, Integer.MIN_VALUE, Integer.MAX_VALUE);
    return new Interval(months, keptDays, (days - keptDays) * Timestamps.DAY + micros);
  }

  public static Interval add(Interval a, Interval b) {
    return new Interval(
        Math.addExact(a.months(), b.months()),
        Math.addExact(a.days(), b.days()),
        Math.addExact(a.micros(), b.micros()));
  }

  public static Interval subtract(Interval a, Interval b) {
    return new Interval(
        Math.subtractExact(a.months(), b.months()),
        Math.subtractExact(a.days(), b.days()),
        Math.subtractExact(a.micros(), b.micros()));
  }

  public static Interval negate(Interval span) {
    return new Interval(
        Math.negateExact(span.months()),
        Math.negateExact(span.days()),
        Math.negateExact(span.micros()));
  }

  public static Interval multiply(Interval span, double factor) {
    return scale(span, part -> part * factor);
  }

  public static Interval divide(Interval span, double divisor) {
    if (divisor == 0) {
      throw Errors.divisionByZero();
    }
    return scale(span, part -> part / divisor);
  }

  /** Scales each part. Fractions of months fall to days, and fractions of days to time. */
  private static Interval scale(Interval span, DoubleUnaryOperator change) {
    double exactMonths = change.applyAsDouble(span.months());
    double exactDays = change.applyAsDouble(span.days());
    int months = Math.toIntExact((long) exactMonths);
    int days = Math.toIntExact((long) exactDays);
    double spareDays = toSixPlaces((exactMonths - months) * DAYS_IN_MONTH);
    double spareSeconds =
        toSixPlaces((exactDays - days + spareDays - (int) spareDays) * SECONDS_IN_DAY);
    int carried = (int) (spareSeconds / SECONDS_IN_DAY);
    spareSeconds -= (double) carried * SECONDS_IN_DAY;
    return new Interval(
        months,
        Math.addExact(days, carried + (int) spareDays),
        Floats.toLong(
            change.applyAsDouble((double) span.micros()) + spareSeconds * Timestamps.SECOND));
  }

  private static double toSixPlaces(double value) {
    return Math.rint(value * Timestamps.SECOND) / Timestamps.SECOND;
  }

  private static long wholeDays(Interval span) {
    return (long) span.months() * DAYS_IN_MONTH + span.days() + Timestamps.date(span.micros());
  }
}
