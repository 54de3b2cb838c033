package dev.dunlin.expr.value;

import dev.dunlin.core.Type;
import java.time.LocalDate;
import java.time.ZoneId;

/** Writes dates and timestamps in PostgreSQL's ISO style. */
public final class DateTimeText {
  private DateTimeText() {}

  public static String format(Type type, long value, ZoneId zone) {
    long offset = type.kind() == Type.Kind.TIMESTAMPTZ ? Zones.offsetAt(zone, value) : 0;
    long cell = value + offset;
    boolean timed = type.kind() != Type.Kind.DATE;
    LocalDate date = LocalDate.ofEpochDay(timed ? Timestamps.date(cell) : cell);
    int year = date.getYear();
    StringBuilder out = new StringBuilder(32);
    pad(out, year > 0 ? year : 1 - year, 4);
    pad(out.append('-'), date.getMonthValue(), 2);
    pad(out.append('-'), date.getDayOfMonth(), 2);
    if (timed) {
      appendClock(out.append(' '), Timestamps.timeOfDay(cell));
    }
    if (type.kind() == Type.Kind.TIMESTAMPTZ) {
      appendClock(out.append(offset < 0 ? '-' : '+'), offset);
      for (long unit = Timestamps.MINUTE;
          unit <= Timestamps.HOUR && offset % unit == 0;
          unit *= 60) {
        out.setLength(out.length() - ":00".length());
      }
    }
    return (year > 0 ? out : out.append(" BC")).toString();
  }

  public static String formatTimeOfDay(long micros) {
    StringBuilder out = new StringBuilder();
    appendClock(out, micros);
    return out.toString();
  }

  /** Appends the size of a time as hours, minutes, seconds and any fraction, with no sign. */
  static void appendClock(StringBuilder out, long micros) {
    pad(out, Math.abs(micros / Timestamps.HOUR), 2);
    long rest = Math.abs(micros % Timestamps.HOUR);
    pad(out.append(':'), rest / Timestamps.MINUTE, 2);
    pad(out.append(':'), rest % Timestamps.MINUTE / Timestamps.SECOND, 2);
    if (rest % Timestamps.SECOND != 0) {
      pad(out.append('.'), rest % Timestamps.SECOND, 6);
      while (out.charAt(out.length() - 1) == '0') {
        out.setLength(out.length() - 1);
      }
    }
  }

  static void pad(StringBuilder out, long number, int width) {
    for (int digits = width - 1; digits > 0 && number < Decimals.powerOfTen(digits); digits--) {
      out.append('0');
    }
    out.append(number);
  }
}
