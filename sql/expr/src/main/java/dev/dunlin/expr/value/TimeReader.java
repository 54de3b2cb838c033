package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.time.Month;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a time by a pattern, for {@code to_date} and {@code to_timestamp}. */
public final class TimeReader {
  private static final Pattern PART =
      Pattern.compile(
          "(?i)(?:FM)?(?<field>YYYY|YY|MONTH|MON|MM|DD(?!D)|HH24|HH12|HH|MI|SS(?!S)|MS|US|[AP]M)"
              + "|\"(?<quoted>[^\"\\\\]*+)\"|[^A-Za-z0-9\"\\\\]");
  private static final Pattern NUMBER_FIELD = Pattern.compile("(?i)[YDHSU]|M[MIS]");

  /** A field of digits, or a digit in quotes. Empty quotes count for nothing. */
  private static final Pattern DIGITS_NEXT =
      Pattern.compile("(?i)(?:\"\")*+(?:\"[0-9]|(?:FM)?(?:" + NUMBER_FIELD.pattern() + "))");

  private final String text;

  /** What each field was last read as. */
  private final Map<String, Integer> given = new HashMap<>();

  private int at;

  /** How many more characters have been skipped since the last field than the pattern has there. */
  private int surplus;

  private int year;
  private int month = 1;
  private int day = 1;
  private int hour;
  private int minute;
  private int second;
  private boolean twelveHours;
  private boolean afternoon;

  private TimeReader(String text) {
    this.text = text;
  }

  /** Fields that the text stops short of are the earliest that they can be. */
  public static long read(String text, String pattern) {
    TimeReader reader = new TimeReader(text);
    Matcher part = PART.matcher(pattern);
    for (int from = 0; from < pattern.length(); from = part.end()) {
      if (!part.region(from, pattern.length()).lookingAt()) {
        throw SqlException.notSupported(
            Errors.quote(pattern.substring(from)) + " in a pattern to read by");
      }
      if (Meaning.FORMAT_5.applies()) {
        reader.takeAsFormat5(part, startsAt(NUMBER_FIELD, pattern, part.end()));
      } else {
        // After FM a field has any width.
        reader.take(
            part,
            !pattern.regionMatches(true, from, "FM", 0, 2)
                && startsAt(DIGITS_NEXT, pattern, part.end()));
      }
    }
    return reader.time();
  }

  private static boolean startsAt(Pattern wanted, String pattern, int at) {
    return wanted.matcher(pattern).region(at, pattern.length()).lookingAt();
  }

  private void take(Matcher part, boolean runsOn) {
    if (part.group("quoted") != null) {
      part.group("quoted").codePoints().forEach(_ -> skipCharacter());
    } else if (part.group("field") == null) {
      if (separates(part.group().charAt(0))) {
        skipSeparator();
      } else {
        skipCharacter();
      }
    } else if (at < text.length()) {
      skipSpaces();
      field(Texts.upper(part.group("field")), runsOn);
      surplus = skipSpaces();
    }
  }

  /** Skips one character, whatever it is, unless one too many has been skipped before. */
  private void skipCharacter() {
    skipLeadingSpaces();
    if (surplus > 0) {
      surplus--;
    } else if (at < text.length()) {
      at = text.offsetByCodePoints(at, 1);
    }
  }

  private void skipSeparator() {
    skipLeadingSpaces();
    if (at < text.length() && separates(text.charAt(at))) {
      at++;
    } else {
      surplus--;
    }
  }

  private void skipLeadingSpaces() {
    if (at == 0) {
      surplus += skipSpaces();
    }
  }

  private int skipSpaces() {
    int start = at;
    while (at < text.length() && Texts.isSpace(text.charAt(at))) {
      at++;
    }
    return at - start;
  }

  /** A space, or a sign of ASCII. */
  private static boolean separates(char character) {
    return Texts.isSpace(character)
        || (character > ' ' && character <= '~' && !Character.isLetterOrDigit(character));
  }

  private void takeAsFormat5(Matcher part, boolean runsOn) {
    if (part.group("quoted") != null) {
      at = Math.min(text.length(), at + part.group("quoted").length());
      return;
    }
    skipSpaces();
    if (at == text.length()) {
      return;
    }
    if (part.group("field") != null) {
      field(Texts.upper(part.group("field")), runsOn);
    } else if (!Character.isLetterOrDigit(text.charAt(at))) {
      at++;
    }
  }

  private void field(String name, boolean runsOn) {
    int start = at;
    switch (name) {
      case "YYYY" -> year = agreed("year", number(4, runsOn));
      case "YY" -> {
        year = agreed("year", number(2, runsOn));
        // A short year is the one nearest to 2020.
        year +=
            at - start >= 4 ? 0 : year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : 1000;
        if (!Meaning.FORMAT_5.applies()) {
          given.put("year", year);
        }
      }
      case "MM" -> month = Math.max(1, agreed("month", number(2, runsOn)));
      case "MON", "MONTH" -> month = agreed("month", monthNamed(name.equals("MON")));
      case "DD" -> day = Math.max(1, agreed("day", number(2, runsOn)));
      case "HH24", "HH12", "HH" -> {
        hour = agreed("hour", number(2, runsOn));
        twelveHours |= !name.equals("HH24");
      }
      case "MI" -> minute = agreed("minute", number(2, runsOn));
      case "SS" -> second = agreed("second", number(2, runsOn));
      case "MS", "US" -> {
        int width = name.equals("MS") ? 3 : 6;
        int digits = number(width, runsOn);
        int scale = (int) Decimals.powerOfTen(Math.max(0, width - (at - start)));
        if (Meaning.FORMAT_5.applies()) {
          require(at - start <= width);
          agreed(name, digits * scale);
        } else {
          given.put(name, agreed(name, digits) * scale);
        }
      }
      default -> {
        afternoon = accept("PM");
        agreed("AM or PM", afternoon ? 1 : 0);
        twelveHours = true;
        if (!afternoon && !accept("AM")) {
          throw invalid();
        }
      }
    }
  }

  /** A field may be given twice only with one value. As in PostgreSQL, zero counts as not given. */
  private int agreed(String field, int value) {
    if (Meaning.FORMAT_4.applies()) {
      given.merge(field, value, Integer::sum);
      return value;
    }
    Integer before = given.put(field, value);
    if (before != null && before != 0 && before != value) {
      throw new SqlException(
          SqlState.INVALID_DATETIME,
          "conflicting values for " + field + " in " + Errors.quote(text));
    }
    return value;
  }

  /** A field that another number follows at once has just its own width. */
  private int number(int width, boolean runsOn) {
    int start = at;
    while (at < text.length()
        && Texts.isDigit(text.charAt(at))
        && (!runsOn || at - start < width)) {
      at++;
    }
    if (at == start
        && (text.startsWith("+", at) || text.startsWith("-", at))
        && !Meaning.FORMAT_5.applies()) {
      throw SqlException.notSupported("a field with a sign, as in " + Errors.quote(text));
    }
    if (at == start || (runsOn && at - start < width)) {
      throw invalid();
    }
    require(at - start <= 9);
    return Integer.parseInt(text, start, at, 10);
  }

  private int monthNamed(boolean isShort) {
    for (Month candidate : Month.values()) {
      if (accept(isShort ? candidate.name().substring(0, 3) : candidate.name())) {
        return candidate.getValue();
      }
    }
    throw invalid();
  }

  private boolean accept(String word) {
    boolean found = text.regionMatches(true, at, word, 0, word.length());
    at += found ? word.length() : 0;
    return found;
  }

  private long time() {
    if (twelveHours && (hour < 1 || hour > 12)) {
      throw invalid();
    }
    int hours = twelveHours ? hour % 12 + (afternoon ? 12 : 0) : hour;
    require(hours < 24 && minute < 60 && second < 60);
    long micros = 1000L * given.getOrDefault("MS", 0) + given.getOrDefault("US", 0);
    require(micros < Timestamps.SECOND || Meaning.FORMAT_5.applies());
    return Timestamps.ofDate(Timestamps.makeDate(year == 0 ? -1 : year, month, day))
        + hours * Timestamps.HOUR
        + minute * Timestamps.MINUTE
        + second * Timestamps.SECOND
        + micros;
  }

  private void require(boolean inRange) {
    if (!inRange) {
      throw new SqlException(
          SqlState.DATETIME_OUT_OF_RANGE,
          "date/time field value out of range: " + Errors.quote(text));
    }
  }

  private SqlException invalid() {
    return new SqlException(
        SqlState.INVALID_DATETIME, Errors.quote(text) + " does not fit its pattern");
  }
}
