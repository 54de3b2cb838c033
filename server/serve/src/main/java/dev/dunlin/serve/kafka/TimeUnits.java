package dev.dunlin.serve.kafka;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The option {@code timestamps}, as in {@code micros, seen:millis}: a unit for all columns, and
 * units for single ones.
 *
 * <p>Debezium picks a column's unit by its precision in the database, so one record may mix them.
 * The unit for all is therefore trusted only where milliseconds could not be mistaken for it.
 */
final class TimeUnits {
  private static final Pattern ENTRY =
      Pattern.compile("\\s*(?:(.+):)?(millis|micros|nanos)\\s*", Pattern.CASE_INSENSITIVE);
  private static final String ALL = "";
  private static final long YEAR_1 = LocalDate.of(1, 1, 1).toEpochDay() * Timestamps.DAY;
  private static final long YEAR_1800 = LocalDate.of(1800, 1, 1).toEpochDay() * Timestamps.DAY;
  private static final long YEAR_2200 = LocalDate.of(2200, 1, 1).toEpochDay() * Timestamps.DAY;
  private static final long YEAR_10000 = LocalDate.of(10_000, 1, 1).toEpochDay() * Timestamps.DAY;

  private final Map<String, String> byColumn = new HashMap<>();
  private final boolean mayBeMixed;

  /** Throws an error for the client if the option cannot be read. */
  TimeUnits(Connector source) {
    mayBeMixed = source.format().equals("debezium");
    for (String given : source.list(Option.TIMESTAMPS)) {
      Matcher entry = ENTRY.matcher(given);
      if (!entry.matches()) {
        throw Option.TIMESTAMPS.invalid(
            "Give millis, micros or nanos, or column:unit, with commas between them.");
      }
      byColumn.put(
          entry.group(1) == null ? ALL : entry.group(1), entry.group(2).toLowerCase(Locale.ROOT));
    }
  }

  long timestampMicros(Field column, long count) {
    String unit = byColumn.getOrDefault(column.name(), byColumn.get(ALL));
    if (unit == null) {
      throw unknown(column);
    }
    long micros = ConnectValues.micros(count, unit);
    boolean fitsAnother =
        unit.equals("millis")
            ? micros < YEAR_1800 || micros >= YEAR_2200
            : micros >= YEAR_1 / 1000 && micros < YEAR_10000 / 1000;
    if (mayBeMixed && fitsAnother && count != 0 && !byColumn.containsKey(column.name())) {
      throw unknown(column);
    }
    return micros;
  }

  /** A duration is in microseconds, but a time of day may be in milliseconds. */
  String spanUnit(Field column, long count) {
    String unit = byColumn.get(column.name());
    if (unit == null && count > 0 && count <= Timestamps.DAY / 1000) {
      throw unknown(column);
    }
    return unit == null ? "micros" : unit;
  }

  private static SqlException unknown(Field column) {
    return new SqlException(
            SqlState.INVALID_DATETIME, "nothing says in which unit this number counts time")
        .withDetail(
            "Add %s:millis, or micros or nanos, to the source's option timestamps."
                .formatted(column.name()));
  }
}
