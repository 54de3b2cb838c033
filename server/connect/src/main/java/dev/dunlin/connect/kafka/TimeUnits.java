package dev.dunlin.connect.kafka;

import dev.dunlin.connect.upstream.Check;
import dev.dunlin.connect.upstream.Finding;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The option {@code timestamps}, as in {@code micros, seen:millis}: a unit for all columns, and
 * units for single ones.
 *
 * <p>Producers mistake one unit for another. A number that is a recent time in another unit is
 * therefore refused, unless the entry has the word {@code always} before its unit.
 *
 * <p>Debezium picks a column's unit by its precision in the database, so one record may mix them.
 * The unit for all is therefore trusted only where milliseconds could not be mistaken for it.
 */
final class TimeUnits {
  private static final Pattern ENTRY =
      Pattern.compile(
          "\\s*(?:(.+):)?\\s*(always\\s+)?(seconds|millis|micros|nanos)\\s*",
          Pattern.CASE_INSENSITIVE);
  private static final String ALL = "";
  private static final long YEAR_1 = LocalDate.of(1, 1, 1).toEpochDay() * Timestamps.DAY;
  private static final long YEAR_1800 = LocalDate.of(1800, 1, 1).toEpochDay() * Timestamps.DAY;
  private static final long YEAR_2200 = LocalDate.of(2200, 1, 1).toEpochDay() * Timestamps.DAY;
  private static final long YEAR_10000 = LocalDate.of(10_000, 1, 1).toEpochDay() * Timestamps.DAY;

  /** The years 1990 to 2099, in which no count of one unit is also that of another. */
  private static final long RECENT_SECONDS_MIN = 631_152_000L;

  private static final long RECENT_SECONDS_END = 4_102_444_800L;
  private static final List<String> UNITS = List.of("seconds", "millis", "micros", "nanos");

  private final Map<String, String> byColumn = new HashMap<>();
  private final Set<String> unchecked = new HashSet<>();
  private final boolean mayBeMixed;

  /** Throws an error for the client if the option cannot be read. */
  TimeUnits(Connector source) {
    mayBeMixed = source.format().equals("debezium");
    for (String given : source.list(Option.TIMESTAMPS)) {
      Matcher entry = ENTRY.matcher(given);
      if (!entry.matches()) {
        throw Option.TIMESTAMPS.invalid(
            "Give seconds, millis, micros or nanos, or column:unit, with commas between them.");
      }
      String column = entry.group(1) == null ? ALL : entry.group(1);
      byColumn.put(column, entry.group(3).toLowerCase(Locale.ROOT));
      // A column of a database has one unit.
      if (entry.group(2) != null || (mayBeMixed && !column.equals(ALL))) {
        unchecked.add(column);
      }
    }
  }

  String timestampUnit(Field column, long count) {
    String entry = byColumn.containsKey(column.name()) ? column.name() : ALL;
    String unit = byColumn.get(entry);
    if (unit == null) {
      throw unknown(column);
    }
    long micros = ConnectValues.micros(count, unit);
    if (unchecked.contains(entry)) {
      return unit;
    }
    boolean fitsAnother =
        (unit.equals("millis") || unit.equals("seconds"))
            ? micros < YEAR_1800 || micros >= YEAR_2200
            : micros >= YEAR_1 / 1000 && micros < YEAR_10000 / 1000;
    if (mayBeMixed && fitsAnother && count != 0) {
      throw unknown(column);
    }
    checkUnit(column, count, unit);
    return unit;
  }

  /** {@code precision} is that of the database's column, or -1 if it has none. */
  Optional<Finding> misfit(String column, int precision) {
    String sent = precision >= 0 && precision <= 3 ? "millis" : "micros";
    String unit = byColumn.getOrDefault(column, byColumn.getOrDefault(ALL, sent));
    return unit.equals(sent)
        ? Optional.empty()
        : Optional.of(
            Check.COLUMNS.found(
                "the column \"%s\" is sent in %s, and would be read as %s"
                    .formatted(column, sent, unit),
                "Add %s:%s to the source's option timestamps.".formatted(column, sent)));
  }

  private static void checkUnit(Field column, long count, String unit) {
    long seconds = count;
    for (String likely : UNITS) {
      if (seconds >= RECENT_SECONDS_MIN && seconds < RECENT_SECONDS_END && !likely.equals(unit)) {
        throw new SqlException(
                SqlState.INVALID_DATETIME,
                "%d looks like a time in %s, and not in %s".formatted(count, likely, unit))
            .withDetail(
                "Add %1$s:%2$s to the source's option timestamps, or %1$s:always %3$s if it is right."
                    .formatted(column.name(), likely, unit));
      }
      seconds /= 1000;
    }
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
            "Add %s:millis, or seconds, micros or nanos, to the source's option timestamps."
                .formatted(column.name()));
  }
}
