package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import java.math.BigDecimal;
import java.util.function.DoubleUnaryOperator;

/**
 * REAL and DOUBLE PRECISION. A REAL is held as the double of the same value. Functions use {@link
 * StrictMath}, so that every node computes the same bits.
 */
public final class Floats {
  private Floats() {}

  public static boolean isFloat(Type type) {
    return type.kind() == Type.Kind.REAL || type.kind() == Type.Kind.DOUBLE;
  }

  public static double value(long cell) {
    return Double.longBitsToDouble(cell);
  }

  public static long cell(Type type, double value) {
    double held =
        type.kind() == Type.Kind.REAL
            ? checked((float) value, Double.isInfinite(value), value == 0)
            : value;
    return Double.doubleToLongBits(held);
  }

  /** NaN is above every number, and the two zeros are equal. */
  public static int compare(double a, double b) {
    return a == b ? 0 : Double.compare(a, b);
  }

  public static double add(double a, double b) {
    return checked(a + b, Double.isInfinite(a) || Double.isInfinite(b), true);
  }

  public static double multiply(double a, double b) {
    return checked(a * b, Double.isInfinite(a) || Double.isInfinite(b), a == 0 || b == 0);
  }

  public static double divide(double a, double b) {
    if (b == 0 && !Double.isNaN(a)) {
      throw Errors.divisionByZero();
    }
    return checked(a / b, Double.isInfinite(a), a == 0 || Double.isInfinite(b));
  }

  public static double sqrt(double value) {
    Errors.checkSquareRoot(value);
    return Math.sqrt(value);
  }

  public static double exp(double value) {
    return checked(StrictMath.exp(value), Double.isInfinite(value), Double.isInfinite(value));
  }

  public static double ln(double value) {
    Errors.checkLogarithm(value);
    return StrictMath.log(value);
  }

  public static double log10(double value) {
    Errors.checkLogarithm(value);
    return StrictMath.log10(value);
  }

  public static double power(double base, double exponent) {
    // Java gives NaN for these, and C gives 1.
    if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
      return 1;
    }
    Errors.checkPower(base, exponent, Double.isNaN(exponent) || Math.floor(exponent) == exponent);
    boolean infinite = Double.isInfinite(base) || Double.isInfinite(exponent);
    return checked(StrictMath.pow(base, exponent), infinite, infinite || base == 0);
  }

  /** Applies a function that gives NaN for what is outside its domain. */
  public static double inDomain(DoubleUnaryOperator function, double value) {
    double result = function.applyAsDouble(value);
    if (Double.isNaN(result) && !Double.isNaN(value)) {
      throw new SqlException(SqlState.NUMBER_OUT_OF_RANGE, "input is out of range");
    }
    return result;
  }

  /** The nearest whole number, or the even one of two. Throws if no long holds it. */
  public static long toLong(double value) {
    double whole = Math.rint(value);
    if (!(whole >= -0x1p63 && whole < 0x1p63)) {
      throw new ArithmeticException("not a long");
    }
    return (long) whole;
  }

  static double checked(double result, boolean mayBeInfinite, boolean mayBeZero) {
    if (Double.isInfinite(result) && !mayBeInfinite) {
      throw Errors.outOfRange(Type.DOUBLE);
    }
    if (result == 0 && !mayBeZero) {
      throw new SqlException(SqlState.NUMBER_OUT_OF_RANGE, "value out of range: underflow");
    }
    return result;
  }

  /** Every digit of the binary value. */
  public static BigDecimal exact(double value) {
    if (!Double.isFinite(value)) {
      throw DecimalText.notFinite();
    }
    return new BigDecimal(value);
  }
}
