package dev.dunlin.expr.value;

import dev.dunlin.core.Interval;
import dev.dunlin.core.Type;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.IsoFields;

/** {@code extract} and {@code date_part}. */
public final class Extraction {
  private static final long SECONDS_IN_DAY = Timestamps.DAY / Timestamps.SECOND;
  private static final long SECONDS_IN_YEAR = 36_525 * SECONDS_IN_DAY / 100;

  private Extraction() {}

  /** The type of a field of a value of this type. */
  public static Type type(DateField field, Type source) {
    return switch (field) {
      case EPOCH -> Type.numeric(Type.ANY, source.kind() == Type.Kind.DATE ? 0 : 6);
      case SECOND -> Type.numeric(8, 6);
      case MILLISECOND -> Type.numeric(8, 3);
      default -> Type.numeric(10, 0);
    };
  }

  public static BigDecimal ofDate(String name, long day) {
    DateField field = DateField.named(name, Type.DATE);
    if (field.isWithinDay() || field == DateField.ZONE_OFFSET) {
      throw DateField.unsupported(name, Type.DATE);
    }
    return BigDecimal.valueOf(field == DateField.EPOCH ? day * SECONDS_IN_DAY : ofDay(field, day));
  }

  public static BigDecimal ofTimestamp(String name, long micros, Type type) {
    DateField field = DateField.named(name, type);
    if (field.isWithinDay()) {
      return ofTime(field, Timestamps.timeOfDay(micros));
    }
    if (field == DateField.ZONE_OFFSET && type.kind() != Type.Kind.TIMESTAMPTZ) {
      throw DateField.unsupported(name, type);
    }
    return switch (field) {
      case EPOCH -> BigDecimal.valueOf(micros, 6);
      case ZONE_OFFSET -> BigDecimal.ZERO;
      default -> BigDecimal.valueOf(ofDay(field, Timestamps.date(micros)));
    };
  }

  /** A field of an instant, by the clocks of a zone. */
  public static BigDecimal inZone(String name, long micros, ZoneId zone) {
    long local = Zones.toLocal(zone, micros);
    long offset = local - micros;
    return switch (Texts.lower(name)) {
      case "timezone" -> BigDecimal.valueOf(offset / Timestamps.SECOND);
      case "timezone_hour" -> BigDecimal.valueOf(offset / Timestamps.HOUR);
      case "timezone_minute" -> BigDecimal.valueOf(offset % Timestamps.HOUR / Timestamps.MINUTE);
      default ->
          ofTimestamp(
              name, DateField.find(name) == DateField.EPOCH ? micros : local, Type.TIMESTAMPTZ);
    };
  }

  public static BigDecimal ofInterval(String name, Interval span) {
    DateField field = DateField.named(name, Type.INTERVAL);
    if (field.isWithinDay()) {
      return ofTime(field, span.micros());
    }
    int months = span.months() % 12;
    return switch (field) {
      case DAY -> BigDecimal.valueOf(span.days());
      case MONTH -> BigDecimal.valueOf(months);
      case QUARTER -> BigDecimal.valueOf(months / 3 + 1L);
      case YEAR, DECADE, CENTURY, MILLENNIUM -> BigDecimal.valueOf(span.months() / field.months());
      case EPOCH -> {
        long days = (long) months * Intervals.DAYS_IN_MONTH + span.days();
        long seconds = (span.months() / 12) * SECONDS_IN_YEAR + days * SECONDS_IN_DAY;
        yield BigDecimal.valueOf(seconds).add(BigDecimal.valueOf(span.micros(), 6));
      }
      default -> throw DateField.unsupported(name, Type.INTERVAL);
    };
  }

  public static BigDecimal ofTimeOfDay(String name, long micros) {
    DateField field = DateField.named(name, Type.TIME);
    if (!field.isWithinDay() && field != DateField.EPOCH) {
      throw DateField.unsupported(name, Type.TIME);
    }
    return field.isWithinDay() ? ofTime(field, micros) : BigDecimal.valueOf(micros, 6);
  }

  private static BigDecimal ofTime(DateField field, long micros) {
    return switch (field) {
      case HOUR -> BigDecimal.valueOf(micros / Timestamps.HOUR);
      case MINUTE -> BigDecimal.valueOf(micros % Timestamps.HOUR / Timestamps.MINUTE);
      case SECOND -> BigDecimal.valueOf(micros % Timestamps.MINUTE, 6);
      case MILLISECOND -> BigDecimal.valueOf(micros % Timestamps.MINUTE, 3);
      default -> BigDecimal.valueOf(micros % Timestamps.MINUTE);
    };
  }

  private static int ofDay(DateField field, long day) {
    LocalDate date = LocalDate.ofEpochDay(day);
    return switch (field) {
      case DAY -> date.getDayOfMonth();
      case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case MONTH -> date.getMonthValue();
      case QUARTER -> date.get(IsoFields.QUARTER_OF_YEAR);
      case DECADE -> Math.floorDiv(date.getYear(), 10);
      case YEAR, CENTURY, MILLENNIUM -> skipZero(Math.ceilDiv(date.getYear(), field.months() / 12));
      case DAY_OF_WEEK -> date.getDayOfWeek().getValue() % 7;
      case ISO_DAY_OF_WEEK -> date.getDayOfWeek().getValue();
      case DAY_OF_YEAR -> date.getDayOfYear();
      case ISO_YEAR -> skipZero(date.get(IsoFields.WEEK_BASED_YEAR));
      default -> throw new IllegalArgumentException("not a part of a date: " + field);
    };
  }

  /** Before year 1, century 1 and millennium 1 comes -1. */
  private static int skipZero(int number) {
    return number > 0 ? number : number - 1;
  }
}
