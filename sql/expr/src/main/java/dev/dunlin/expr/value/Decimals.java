package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.stream.Stream;

/** NUMERIC arithmetic. A value's scale is the one that PostgreSQL prints, and is never negative. */
public final class Decimals {
  /** The most digits that a type may declare, and the largest scale that division chooses. */
  public static final int DECLARED_DIGITS_MAX = 1000;

  /** PostgreSQL holds digits in groups of four, and its choices of scale depend on that. */
  public static final int GROUP_DIGITS = 4;

  public static final int WHOLE_DIGITS_MAX = 131_072;
  public static final int SCALE_MAX = 16_383;

  /** An inexact result has at least about this many significant digits. */
  public static final int SIGNIFICANT_DIGITS = 16;

  private static final long[] POWERS_OF_TEN =
      Stream.iterate(1L, power -> power * 10)
          .limit(Type.LONG_DIGITS_MAX + 1)
          .mapToLong(Long::longValue)
          .toArray();

  private Decimals() {}

  public static long powerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** The value of a NUMERIC or integer cell. */
  public static BigDecimal value(Type type, Object cell) {
    return cell instanceof BigDecimal value
        ? value
        : BigDecimal.valueOf((Long) cell, Math.max(0, type.scale()));
  }

  /**
   * The cell that holds a value in a NUMERIC type: rounded to its scale, and within its precision.
   */
  public static Object cell(Type type, BigDecimal value) {
    BigDecimal rounded =
        type.scale() == Type.ANY ? value : value.setScale(type.scale(), RoundingMode.HALF_UP);
    if (type.precision() != Type.ANY && rounded.precision() > type.precision()) {
      int whole = type.precision() - type.scale();
      throw new SqlException(SqlState.NUMBER_OUT_OF_RANGE, "numeric field overflow")
          .withDetail(
              "A field with precision "
                  + type.precision()
                  + ", scale "
                  + type.scale()
                  + " must round to an absolute value less than "
                  + (whole == 0 ? "1" : "10^" + whole)
                  + ".");
    }
    return type.heldAsLong()
        ? (Object) rounded.scaleByPowerOfTen(type.scale()).longValue()
        : rounded;
  }

  /** A value brought within the limits of NUMERIC. */
  public static BigDecimal bounded(BigDecimal value) {
    if (value.signum() != 0 && (long) value.precision() - value.scale() > WHOLE_DIGITS_MAX) {
      throw Errors.outOfRange(Type.NUMERIC);
    }
    return value.setScale(Math.clamp(value.scale(), 0, SCALE_MAX), RoundingMode.HALF_UP);
  }

  public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw Errors.divisionByZero();
    }
    int dividendWeight = weight(dividend);
    int divisorWeight = weight(divisor);
    int weight = dividendWeight - divisorWeight;
    if (firstGroup(dividend, dividendWeight) <= firstGroup(divisor, divisorWeight)) {
      weight--;
    }
    int scale = inexactScale(weight * GROUP_DIGITS, Math.max(dividend.scale(), divisor.scale()));
    return bounded(dividend.divide(divisor, scale, RoundingMode.HALF_UP));
  }

  /** The quotient, cut to a whole number. */
  public static BigDecimal divideWhole(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw Errors.divisionByZero();
    }
    return dividend.divide(divisor, 0, RoundingMode.DOWN);
  }

  public static BigDecimal remainder(BigDecimal dividend, BigDecimal divisor) {
    return dividend.subtract(divideWhole(dividend, divisor).multiply(divisor));
  }

  /** Rounds to some places after the point, or before it if they are negative. */
  public static BigDecimal round(BigDecimal value, long places, RoundingMode mode) {
    int scale = Math.clamp(places, -WHOLE_DIGITS_MAX - 1, SCALE_MAX);
    BigDecimal rounded = value.setScale(scale, mode);
    return scale < 0 ? rounded.setScale(0, RoundingMode.UNNECESSARY) : rounded;
  }

  /** The same value with no zeros at the end of its fraction. */
  public static BigDecimal trimScale(BigDecimal value) {
    if (value.scale() == 0) {
      return value;
    }
    BigDecimal stripped = value.stripTrailingZeros();
    return stripped.scale() < 0 ? stripped.setScale(0, RoundingMode.UNNECESSARY) : stripped;
  }

  /** The scale of an inexact result whose size is about ten to the given exponent. */
  static int inexactScale(int exponent, int argumentScale) {
    return Math.clamp(
        Math.max(SIGNIFICANT_DIGITS - exponent, argumentScale), 0, DECLARED_DIGITS_MAX);
  }

  /** The power of ten of the first digit, or 0 for zero. */
  static int exponent(BigDecimal value) {
    return value.signum() == 0 ? 0 : value.precision() - value.scale() - 1;
  }

  /** The power of 10,000 of the first group of digits. */
  static int weight(BigDecimal value) {
    return Math.floorDiv(exponent(value), GROUP_DIGITS);
  }

  private static int firstGroup(BigDecimal value, int weight) {
    return Math.abs(value.scaleByPowerOfTen(-weight * GROUP_DIGITS).intValue());
  }
}
