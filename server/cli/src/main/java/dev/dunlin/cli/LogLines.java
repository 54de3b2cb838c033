package dev.dunlin.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.ZoneId;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The form of the log. Messages quote names that users have chosen, so no text may start a line of
 * its own or reach a terminal as a control code.
 */
final class LogLines extends Formatter {
  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}&&[^\\t]]");

  static void install() {
    for (Handler handler : Logger.getLogger("").getHandlers()) {
      handler.setFormatter(new LogLines());
    }
  }

  @Override
  public String format(LogRecord record) {
    StringBuilder text =
        new StringBuilder(
            "%1$tF %1$tT.%1$tL %2$s %3$s%n"
                .formatted(
                    record.getInstant().atZone(ZoneId.systemDefault()),
                    record.getLevel().equals(Level.SEVERE) ? "ERROR" : record.getLevel().getName(),
                    escaped(String.valueOf(formatMessage(record)))));
    if (record.getThrown() != null) {
      StringWriter trace = new StringWriter();
      record.getThrown().printStackTrace(new PrintWriter(trace));
      trace
          .toString()
          .lines()
          .forEach(line -> text.append("  ").append(escaped(line)).append(System.lineSeparator()));
    }
    return text.toString();
  }

  private static String escaped(String text) {
    return CONTROL
        .matcher(text)
        .replaceAll(
            found -> Matcher.quoteReplacement("\\u%04x".formatted((int) found.group().charAt(0))));
  }
}
