package dev.dunlin.cli;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;

/** Reads a span of time such as 500ms, 1.5s or 2m. A bare number is in seconds. */
final class DurationConverter implements CommandLine.ITypeConverter<Duration> {
  private static final Pattern SPAN = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,6})?)(ms|s|m|h|)");

  @Override
  public Duration convert(String text) {
    Matcher span = SPAN.matcher(text);
    if (!span.matches()) {
      throw new CommandLine.TypeConversionException(
          "'" + text + "' is not a span of time, such as 500ms, 30s or 2m");
    }
    ChronoUnit unit =
        switch (span.group(2)) {
          case "ms" -> ChronoUnit.MILLIS;
          case "m" -> ChronoUnit.MINUTES;
          case "h" -> ChronoUnit.HOURS;
          default -> ChronoUnit.SECONDS;
        };
    return Duration.ofMillis(
        Math.round(Double.parseDouble(span.group(1)) * (double) unit.getDuration().toMillis()));
  }
}
