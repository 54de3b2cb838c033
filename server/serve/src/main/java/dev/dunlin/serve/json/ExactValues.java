package dev.dunlin.serve.json;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.DateTimeParser;
import dev.dunlin.expr.value.Decimals;
import dev.dunlin.expr.value.Texts;
import dev.dunlin.expr.value.Timestamps;
import java.math.BigDecimal;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * SQL reads a quoted text into a NUMERIC by rounding it, and into a TIMESTAMP by dropping its
 * offset. The author of a statement knows the column's type, but a producer of JSON does not, so
 * its values are checked for both losses.
 */
public final class ExactValues {
  private static final Pattern TIME_OFFSET = Pattern.compile(":[\\d.]++\\s*+[-+][0:]*+[1-9]");

  private ExactValues() {}

  /** Throws if {@code cell}, which was parsed from {@code text}, is a rounded number. */
  public static void checkNotRounded(Type type, String text, Object cell, String advice) {
    if (type.hasTimePrecision()
        && !TextFormat.parse(type.ofValues(), text).equals(TextFormat.parse(type, text))) {
      throw new SqlException(
              SqlState.INVALID_PARAMETER,
              "the time has more than the %d decimals of its column".formatted(type.precision()))
          .withDetail(advice);
    }
    if (type.kind() == Type.Kind.NUMERIC
        && type.scale() != Type.ANY
        && new BigDecimal(Texts.trimSpace(text)).compareTo(Decimals.value(type, cell)) != 0) {
      throw new SqlException(
              SqlState.NUMBER_OUT_OF_RANGE,
              "the value has more than the column's %d decimals, and would be rounded"
                  .formatted(type.scale()))
          .withDetail(advice);
    }
  }

  /**
   * The instant that {@code text} names, if it has an offset which the TIMESTAMP has dropped.
   * Throws if a TIME has.
   */
  public static OptionalLong instantOf(Type type, String text, Object cell) {
    if (type.kind() == Type.Kind.TIME && TIME_OFFSET.matcher(text).find()) {
      throw offsetDropped("UTC");
    }
    if (type.kind() != Type.Kind.TIMESTAMP) {
      return OptionalLong.empty();
    }
    // The commonest offset needs no second parse.
    boolean isUtc = text.endsWith("Z") && Character.isDigit(text.charAt(text.length() - 2));
    OptionalInt offset = isUtc ? OptionalInt.of(0) : DateTimeParser.offsetSecondsIn(text);
    return offset.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(Timestamps.checked((Long) cell - offset.getAsInt() * Timestamps.SECOND));
  }

  public static SqlException offsetDropped(String zone) {
    return new SqlException(
            SqlState.INVALID_PARAMETER,
            "the column holds times of the zone %s, so this one would lose its offset"
                .formatted(zone))
        .withDetail("Write the time in that zone, or use a timestamptz column.");
  }
}
