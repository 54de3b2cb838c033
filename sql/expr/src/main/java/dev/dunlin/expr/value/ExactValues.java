package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.ArrayText;
import dev.dunlin.expr.TextFormat;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.regex.Pattern;

/**
 * SQL reads a quoted text into a NUMERIC by rounding it, and into a TIMESTAMP by dropping its
 * offset. The author of a statement knows the column's type, but a producer of JSON does not, so
 * its values are checked for both losses. So is any key that may replace a row.
 */
public final class ExactValues {
  private static final Pattern SEVENTH_DECIMAL = Pattern.compile("\\.\\d{6}0*+[1-9]");

  /** An interval's other units may have any decimals. */
  private static final Pattern SEVENTH_DECIMAL_OF_SECONDS =
      Pattern.compile(":\\d++\\.\\d{6}0*+[1-9]|\\.\\d{6}0*+[1-9]\\d*+\\s*+[sS]");

  private ExactValues() {}

  /**
   * Throws if a key's cell is not the value that {@code text} says. Another text could then give
   * the same cell, and its upsert would replace this one's row.
   */
  public static void checkKey(Type type, String text, Object cell) {
    boolean differs =
        switch (type.kind()) {
          case VARCHAR -> !text.equals(cell);
          // Only the text of a computed number can have decimals here.
          case SMALLINT, INTEGER, BIGINT ->
              (text.contains(".") || text.contains("e-"))
                  && new BigDecimal(text).compareTo(BigDecimal.valueOf((Long) cell)) != 0;
          case TIME -> DateTimeParser.beginsWithDate(text);
          default -> false;
        };
    if (differs || isRounded(type, text, cell)) {
      throw SqlException.roundedKey(type);
    }
  }

  /** The same for a cell that may be an array. */
  public static void checkWholeKey(Type type, String text, Object cell) {
    var _ =
        reviewed(
            type,
            text,
            cell,
            (written, value) -> {
              checkKey(type.element(), written, value);
              return value;
            });
  }

  /** The text itself, or an array's elements that are not NULL. */
  public static List<String> valuesIn(Type type, String text) {
    return type.isArray()
        ? ArrayText.parse(text).stream().filter(Objects::nonNull).toList()
        : List.of(text);
  }

  /**
   * Shows {@code review} a cell, or each element of an array, with the text that it was parsed
   * from. Gives the cell that its answers make.
   */
  public static Object reviewed(
      Type type, String text, Object cell, BiFunction<String, Object, Object> review) {
    if (!type.isArray()) {
      return review.apply(text, cell);
    }
    Iterator<String> texts = valuesIn(type, text).iterator();
    return ArrayCells.map(
        type, type, (String) cell, element -> review.apply(texts.next(), element));
  }

  /** Whether {@code cell}, which was parsed from {@code text}, lacks some of its digits. */
  public static boolean isRounded(Type type, String text, Object cell) {
    return isPastDeclaredScale(type, text, cell)
        || switch (type.kind()) {
          case TIME, TIMESTAMP, TIMESTAMPTZ -> SEVENTH_DECIMAL.matcher(text).find();
          case INTERVAL -> SEVENTH_DECIMAL_OF_SECONDS.matcher(text).find();
          case DATE -> DateTimeParser.hasTimeOfDay(text);
          default -> false;
        };
  }

  /** The same, only for digits that the type would hold with no scale or precision. */
  public static boolean isPastDeclaredScale(Type type, String text, Object cell) {
    if (type.hasTimePrecision()) {
      return !TextFormat.parse(type.ofValues(), text).equals(TextFormat.parse(type, text));
    }
    return type.kind() == Type.Kind.NUMERIC
        && type.scale() != Type.ANY
        && new BigDecimal(Texts.trimSpace(text)).compareTo(Decimals.value(type, cell)) != 0;
  }

  public static SqlException rounded(Type type) {
    return switch (type.kind()) {
      case NUMERIC ->
          new SqlException(
              SqlState.NUMBER_OUT_OF_RANGE,
              "the value has more than the column's %d decimals, and would be rounded"
                  .formatted(type.scale()));
      case DATE ->
          new SqlException(SqlState.INVALID_PARAMETER, "the date would lose its time of day");
      default ->
          new SqlException(
              SqlState.INVALID_PARAMETER,
              "the time has more than the %d decimals of its column"
                  .formatted(type.hasTimePrecision() ? type.precision() : 6));
    };
  }

  /** Whether {@code cell} has dropped an offset of its text that is not that of {@code zone}. */
  public static boolean dropsOffset(Type type, String text, Object cell, ZoneId zone) {
    if (type.kind() == Type.Kind.TIME) {
      return DateTimeParser.isTimeOutsideUtc(text);
    }

    OptionalLong instant = instantOf(type, text, cell);
    return instant.isPresent() && Zones.toLocal(zone, instant.getAsLong()) != (Long) cell;
  }

  /**
   * The instant that {@code text} names, if it has an offset which the TIMESTAMP has dropped.
   * Throws if a TIME has.
   */
  public static OptionalLong instantOf(Type type, String text, Object cell) {
    if (type.kind() == Type.Kind.TIME && DateTimeParser.isTimeOutsideUtc(text)) {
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
