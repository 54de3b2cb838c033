package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * {@code to_char} of a timestamp. PostgreSQL copies letters that are no field of its own, but a
 * letter that is unknown here may be a field there, so it is refused unless it is in quotes.
 */
public final class TimePattern {
  private static final String NUMBERS =
      "YYYY|YY|IYYY|IW|IDDD|ID|Q|MM|DDD|DD|HH24|HH12|HH|MI|SSSSS?|SS|MS|US";

  /** An optional FM, which drops the padding, and a field; or text in quotes; or other signs. */
  private static final Pattern PART =
      Pattern.compile(
          "(?<bare>FM|fm)?(?:(?<name>MONTH|Month|month|MON|Mon|mon|DAY|Day|day|DY|Dy|dy|[AP]M|[ap]m)"
              + "|(?<number>"
              + NUMBERS
              + "|"
              + Texts.lower(NUMBERS)
              + "))"
              + "|\"(?<quoted>[^\"\\\\]*+)\"|[^A-Za-z\"\\\\]++");

  private static final int LONGEST_NAME = 9;

  private TimePattern() {}

  /** The text, or NULL for an empty pattern. */
  public static @Nullable String format(long micros, String pattern) {
    LocalDateTime time =
        LocalDate.ofEpochDay(Timestamps.date(micros))
            .atStartOfDay()
            .plusNanos(Timestamps.timeOfDay(micros) * 1000);
    StringBuilder out = new StringBuilder();
    Matcher part = PART.matcher(pattern);
    for (int at = 0; at < pattern.length(); at = part.end()) {
      if (!part.region(at, pattern.length()).lookingAt()) {
        throw SqlException.notSupported(
            Errors.quote(pattern.substring(at)) + " in a pattern of to_char");
      }
      Texts.checkMadeLength(out.append(write(part, time)).length());
    }
    return pattern.isEmpty() ? null : out.toString();
  }

  private static String write(MatchResult part, LocalDateTime time) {
    boolean padded = part.group("bare") == null;
    if (part.group("name") != null) {
      return name(part.group("name"), time, padded);
    }
    if (part.group("number") != null) {
      return number(Texts.upper(part.group("number")), time, padded);
    }
    return part.group("quoted") != null ? part.group("quoted") : part.group();
  }

  /** A name is written in the same case as its field. */
  private static String name(String field, LocalDateTime time, boolean padded) {
    String upper = Texts.upper(field);
    String name =
        switch (upper) {
          case "MONTH" -> time.getMonth().name();
          case "MON" -> time.getMonth().name().substring(0, 3);
          case "DAY" -> time.getDayOfWeek().name();
          case "DY" -> time.getDayOfWeek().name().substring(0, 3);
          default -> time.getHour() < 12 ? "AM" : "PM";
        };
    if (padded && (upper.equals("MONTH") || upper.equals("DAY"))) {
      name = Texts.padEnd(name, LONGEST_NAME, " ");
    }
    if (field.equals(upper)) {
      return name;
    }
    return Character.isUpperCase(field.charAt(0)) ? Texts.capitalise(name) : Texts.lower(name);
  }

  private static String number(String field, LocalDateTime time, boolean padded) {
    int isoWeek = time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
    int isoYear = time.get(IsoFields.WEEK_BASED_YEAR);
    return switch (field) {
      case "YYYY" -> digits(time.get(ChronoField.YEAR_OF_ERA), 4, padded);
      case "YY" -> digits(time.get(ChronoField.YEAR_OF_ERA) % 100, 2, padded);
      case "IYYY" -> digits(isoYear > 0 ? isoYear : 1 - isoYear, 4, padded);
      case "IW" -> digits(isoWeek, 2, padded);
      case "IDDD" -> digits((isoWeek - 1) * 7 + time.getDayOfWeek().getValue(), 3, padded);
      case "ID" -> digits(time.getDayOfWeek().getValue(), 1, padded);
      case "Q" -> digits(time.get(IsoFields.QUARTER_OF_YEAR), 1, padded);
      case "MM" -> digits(time.getMonthValue(), 2, padded);
      case "DDD" -> digits(time.getDayOfYear(), 3, padded);
      case "DD" -> digits(time.getDayOfMonth(), 2, padded);
      case "HH24" -> digits(time.getHour(), 2, padded);
      case "HH12", "HH" -> digits(time.get(ChronoField.CLOCK_HOUR_OF_AMPM), 2, padded);
      case "MI" -> digits(time.getMinute(), 2, padded);
      case "SS" -> digits(time.getSecond(), 2, padded);
      case "MS" -> digits(time.get(ChronoField.MILLI_OF_SECOND), 3, true);
      case "US" -> digits(time.get(ChronoField.MICRO_OF_SECOND), 6, true);
      default -> digits(time.get(ChronoField.SECOND_OF_DAY), 1, padded);
    };
  }

  private static String digits(int number, int width, boolean padded) {
    StringBuilder out = new StringBuilder();
    DateTimeText.pad(out, number, padded ? width : 1);
    return out.toString();
  }
}
