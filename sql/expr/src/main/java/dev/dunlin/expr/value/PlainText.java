package dev.dunlin.expr.value;

import dev.dunlin.core.Type;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;

/**
 * Reads the usual spelling of a value that is held as a long, straight from bytes. It raises no
 * error: anything unusual or wrong is left to the type's full parser.
 */
public final class PlainText {
  public static final long NOT_PLAIN = Long.MIN_VALUE;

  private static final int DATE_LENGTH = "2027-01-31".length();
  private static final int TIMESTAMP_LENGTH = "2027-01-31 23:59:59".length();
  private static final int FRACTION_DIGITS = 6;

  private PlainText() {}

  /** The cell that the bytes stand for, or {@link #NOT_PLAIN}. */
  public static long parse(Type type, byte[] text, int from, int to, ZoneId zone) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> integer(type, text, from, to);
      case NUMERIC -> type.heldAsLong() ? decimal(type, text, from, to) : NOT_PLAIN;
      case DOUBLE -> decimal(type, text, from, to);
      case BOOLEAN -> to - from == 1 ? truth(text[from]) : NOT_PLAIN;
      case DATE -> to - from == DATE_LENGTH ? date(text, from) : NOT_PLAIN;
      case TIMESTAMP, TIMESTAMPTZ -> timestamp(type, text, from, to, zone);
      default -> NOT_PLAIN;
    };
  }

  private static long truth(byte letter) {
    return letter == 't' ? 1 : letter == 'f' ? 0 : NOT_PLAIN;
  }

  private static long integer(Type type, byte[] text, int from, int to) {
    boolean negative = from < to && text[from] == '-';
    long size = digits(text, negative ? from + 1 : from, to);
    if (size < 0 || size > Integers.largest(type)) {
      return NOT_PLAIN;
    }
    return negative ? -size : size;
  }

  /** Digits with an optional point, if a NUMERIC or a double holds them all. */
  static long decimal(Type type, byte[] text, int from, int to) {
    boolean negative = from < to && text[from] == '-';
    long unscaled = 0;
    int digits = 0;
    int wholeDigits = -1;
    for (int at = negative ? from + 1 : from; at < to; at++) {
      if (isDigit(text[at])) {
        unscaled = unscaled * 10 + (text[at] - '0');
        digits++;
      } else if (text[at] == '.' && wholeDigits < 0) {
        wholeDigits = digits;
      } else {
        return NOT_PLAIN;
      }
    }
    int scale = wholeDigits < 0 ? 0 : digits - wholeDigits;
    if (type.kind() == Type.Kind.DOUBLE) {
      if (digits == 0 || digits > FloatText.trustedDigits(type)) {
        return NOT_PLAIN;
      }
      // Both operands are exact, so the quotient is the nearest double.
      double size = (double) unscaled / (double) Decimals.powerOfTen(scale);
      return Floats.cell(type, negative ? -size : size);
    }
    int missing = type.scale() - scale;
    if (digits == 0 || missing < 0 || digits + missing > type.precision()) {
      return NOT_PLAIN;
    }
    return (negative ? -unscaled : unscaled) * Decimals.powerOfTen(missing);
  }

  private static long date(byte[] text, int from) {
    int year = (int) digits(text, from, from + 4);
    int month = pair(text, from + 4, '-', 12);
    int day = pair(text, from + 7, '-', 31);
    if (year < 1 || month < 1 || day < 1 || day > Month.of(month).length(Year.isLeap(year))) {
      return NOT_PLAIN;
    }
    return LocalDate.of(year, month, day).toEpochDay();
  }

  private static long timestamp(Type type, byte[] text, int from, int to, ZoneId zone) {
    if (to - from < TIMESTAMP_LENGTH) {
      return NOT_PLAIN;
    }
    long date = date(text, from);
    int clock = from + DATE_LENGTH;
    int hour = pair(text, clock, text[clock] == 'T' ? 'T' : ' ', 23);
    int minute = pair(text, clock + 3, ':', 59);
    int second = pair(text, clock + 6, ':', 59);
    if (date == NOT_PLAIN || hour < 0 || minute < 0 || second < 0) {
      return NOT_PLAIN;
    }
    long local = date * Timestamps.DAY + ((hour * 60L + minute) * 60 + second) * Timestamps.SECOND;
    int at = from + TIMESTAMP_LENGTH;
    if (at < to && text[at] == '.') {
      int first = ++at;
      long fraction = 0;
      for (; at < to && at - first < FRACTION_DIGITS && isDigit(text[at]); at++) {
        fraction = fraction * 10 + (text[at] - '0');
      }
      if (type.hasTimePrecision() && at - first > type.precision()) {
        return NOT_PLAIN;
      }
      local += fraction * Decimals.powerOfTen(FRACTION_DIGITS - (at - first));
    }
    if (type.kind() == Type.Kind.TIMESTAMP) {
      return at == to ? local : NOT_PLAIN;
    }
    return at == to ? Zones.toInstant(zone, local) : lessOffset(local, text, at, to);
  }

  /** For an offset such as Z, +02 or -03:30. */
  private static long lessOffset(long local, byte[] text, int from, int to) {
    if (to - from == 1 && text[from] == 'Z') {
      return local;
    }
    if (to - from != 3 && to - from != 6) {
      return NOT_PLAIN;
    }
    char sign = text[from] == '-' ? '-' : '+';
    int hours = pair(text, from, sign, DateTimeParser.OFFSET_HOURS_MAX);
    int minutes = to - from == 3 ? 0 : pair(text, from + 3, ':', 59);
    long offset = hours * Timestamps.HOUR + minutes * Timestamps.MINUTE;
    return hours < 0 || minutes < 0 ? NOT_PLAIN : local - (sign == '-' ? -offset : offset);
  }

  /** The two digits after a separator, or -1. */
  private static int pair(byte[] text, int at, char separator, int largest) {
    int value = (text[at + 1] - '0') * 10 + (text[at + 2] - '0');
    return text[at] == separator
            && isDigit(text[at + 1])
            && isDigit(text[at + 2])
            && value <= largest
        ? value
        : -1;
  }

  /** The value of 1 to 18 digits, or -1. */
  private static long digits(byte[] text, int from, int to) {
    if (from == to || to - from > Type.LONG_DIGITS_MAX) {
      return -1;
    }
    long value = 0;
    for (int at = from; at < to; at++) {
      if (!isDigit(text[at])) {
        return -1;
      }
      value = value * 10 + (text[at] - '0');
    }
    return value;
  }

  private static boolean isDigit(byte next) {
    return Texts.isDigit((char) next);
  }
}
