package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The units of intervals, of {@code date_trunc} and of {@code extract}. */
public enum DateField {
  MICROSECOND(1, 0, "microsecond microseconds us usec usecs usecond useconds"),
  MILLISECOND(1000, 0, "millisecond milliseconds ms msec msecs msecond mseconds"),
  SECOND(Timestamps.SECOND, 0, "second seconds s sec secs"),
  MINUTE(Timestamps.MINUTE, 0, "minute minutes m min mins"),
  HOUR(Timestamps.HOUR, 0, "hour hours h hr hrs"),
  DAY(Timestamps.DAY, 0, "day days d"),
  WEEK(7 * Timestamps.DAY, 0, "week weeks w"),
  MONTH(0, 1, "month months mon mons"),
  QUARTER(0, 3, "quarter qtr"),
  YEAR(0, 12, "year years y yr yrs"),
  DECADE(0, 120, "decade decades dec decs"),
  CENTURY(0, 1200, "century centuries c cent"),
  MILLENNIUM(0, 12_000, "millennium millennia mil mils"),
  EPOCH(0, 0, "epoch"),
  DAY_OF_WEEK(0, 0, "dow"),
  ISO_DAY_OF_WEEK(0, 0, "isodow"),
  DAY_OF_YEAR(0, 0, "doy"),
  ISO_YEAR(0, 0, "isoyear"),
  ZONE_OFFSET(0, 0, "timezone timezone_hour timezone_minute");

  private static final Map<String, DateField> BY_NAME = new HashMap<>();

  static {
    for (DateField field : values()) {
      Arrays.stream(field.names.split(" ")).forEach(name -> BY_NAME.put(name, field));
    }
  }

  private final long micros;
  private final int months;
  private final String names;

  DateField(long micros, int months, String names) {
    this.micros = micros;
    this.months = months;
    this.names = names;
  }

  public static @Nullable DateField find(String name) {
    DateField field = BY_NAME.get(name);
    return field != null ? field : BY_NAME.get(Texts.lower(name));
  }

  /** The field with this name, for use on a value of this type. */
  static DateField named(String name, Type type) {
    DateField field = find(name);
    if (field == null) {
      throw Texts.lower(name).equals("julian") ? unsupported(name, type) : unrecognized(name, type);
    }
    return field;
  }

  static SqlException unrecognized(String name, Type type) {
    return Errors.invalidParameter(
        "unit " + Errors.quote(name) + " not recognized for type " + type.sqlName());
  }

  static SqlException unsupported(String name, Type type) {
    return new SqlException(
        SqlState.NOT_SUPPORTED,
        "unit " + Errors.quote(name) + " not supported for type " + type.sqlName());
  }

  /** The unit's length, or 0 if it has no fixed one. */
  public long micros() {
    return micros;
  }

  /** The unit's length, or 0 if it is not made of months. */
  public int months() {
    return months;
  }

  /** Whether this is a part of the time of day. */
  boolean isWithinDay() {
    return micros > 0 && micros < Timestamps.DAY;
  }
}
