package dev.dunlin.expr.value;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Interval;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import java.util.EnumSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads an interval: quantities with units, a clock time, years-months, or ISO 8601's P form. */
public final class IntervalParser {
  private static final String QUANTITY = "(?<whole>\\d++|(?=\\.\\d))(?<fraction>\\.\\d*+)?";
  private static final Pattern PART =
      Pattern.compile(
          "[\\s,]*+(?<sign>[+-]?)\\s*+(?:"
              + "(?<hours>\\d++):(?<minutes>\\d++)(?::(?<seconds>\\d++)(?<subsecond>\\.\\d*+)?|(?!\\.))"
              + "|(?<years>\\d++)-(?<months>\\d++)(?<rest>\\S*+)|"
              + QUANTITY
              + "(?:\\s*+(?<unit>[a-z]++)|(?=\\s|$)))");
  private static final Pattern CLOCK_AHEAD = Pattern.compile("\\s++[+-]?\\d++:");
  private static final Pattern MINUTES_AND_SECONDS = Pattern.compile("(?<![:\\d])\\d++:\\d++\\.");
  private static final Pattern ISO_PART =
      Pattern.compile("(?<sign>-?)" + QUANTITY + "(?<unit>[YMWDHS])");

  private final String input;
  private final Set<DateField> seen = EnumSet.noneOf(DateField.class);
  private Interval total = new Interval(0, 0, 0);

  private IntervalParser(String input) {
    this.input = input;
  }

  public static Interval parse(String input) {
    try {
      IntervalParser parser = new IntervalParser(input);
      return input.startsWith("P") ? parser.readIso() : parser.readWords();
    } catch (ArithmeticException | NumberFormatException _) {
      throw new SqlException(
          SqlState.INTERVAL_FIELD_OVERFLOW,
          "interval field value out of range: " + Errors.quote(input));
    }
  }

  private Interval readWords() {
    String text = Texts.lower(Texts.trimSpace(input));
    boolean ago = text.endsWith(" ago");
    text =
        Texts.trimSpace(
            text.substring(text.startsWith("@") ? 1 : 0, text.length() - (ago ? 4 : 0)));
    if (MINUTES_AND_SECONDS.matcher(text).find()) {
      throw SqlException.notSupported("an interval of minutes and seconds with no hours");
    }
    Matcher part = PART.matcher(text);
    int at = 0;
    OptionalLong afterClock = OptionalLong.empty();
    do {
      require(part.region(at, text.length()).lookingAt());
      at = part.end();
      if (part.group("hours") != null) {
        addClock(part);
        afterClock = OptionalLong.of(total.micros());
      } else if (part.group("years") != null) {
        require(seen.add(DateField.MONTH));
        add(DateField.YEAR, sign(part) * Long.parseLong(part.group("years")), 0);
        add(DateField.MONTH, sign(part) * below(12, part.group("months")), 0);
        require(part.group("rest").isEmpty());
      } else if (part.group("unit") != null) {
        addQuantity(DateField.find(part.group("unit")), part);
      } else if (at == text.length()) {
        addQuantity(DateField.SECOND, part);
      } else {
        require(CLOCK_AHEAD.matcher(text).region(at, text.length()).lookingAt());
        addQuantity(DateField.DAY, part);
      }
    } while (at < text.length());
    // PostgreSQL drops or refuses such a part.
    if (afterClock.orElse(total.micros()) != total.micros() && !Meaning.FORMAT_5.applies()) {
      throw SqlException.notSupported("a part of a day after an interval's clock");
    }
    return ago ? Intervals.negate(total) : total;
  }

  private Interval readIso() {
    require(input.length() > 1);
    Matcher part = ISO_PART.matcher(input);
    boolean inTime = false;
    int at = 1;
    while (at < input.length()) {
      if (input.charAt(at) == 'T') {
        inTime = true;
        at++;
      } else {
        require(part.region(at, input.length()).lookingAt());
        String unit = part.group("unit");
        DateField field =
            unit.equals("M") && !inTime ? DateField.MONTH : requireNonNull(DateField.find(unit));
        require(field.isWithinDay() == inTime);
        addQuantity(field, part);
        at = part.end();
      }
    }
    return total;
  }

  private void addClock(Matcher part) {
    require(seen.add(DateField.HOUR) && seen.add(DateField.MINUTE) && seen.add(DateField.SECOND));
    int sign = sign(part);
    add(DateField.HOUR, sign * Long.parseLong(part.group("hours")), 0);
    add(DateField.MINUTE, sign * below(60, part.group("minutes")), 0);
    if (part.group("seconds") != null) {
      add(DateField.SECOND, sign * below(61, part.group("seconds")), 0);
      if (Meaning.FORMAT_4.applies()) {
        add(DateField.SECOND, 0, sign * fraction(part.group("subsecond")));
      } else {
        // Unlike a quantity's fraction, a clock's rounds a half to the even microsecond.
        add(0, 0, sign * Floats.toLong(fraction(part.group("subsecond")) * Timestamps.SECOND));
      }
    }
  }

  private void addQuantity(@Nullable DateField unit, Matcher part) {
    if (unit == null
        || unit == DateField.QUARTER
        || (unit.months() == 0 && unit.micros() == 0)
        || !seen.add(unit)) {
      throw Errors.invalidText(Type.INTERVAL, input);
    }
    add(
        unit,
        Long.parseLong(part.group("sign") + "0" + part.group("whole")),
        sign(part) * fraction(part.group("fraction")));
  }

  /** A fraction of a year rounds to months. Any other falls to days, and then to time. */
  private void add(DateField unit, long whole, double fraction) {
    if (unit.months() > 0) {
      long months = Math.multiplyExact(whole, unit.months());
      boolean rounded = unit != DateField.MONTH;
      add(Math.addExact(months, rounded ? Floats.toLong(fraction * unit.months()) : 0), 0, 0);
      addDays(0, rounded ? 0 : fraction * Intervals.DAYS_IN_MONTH);
    } else if (unit.isWithinDay()) {
      add(
          0,
          0,
          Math.addExact(
              Math.multiplyExact(whole, unit.micros()), nearest(fraction * unit.micros())));
    } else {
      long days = unit.micros() / Timestamps.DAY;
      addDays(Math.multiplyExact(whole, days), fraction * days);
    }
  }

  private void addDays(long whole, double more) {
    add(
        0,
        Math.addExact(whole, (long) more),
        nearest((more - (double) (long) more) * Timestamps.DAY));
  }

  private void add(long months, long days, long micros) {
    total =
        Intervals.add(total, new Interval(Math.toIntExact(months), Math.toIntExact(days), micros));
  }

  private void require(boolean wellFormed) {
    if (!wellFormed) {
      throw Errors.invalidText(Type.INTERVAL, input);
    }
  }

  /** Rounds a half toward zero. */
  private static long nearest(double micros) {
    long whole = (long) micros;
    return whole + Floats.toLong(micros - (double) whole);
  }

  private static int sign(Matcher part) {
    return part.group("sign").equals("-") ? -1 : 1;
  }

  private static double fraction(@Nullable String digits) {
    return digits == null ? 0 : Double.parseDouble("0" + digits);
  }

  private static long below(int limit, String digits) {
    long value = Long.parseLong(digits);
    if (value >= limit) {
      throw new ArithmeticException("a field is too large");
    }
    return value;
  }
}
