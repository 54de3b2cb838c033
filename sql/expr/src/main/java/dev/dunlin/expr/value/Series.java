package dev.dunlin.expr.value;

import dev.dunlin.core.Interval;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.ZoneId;

/** The arithmetic of {@code generate_series}. */
public final class Series {
  public static final long LENGTH_MAX = 10_000_000;

  /** Steps of months, or of a zone's days, are taken one by one to reach each value. */
  private static final long CALENDAR_STEPS_MAX = 10_000;

  private Series() {}

  public static long length(BigDecimal start, BigDecimal stop, BigDecimal step) {
    requireNonZero(step.signum());
    BigDecimal steps = stop.subtract(start).divide(step, 0, RoundingMode.FLOOR);
    if (steps.compareTo(BigDecimal.valueOf(LENGTH_MAX)) >= 0) {
      throw tooLong();
    }
    return steps.signum() < 0 ? 0 : steps.longValue() + 1;
  }

  public static long length(long start, long stop, Interval step, ZoneId zone) {
    BigInteger micros = Intervals.length(step);
    if (isEven(step, zone)) {
      return length(BigDecimal.valueOf(start), BigDecimal.valueOf(stop), new BigDecimal(micros));
    }
    requireNonZero(micros.signum());
    long count = 0;
    for (long time = start; Long.compare(time, stop) != micros.signum(); count++) {
      if (count == CALENDAR_STEPS_MAX) {
        throw tooLong();
      }
      time = Zones.add(zone, time, step);
    }
    return count;
  }

  /** Each step starts where the last one ended, so 31 January leads to 28 March. */
  public static long time(long start, long steps, Interval step, ZoneId zone) {
    if (isEven(step, zone)) {
      BigInteger moved = Intervals.length(step).multiply(BigInteger.valueOf(steps));
      return Timestamps.checked(moved.add(BigInteger.valueOf(start)).longValueExact());
    }
    if (steps > CALENDAR_STEPS_MAX) {
      throw tooLong();
    }
    long time = start;
    for (long taken = 0; taken < steps; taken++) {
      time = Zones.add(zone, time, step);
    }
    return time;
  }

  private static boolean isEven(Interval step, ZoneId zone) {
    return step.months() == 0 && (step.days() == 0 || zone.getRules().isFixedOffset());
  }

  private static void requireNonZero(int sign) {
    if (sign == 0) {
      throw Errors.invalidParameter("step size cannot equal zero");
    }
  }

  private static SqlException tooLong() {
    return new SqlException(SqlState.LIMIT_EXCEEDED, "a series is too long");
  }
}
