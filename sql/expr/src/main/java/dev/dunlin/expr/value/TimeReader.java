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

  private final String text;

  /** What each field was last read as. */
  private final Map<String, Integer> given = new HashMap<>();

  private int at;
  private boolean followsSeparator;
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
      // After FM a field has any width.
      boolean hasFillModes = !Meaning.FORMAT_5.applies();
      int next = part.end() + (hasFillModes && isFillMode(pattern, part.end()) ? 2 : 0);
      boolean runsOn =
          !(hasFillModes && isFillMode(pattern, from))
              && NUMBER_FIELD.matcher(pattern).region(next, pattern.length()).lookingAt();
      reader.take(part, runsOn);
    }
    return reader.time();
  }

  private static boolean isFillMode(String pattern, int at) {
    return pattern.regionMatches(true, at, "FM", 0, 2);
  }

  /** Skips as many characters as a quoted part of the pattern has, whatever they are. */
  private void skip(String quoted) {
    if (Meaning.FORMAT_5.applies()) {
      at = Math.min(text.length(), at + quoted.length());
      return;
    }
    int left = text.codePointCount(at, text.length());
    at = text.offsetByCodePoints(at, Math.min(left, quoted.codePointCount(0, quoted.length())));
  }

  private void take(Matcher part, boolean runsOn) {
    // Each separator in a run takes one character, so that a sign after them is not lost.
    boolean isSeparator = part.group("quoted") == null && part.group("field") == null;
    boolean skipsSpaces = !(isSeparator && followsSeparator) || Meaning.FORMAT_5.applies();
    followsSeparator = isSeparator;
    if (part.group("quoted") != null) {
      skip(part.group("quoted"));
      return;
    }
    while (skipsSpaces && at < text.length() && Texts.isSpace(text.charAt(at))) {
      at++;
    }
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
        require(at - start <= width);
        agreed(name, digits * (int) Decimals.powerOfTen(6 - (at - start)));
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
    if (at == start && "+-".indexOf(text.charAt(at)) >= 0 && !Meaning.FORMAT_5.applies()) {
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
    return Timestamps.ofDate(Timestamps.makeDate(year == 0 ? -1 : year, month, day))
        + hours * Timestamps.HOUR
        + minute * Timestamps.MINUTE
        + second * Timestamps.SECOND
        + given.getOrDefault("MS", 0)
        + given.getOrDefault("US", 0);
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
