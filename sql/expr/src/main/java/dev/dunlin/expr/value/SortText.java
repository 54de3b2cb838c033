package dev.dunlin.expr.value;

import dev.dunlin.core.Interval;
import dev.dunlin.core.Type;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Hexadecimal digits that sort as a value does. No value's digits are the start of another's. */
public final class SortText {
  private static final HexFormat HEX = HexFormat.of();

  private SortText() {}

  /** For any type but JSONB. */
  public static String of(
      Type type, @Nullable Object cell, boolean descending, boolean nullsFirst) {
    if (cell == null) {
      return nullsFirst ? "0" : "2";
    }
    String digits =
        switch (cell) {
          case Long bits when Floats.isFloat(type) -> {
            long magnitude = Double.doubleToLongBits(Math.abs(Floats.value(bits)));
            yield whole(Floats.value(bits) < 0 ? -magnitude : magnitude);
          }
          case Long number -> whole(number);
          case BigDecimal number -> decimal(number);
          case Interval span -> decimal(new BigDecimal(Intervals.length(span)));
          default -> text(cell.toString());
        };
    return "1" + (descending ? inverted(digits) : digits);
  }

  private static String whole(long number) {
    return HEX.toHexDigits(number ^ Long.MIN_VALUE);
  }

  /** UTF-8 sorts by code point, and no text holds a zero byte. */
  private static String text(String text) {
    return HEX.formatHex(text.getBytes(StandardCharsets.UTF_8)) + "00";
  }

  private static String decimal(BigDecimal number) {
    BigDecimal size = Decimals.trimScale(number.abs());
    String magnitude =
        whole((long) size.precision() - size.scale()) + text(size.unscaledValue().toString());
    return switch (number.signum()) {
      case 0 -> "1";
      case 1 -> "2" + magnitude;
      default -> "0" + inverted(magnitude);
    };
  }

  private static String inverted(String digits) {
    StringBuilder inverse = new StringBuilder(digits.length());
    digits
        .chars()
        .forEach(digit -> inverse.append(HEX.toLowHexDigit(~HexFormat.fromHexDigit(digit))));
    return inverse.toString();
  }
}
