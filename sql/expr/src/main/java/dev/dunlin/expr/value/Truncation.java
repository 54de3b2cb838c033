package dev.dunlin.expr.value;

import dev.dunlin.core.Interval;
import dev.dunlin.core.Type;
import java.time.LocalDate;
import java.time.ZoneId;

/** {@code date_trunc}. */
public final class Truncation {
  /** Weeks start on Mondays, such as this one, which is also the start of every shorter unit. */
  public static final long MONDAY = 4 * Timestamps.DAY;

  private Truncation() {}

  public static long timestamp(String unit, long micros, Type type) {
    DateField field = unit(unit, type);
    if (field.micros() > 0) {
      return Timestamps.checked(micros - Timestamps.intoWindow(micros, field.micros(), MONDAY));
    }
    // Centuries and millennia start in their year 1, and decades in their year 0.
    long firstMonth = field == DateField.CENTURY || field == DateField.MILLENNIUM ? 12 : 0;
    LocalDate date = LocalDate.ofEpochDay(Timestamps.date(micros));
    long month = date.getYear() * 12L + date.getMonthValue() - 1;
    return Timestamps.ofDate(
        date.withDayOfMonth(1)
            .minusMonths(Math.floorMod(month - firstMonth, field.months()))
            .toEpochDay());
  }

  /** Truncates an instant by the clocks of a zone. */
  public static long inZone(String unit, long micros, ZoneId zone) {
    long local = Zones.toLocal(zone, micros);
    long start = timestamp(unit, local, Type.TIMESTAMPTZ);
    // Keeping the offset tells apart the two hours that have one name when clocks go back.
    return unit(unit, Type.TIMESTAMPTZ).isWithinDay()
        ? micros - (local - start)
        : Zones.toInstant(zone, start);
  }

  public static Interval interval(String unit, Interval span) {
    DateField field = unit(unit, Type.INTERVAL);
    if (field == DateField.WEEK) {
      throw DateField.unsupported(unit, Type.INTERVAL);
    }
    if (field.months() > 0) {
      return new Interval(span.months() - span.months() % field.months(), 0, 0);
    }
    long micros = field == DateField.DAY ? 0 : span.micros() - span.micros() % field.micros();
    return new Interval(span.months(), span.days(), micros);
  }

  private static DateField unit(String name, Type type) {
    DateField field = DateField.named(name, type);
    if (field.micros() == 0 && field.months() == 0) {
      throw field == DateField.ZONE_OFFSET
          ? DateField.unsupported(name, type)
          : DateField.unrecognized(name, type);
    }
    return field;
  }
}
