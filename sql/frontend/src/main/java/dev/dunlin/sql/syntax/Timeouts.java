package dev.dunlin.sql.syntax;

import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a time as PostgreSQL's settings write one, such as {@code 30s}. */
public final class Timeouts {
  private Timeouts() {}

  /** The milliseconds in a value such as {@code 250} or {@code 2s}, or -1 if it is not one. */
  public static long millis(String text) {
    Matcher parts = Pattern.compile("(\\d{1,9}) {0,9}(ms|s|min|h|d|)").matcher(text);
    if (!parts.matches()) {
      return -1;
    }
    TimeUnit unit =
        switch (parts.group(2)) {
          case "s" -> TimeUnit.SECONDS;
          case "min" -> TimeUnit.MINUTES;
          case "h" -> TimeUnit.HOURS;
          case "d" -> TimeUnit.DAYS;
          default -> TimeUnit.MILLISECONDS;
        };
    return unit.toMillis(Long.parseLong(parts.group(1)));
  }
}
