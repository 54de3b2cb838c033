package dev.dunlin.expr.value;

import dev.dunlin.core.Interval;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDate;

/** Dates as days, and timestamps as microseconds, since 1970 in the Gregorian calendar. */
public final class Timestamps {
  public static final long SECOND = 1_000_000;
  public static final long MINUTE = 60 * SECOND;
  public static final long HOUR = 60 * MINUTE;
  public static final long DAY = 24 * HOUR;

  /** PostgreSQL counts from the year 2000. */
  public static final long POSTGRES_EPOCH_DAY = 10_957;

  static final long FIRST_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();
  public static final long FIRST = FIRST_DAY * DAY;

  /** PostgreSQL goes on for 30 more years, since it starts counting 30 years later. */
  private static final long END = LocalDate.of(294_247, 1, 1).toEpochDay() * DAY;

  private static final long END_DAY = LocalDate.of(5_874_898, 1, 1).toEpochDay();

  public static final int MICROSECOND_DIGITS = 6;

  private Timestamps() {}

  public static boolean isInRange(long micros) {
    return micros >= FIRST && micros < END;
  }

  public static long checked(long micros) {
    if (!isInRange(micros)) {
      throw Errors.outOfRange(Type.TIMESTAMP);
    }
    return micros;
  }

  public static long checkedDate(long day) {
    if (day < FIRST_DAY || day >= END_DAY) {
      throw Errors.outOfRange(Type.DATE);
    }
    return day;
  }

  public static SqlException notFinite() {
    return SqlException.notSupported("an infinite date or timestamp")
        .withDetail("For a period with no end, write NULL or '9999-12-31'.");
  }

  public static long ofDate(long day) {
    return checked(Math.multiplyExact(day, DAY));
  }

  public static long date(long micros) {
    return Math.floorDiv(micros, DAY);
  }

  public static long timeOfDay(long micros) {
    return Math.floorMod(micros, DAY);
  }

  public static long ofEpochSeconds(double seconds) {
    if (Double.isInfinite(seconds)) {
      throw notFinite();
    }
    // Rounding from PostgreSQL's own epoch gives the same microsecond as it does.
    long epoch = POSTGRES_EPOCH_DAY * DAY;
    return checked(
        Math.addExact(Floats.toLong((seconds - (double) epoch / SECOND) * SECOND), epoch));
  }

  /** The day with these parts. A negative year is before Christ, and there is no year 0. */
  public static long makeDate(int year, int month, int day) {
    try {
      if (year != 0) {
        return checkedDate(LocalDate.of(year < 0 ? year + 1 : year, month, day).toEpochDay());
      }
    } catch (DateTimeException _) {
      throw Errors.outOfRange(Type.DATE);
    }
    throw Errors.outOfRange(Type.DATE);
  }

  /** Adds months, then days, then time. A day past the end of its month becomes the last. */
  public static long add(long micros, Interval span) {
    long moved = micros;
    if (span.months() != 0) {
      long day = LocalDate.ofEpochDay(date(micros)).plusMonths(span.months()).toEpochDay();
      moved = ofDate(day) + timeOfDay(micros);
    }
    moved = ofDate(date(moved) + span.days()) + timeOfDay(moved);
    return checked(Math.addExact(moved, span.micros()));
  }

  public static Interval between(long later, long earlier) {
    long micros = Math.subtractExact(later, earlier);
    return new Interval(0, (int) (micros / DAY), micros % DAY);
  }

  /** The length of the windows of {@code date_bin}, in microseconds. */
  public static long stride(Interval span) {
    if (span.months() != 0) {
      throw new SqlException(
          SqlState.NOT_SUPPORTED,
          "timestamps cannot be binned into intervals containing months or years");
    }
    BigInteger stride = Intervals.length(span);
    if (stride.bitLength() >= Long.SIZE) {
      throw Errors.outOfRange(Type.INTERVAL);
    }
    if (stride.signum() <= 0) {
      throw new SqlException(SqlState.DATETIME_OUT_OF_RANGE, "stride must be greater than zero");
    }
    return stride.longValue();
  }

  /** How far a time is into its window, when one window starts at the origin. */
  public static long intoWindow(long micros, long stride, long origin) {
    return Math.floorMod(Math.floorMod(micros, stride) - Math.floorMod(origin, stride), stride);
  }

  public static long bin(Interval span, long micros, long origin) {
    return checked(Math.subtractExact(micros, intoWindow(micros, stride(span), origin)));
  }

  /**
   * To so many decimals of a second, or not at all for {@link Type#ANY}. As in PostgreSQL, a tie
   * goes away from the year 2000.
   */
  public static long round(long micros, int decimals) {
    if (decimals < 0 || decimals >= MICROSECOND_DIGITS) {
      return micros;
    }
    long unit = Decimals.powerOfTen(MICROSECOND_DIGITS - decimals);
    long half = micros < POSTGRES_EPOCH_DAY * DAY ? unit / 2 - 1 : unit / 2;
    return checked(Math.floorDiv(micros + half, unit) * unit);
  }

  /** A time or a timestamp, with no more decimals than its type has. */
  public static long round(long micros, Type type) {
    return type.kind() == Type.Kind.TIME
        ? roundTimeOfDay(micros, type.precision())
        : round(micros, type.precision());
  }

  /** A tie goes up, as it does for a timestamp of today. */
  public static long roundTimeOfDay(long micros, int decimals) {
    if (micros < 0 || micros > DAY) {
      throw Errors.outOfRange(Type.TIME);
    }
    return round(POSTGRES_EPOCH_DAY * DAY + micros, decimals) - POSTGRES_EPOCH_DAY * DAY;
  }
}
