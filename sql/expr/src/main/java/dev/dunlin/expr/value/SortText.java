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

  /** JSON alone has no order. */
  public static boolean exists(Type type) {
    return !type.element().equals(Type.JSON);
  }

  /** It agrees with {@link dev.dunlin.expr.Ordering}, so equal values have the same digits. */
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
          case String text ->
              switch (type.kind()) {
                case CHAR -> text(Texts.unpadded(text));
                case INET, CIDR -> network(Network.of(text));
                case ARRAY -> array(type, text);
                // Only at the top does an empty array come before all else.
                case JSONB ->
                    text.equals("[]")
                        ? "0"
                        : json(JsonText.parse(text), new StringBuilder("1")).toString();
                default -> text(text);
              };
          default -> text(cell.toString());
        };
    return "1" + (descending ? inverted(digits) : digits);
  }

  /** A network comes before those inside it. */
  private static String network(Network value) {
    StringBuilder digits = new StringBuilder(HEX.toHexDigits((byte) value.bits()));
    for (int bit = 1; bit <= value.prefix(); bit++) {
      digits.append(value.address().testBit(value.bits() - bit) ? '2' : '1');
    }
    return digits + "0" + value.address().setBit(value.bits()).toString(16);
  }

  private static String array(Type type, String cell) {
    StringBuilder digits = new StringBuilder();
    ArrayCells.elements(type, cell)
        .forEach(element -> digits.append(of(type.element(), element, false, false)));
    return digits + "0";
  }

  private static StringBuilder json(Json value, StringBuilder digits) {
    digits.append(value.rank());
    switch (value) {
      case Json.Null _ -> {}
      case Json.Text text -> digits.append(text(text.value()));
      case Json.Decimal number -> digits.append(decimal(number.value()));
      case Json.Truth truth -> digits.append(truth.value() ? '1' : '0');
      case Json.Items items -> {
        digits.append(HEX.toHexDigits(items.values().size()));
        items.values().forEach(item -> json(item, digits));
      }
      case Json.Members members -> {
        digits.append(HEX.toHexDigits(members.values().size()));
        members.values().forEach((key, member) -> json(member, digits.append(text(key))));
      }
    }
    return digits;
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
