package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a date or timestamp in ISO order: a date, then perhaps a time, a zone and an era. It never
 * guesses at forms such as 01/02/03, whose meaning depends on a setting.
 */
public final class DateTimeParser {
  private static final int DIGITS_MAX = 9;
  static final int OFFSET_HOURS_MAX = 15;

  /** PostgreSQL reads these as two fields. They look like a zone, whose hours count westward. */
  private static final Pattern WORD_AND_NUMBER =
      Pattern.compile(
          """
          (?:[ap]m|ad|bc|dst|now|today|tomorrow|yesterday|epoch|allballs|infinity|dow|doy|isodow\
          |isoyear|julian|sun|sunday|mon|monday|tues?|tuesday|weds?|wednesday|thu|thurs?|thursday\
          |fri|friday|sat|saturday|jan|january|feb|february|mar|march|apr|april|may|june?|july?\
          |aug|august|sept?|september|oct|october|nov|november|dec|december)[+\\d].*|[ap]m-\\d.*\
          """);

  private static final Pattern DATE_FIRST = Pattern.compile("\\s*\\d{3,}[-/]\\d+[-/]");

  private final Type type;
  private final String text;
  private int at;
  private int year;
  private int month;
  private int day;
  private long time;
  private @Nullable ZoneId zone;

  private DateTimeParser(Type type, String text) {
    this.type = type;
    this.text = text;
  }

  /** A timestamptz that names no zone is in {@code assumed}. */
  public static long parse(Type type, String text, ZoneId assumed) {
    return new DateTimeParser(type, text).read(assumed);
  }

  /** How far east of Greenwich a timestamp says that it is, if it names a zone or an offset. */
  public static OptionalInt offsetSecondsIn(String text) {
    DateTimeParser parser = new DateTimeParser(Type.TIMESTAMP, text);
    long local = parser.read(ZoneOffset.UTC);
    return parser.zone == null
        ? OptionalInt.empty()
        : OptionalInt.of((int) ((local - Zones.toInstant(parser.zone, local)) / Timestamps.SECOND));
  }

  /** Whether a time of day names a zone or an offset other than UTC. */
  public static boolean isTimeOutsideUtc(String text) {
    DateTimeParser parser = new DateTimeParser(Type.TIME, text);
    var _ = parser.read(ZoneOffset.UTC);
    return parser.zone != null && !parser.zone.normalized().equals(ZoneOffset.UTC);
  }

  /** Whether a time of day has a date before it. */
  public static boolean beginsWithDate(String text) {
    return DATE_FIRST.matcher(text).lookingAt();
  }

  /** Whether a date is followed by a time other than midnight. */
  public static boolean hasTimeOfDay(String text) {
    DateTimeParser parser = new DateTimeParser(Type.DATE, text);
    var _ = parser.read(ZoneOffset.UTC);
    return parser.time != 0;
  }

  /** A zone as {@code make_timestamptz} takes it, where a bare offset counts eastward. */
  public static ZoneId zone(String text) {
    if (text.matches("[+-]\\d+(:\\d+){0,2}")) {
      try {
        return new DateTimeParser(Type.TIMESTAMPTZ, text).readOffset();
      } catch (SqlException _) {
        throw Errors.invalidParameter("numeric time zone " + Errors.quote(text) + " out of range");
      }
    }
    if (!text.isEmpty() && Texts.isDigit(text.charAt(0))) {
      throw Errors.invalidParameter(
          "numeric time zone " + Errors.quote(text) + " must start with + or -");
    }
    return Zones.named(text);
  }

  private long read(ZoneId assumed) {
    skipSpace();
    if (type.kind() == Type.Kind.TIME) {
      return readTimeOfDay();
    }
    if (!Texts.isDigit(peek())) {
      return readSpecial();
    }
    readDate();
    boolean marked = take('T') || take('t');
    skipSpace();
    if (marked || Texts.isDigit(peek())) {
      readTime();
    }
    for (skipSpace(); at < text.length(); skipSpace()) {
      readSuffix();
    }
    try {
      long date = Timestamps.makeDate(year, month, day);
      if (type.kind() == Type.Kind.DATE) {
        return date;
      }
      long local = Timestamps.checked(Timestamps.ofDate(date) + time);
      return type.kind() == Type.Kind.TIMESTAMP
          ? local
          : Zones.toInstant(zone == null ? assumed : zone, local);
    } catch (SqlException | ArithmeticException _) {
      throw outOfRange();
    }
  }

  /** A date before it and a zone after it are checked, and ignored. */
  private long readTimeOfDay() {
    if (beginsWithDate(text)) {
      readDate();
      var _ = Timestamps.makeDate(year, month, day);
      skipSpace();
    }
    readTime();
    for (skipSpace(); at < text.length(); skipSpace()) {
      readSuffix();
    }
    return time;
  }

  private long readSpecial() {
    String word = Texts.lower(Texts.trimSpace(text));
    return switch (word) {
      case "epoch" -> 0;
      case "infinity", "+infinity", "-infinity" -> throw Timestamps.notFinite();
      case "now", "today", "tomorrow", "yesterday" ->
          throw SqlException.notSupported("the time " + Errors.quote(word));
      default -> throw invalid();
    };
  }

  private void readDate() {
    int start = at;
    year = number();
    int digits = at - start;
    char separator = peek();
    if (digits >= 3 && (take('-') || take('/'))) {
      month = number();
      expect(separator);
      day = number();
    } else if (digits == 8) {
      day = year % 100;
      month = year / 100 % 100;
      year /= 10_000;
    } else {
      throw invalid();
    }
  }

  private void readTime() {
    int start = at;
    int hour = number();
    int minute;
    int second;
    if (at - start == 6 && peek() != ':') {
      second = hour % 100;
      minute = hour / 100 % 100;
      hour /= 10_000;
    } else {
      expect(':');
      minute = number();
      // PostgreSQL would read 10:05.5 as minutes and seconds.
      if (peek() == '.') {
        throw invalid();
      }
      second = take(':') ? number() : 0;
    }
    time =
        hour * Timestamps.HOUR
            + minute * Timestamps.MINUTE
            + second * Timestamps.SECOND
            + (take('.') ? fraction() : 0);
    if (hour > 24 || minute > 59 || second > 60 || time > Timestamps.DAY) {
      throw outOfRange();
    }
  }

  private long fraction() {
    int start = at;
    long value = 0;
    for (; Texts.isDigit(peek()); at++) {
      value = value * 10 + (peek() - '0');
    }
    int digits = at - start;
    return digits <= 6
        ? value * Decimals.powerOfTen(6 - digits)
        : Floats.toLong(Double.parseDouble(text.substring(start - 1, at)) * Timestamps.SECOND);
  }

  private void readSuffix() {
    if (peek() == '+' || peek() == '-') {
      setZone(readOffset());
      return;
    }
    int start = at;
    while (at < text.length() && !Texts.isSpace(peek())) {
      at++;
    }
    String word = Texts.lower(text.substring(start, at));
    if (WORD_AND_NUMBER.matcher(word).matches() && !Meaning.FORMAT_5.applies()) {
      throw SqlException.notSupported("the words " + Errors.quote(word) + " in a time")
          .withDetail("Put a space after AM or PM, and leave out the names of days and months.");
    }
    switch (word) {
      case "bc", "ad" -> {
        if (year < 0) {
          throw invalid();
        }
        year = word.equals("bc") ? -year : year;
      }
      case "am", "pm" -> {
        long half = 12 * Timestamps.HOUR;
        if (time >= half + Timestamps.HOUR) {
          throw outOfRange();
        }
        time = time % half + (word.equals("pm") ? half : 0);
      }
      default -> {
        ZoneId named = Texts.isLetter(word.charAt(0)) ? Zones.find(word) : null;
        if (named == null) {
          throw word.contains("/") ? Zones.unknown(word) : invalid();
        }
        setZone(named);
      }
    }
  }

  private ZoneOffset readOffset() {
    int sign = text.charAt(at++) == '-' ? -1 : 1;
    int start = at;
    int hours = number();
    int minutes = 0;
    int seconds = 0;
    if (take(':')) {
      minutes = number();
      seconds = take(':') ? number() : 0;
    } else if (at - start > 2) {
      minutes = hours % 100;
      hours /= 100;
    }
    if (hours > OFFSET_HOURS_MAX || minutes > 59 || seconds > 59) {
      throw new SqlException(
          SqlState.INVALID_ZONE_OFFSET,
          "time zone displacement out of range: " + Errors.quote(text));
    }
    return ZoneOffset.ofTotalSeconds(sign * (hours * 3600 + minutes * 60 + seconds));
  }

  private void setZone(ZoneId found) {
    if (zone != null) {
      throw invalid();
    }
    zone = found;
  }

  private int number() {
    int start = at;
    int value = 0;
    for (; Texts.isDigit(peek()); at++) {
      value = value * 10 + (peek() - '0');
    }
    if (at == start) {
      throw invalid();
    }
    if (at - start > DIGITS_MAX) {
      throw outOfRange();
    }
    return value;
  }

  private char peek() {
    return at < text.length() ? text.charAt(at) : '\0';
  }

  private boolean take(char wanted) {
    boolean found = peek() == wanted;
    at += found ? 1 : 0;
    return found;
  }

  private void expect(char wanted) {
    if (!take(wanted)) {
      throw invalid();
    }
  }

  private void skipSpace() {
    while (Texts.isSpace(peek())) {
      at++;
    }
  }

  private SqlException invalid() {
    return Errors.invalidText(type, text)
        .withDetail("Write it in ISO order, as in 2027-01-31 23:59:59.");
  }

  private SqlException outOfRange() {
    return new SqlException(
        SqlState.DATETIME_OUT_OF_RANGE,
        "date/time field value out of range: " + Errors.quote(text));
  }
}
