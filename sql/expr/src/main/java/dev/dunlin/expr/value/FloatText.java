package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;

/** The text form of floats: the fewest digits that read back as the same value. */
public final class FloatText {
  private static final int PLAIN_EXPONENT_MIN = -4;

  private FloatText() {}

  /** The decimal digits that always survive a trip through the type. */
  static int trustedDigits(Type type) {
    return type.kind() == Type.Kind.REAL ? 6 : 15;
  }

  public static double parse(Type type, String input) {
    String text = Texts.trimSpace(input);
    if (!DecimalText.NUMBER.matcher(text).matches()) {
      if (text.matches(Meaning.FORMAT_4.applies() ? "(?i)nan" : "(?i)[+-]?nan")) {
        return Double.NaN;
      }
      if (!DecimalText.NOT_FINITE.matcher(text).matches()) {
        throw Errors.invalidText(type, input);
      }
      return text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }
    double value =
        type.kind() == Type.Kind.REAL ? Float.parseFloat(text) : Double.parseDouble(text);
    if (Double.isInfinite(value) || (value == 0 && !text.matches("[+-]?[0.]*([eE].*)?"))) {
      throw new SqlException(
          SqlState.NUMBER_OUT_OF_RANGE,
          Errors.quote(input) + " is out of range for type " + type.sqlName());
    }
    return value;
  }

  public static String format(Type type, double value) {
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    String sign = Double.doubleToRawLongBits(value) < 0 ? "-" : "";
    if (value == 0) {
      return sign + "0";
    }
    BigDecimal digits =
        shortest(type.kind() == Type.Kind.REAL, Math.abs(value)).stripTrailingZeros();
    int exponent = Decimals.exponent(digits);
    if (exponent >= PLAIN_EXPONENT_MIN && exponent < trustedDigits(type)) {
      return sign + digits.toPlainString();
    }
    return sign
        + digits.scaleByPowerOfTen(-exponent).toPlainString()
        + (exponent < 0 ? "e-" : "e+")
        + (Math.abs(exponent) < 10 ? "0" : "")
        + Math.abs(exponent);
  }

  private static BigDecimal shortest(boolean single, double value) {
    double gapAbove = single ? Math.ulp((float) value) : Math.ulp(value);
    if (gapAbove < 1 && value >= (single ? Float.MIN_NORMAL : Double.MIN_NORMAL)) {
      return new BigDecimal(single ? Float.toString((float) value) : Double.toString(value));
    }
    // Here Java's digits may differ: it prints at least two, and may print the very midpoint
    // between two floats, which PostgreSQL never does.
    double gapBelow = value - (single ? Math.nextDown((float) value) : Math.nextDown(value));
    BigDecimal exact = new BigDecimal(value);
    BigDecimal low = exact.subtract(new BigDecimal(gapBelow).divide(BigDecimal.TWO));
    BigDecimal high = exact.add(new BigDecimal(gapAbove).divide(BigDecimal.TWO));
    for (int digits = 1; ; digits++) {
      for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
        BigDecimal candidate = exact.round(new MathContext(digits, mode));
        if (candidate.compareTo(low) > 0 && candidate.compareTo(high) < 0) {
          return candidate;
        }
      }
    }
  }
}
