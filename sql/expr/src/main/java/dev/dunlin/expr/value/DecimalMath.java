package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.meter.Meter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.Function;

/**
 * Roots, logarithms and powers of NUMERIC. Each picks the scale that PostgreSQL 15 does, computes
 * with spare digits, and rounds once.
 */
public final class DecimalMath {
  private static final int LONG_DIGITS_MIN = 1_000;

  private static final int SPARE_DIGITS = 25;
  private static final int ROUGH_DIGITS = 8;
  private static final double LOG10_OF_E = 0.434294481903252;
  private static final double LN_OF_10 = 2.302585092994046;
  private static final int EXPONENT_MAX = 6000;
  private static final BigDecimal NEAR_ZERO = new BigDecimal("0.01");
  private static final BigDecimal TENTH = new BigDecimal("0.1");

  private DecimalMath() {}

  public static BigDecimal sqrt(BigDecimal value) {
    Errors.checkSquareRoot(value.signum());
    int exponent = Decimals.weight(value) * 2 + 1;
    int scale = Decimals.inexactScale(exponent, value.scale());
    // The whole root with one more place is exact, so rounding it is too.
    BigInteger root = value.scaleByPowerOfTen(2 * (scale + 1)).toBigInteger().sqrt();
    return new BigDecimal(root, scale + 1).setScale(scale, RoundingMode.HALF_UP);
  }

  public static BigDecimal exp(BigDecimal value) {
    double estimate = value.doubleValue();
    return exp(estimate, value.scale(), _ -> value);
  }

  public static BigDecimal ln(BigDecimal value) {
    Errors.checkLogarithm(value.signum());
    int exponent = exponentOfLn(value);
    int scale = Decimals.inexactScale(exponent, value.scale());
    return ln(value, context(exponent + scale)).setScale(scale, RoundingMode.HALF_UP);
  }

  public static BigDecimal log(BigDecimal base, BigDecimal value) {
    Errors.checkLogarithm(base.signum());
    Errors.checkLogarithm(value.signum());
    if (base.compareTo(BigDecimal.ONE) == 0) {
      throw Errors.divisionByZero();
    }
    int exponent = exponentOfLn(value) - exponentOfLn(base);
    if (exponent > Decimals.DECLARED_DIGITS_MAX) {
      throw new SqlException(SqlState.LIMIT_EXCEEDED, "the base of a logarithm is too close to 1");
    }
    int scale = Decimals.inexactScale(exponent, Math.max(base.scale(), value.scale()));
    MathContext context = context(exponent + scale);
    return ln(value, context).divide(ln(base, context), scale, RoundingMode.HALF_UP);
  }

  public static BigDecimal power(BigDecimal base, BigDecimal exponent) {
    boolean whole = Decimals.trimScale(exponent).scale() == 0;
    Errors.checkPower(base.signum(), exponent.signum(), whole);
    if (whole && exponent.toBigInteger().bitLength() < Integer.SIZE) {
      return wholePower(base, exponent.intValue());
    }
    if (base.signum() == 0) {
      return BigDecimal.valueOf(0, Decimals.SIGNIFICANT_DIGITS);
    }
    BigDecimal size = base.abs();
    // PostgreSQL estimates from eight digits, which decides the scale of a result such as 100^0.5.
    int roughScale = Math.max(0, ROUGH_DIGITS - exponentOfLn(size));
    BigDecimal roughLn = ln(size, context(0)).setScale(roughScale, RoundingMode.HALF_UP);
    BigDecimal result =
        exp(
            roughLn.multiply(exponent).setScale(roughScale, RoundingMode.HALF_UP).doubleValue(),
            Math.max(base.scale(), exponent.scale()),
            context -> ln(size, context).multiply(exponent, context));
    return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? result.negate() : result;
  }

  private static BigDecimal wholePower(BigDecimal base, int exponent) {
    int scale = Decimals.inexactScale(0, base.scale());
    double digits = base.signum() == 0 ? 0 : exponent * roughLn(base.abs()) * LOG10_OF_E;
    if (digits > Decimals.WHOLE_DIGITS_MAX) {
      throw Errors.outOfRange(Type.NUMERIC);
    }
    if (digits < -scale - 2) {
      return BigDecimal.valueOf(0, scale);
    }
    MathContext context = context((int) digits + scale);
    BigDecimal result = BigDecimal.ONE;
    BigDecimal square = base;
    for (long rest = Math.abs((long) exponent); rest > 0; rest >>= 1) {
      checkIfLong(context);
      result = (rest & 1) == 0 ? result : result.multiply(square, context);
      square = rest == 1 ? square : square.multiply(square, context);
    }
    return exponent < 0
        ? BigDecimal.ONE.divide(result, scale, RoundingMode.HALF_UP)
        : Decimals.bounded(result.setScale(scale, RoundingMode.HALF_UP));
  }

  /** Raises e to a power that is about {@code estimate}, and can be had to any precision. */
  private static BigDecimal exp(
      double estimate, int argumentScale, Function<MathContext, BigDecimal> power) {
    if (estimate >= EXPONENT_MAX) {
      throw Errors.outOfRange(Type.NUMERIC);
    }
    int exponent = (int) (Math.max(estimate, -EXPONENT_MAX) * LOG10_OF_E);
    int scale = Decimals.inexactScale(exponent, argumentScale);
    if (estimate <= -EXPONENT_MAX) {
      return BigDecimal.valueOf(0, scale);
    }
    MathContext context = context(exponent + scale);
    BigDecimal reduced = power.apply(context);
    int halvings = 0;
    for (; reduced.abs().compareTo(NEAR_ZERO) > 0; halvings++) {
      checkIfLong(context);
      reduced = reduced.divide(BigDecimal.TWO, context);
    }
    BigDecimal sum = BigDecimal.ONE;
    BigDecimal term = reduced;
    for (int n = 2; counts(term, sum, context); n++) {
      checkIfLong(context);
      sum = sum.add(term, context);
      term = term.multiply(reduced, context).divide(BigDecimal.valueOf(n), context);
    }
    for (int i = 0; i < halvings; i++) {
      checkIfLong(context);
      sum = sum.multiply(sum, context);
    }
    return sum.setScale(scale, RoundingMode.HALF_UP);
  }

  /** Takes roots until the value is near 1, where the series of 2 artanh converges quickly. */
  private static BigDecimal ln(BigDecimal value, MathContext context) {
    BigDecimal reduced = value;
    long factor = 2;
    for (; !isNearOne(reduced); factor *= 2) {
      checkIfLong(context);
      reduced = reduced.round(context).sqrt(context);
    }
    BigDecimal odd = reduced.subtract(BigDecimal.ONE).divide(reduced.add(BigDecimal.ONE), context);
    BigDecimal square = odd.multiply(odd, context);
    BigDecimal sum = odd;
    for (int n = 3; counts(odd, sum, context); n += 2) {
      checkIfLong(context);
      odd = odd.multiply(square, context);
      sum = sum.add(odd.divide(BigDecimal.valueOf(n), context), context);
    }
    return sum.multiply(BigDecimal.valueOf(factor));
  }

  private static boolean counts(BigDecimal term, BigDecimal sum, MathContext context) {
    return term.signum() != 0
        && Decimals.exponent(sum) - Decimals.exponent(term) <= context.getPrecision();
  }

  private static int exponentOfLn(BigDecimal value) {
    return isNearOne(value)
        ? Decimals.exponent(value.subtract(BigDecimal.ONE))
        : (int) StrictMath.log10(Math.abs(roughLn(value)));
  }

  private static double roughLn(BigDecimal value) {
    int exponent = Decimals.exponent(value);
    return StrictMath.log(value.scaleByPowerOfTen(-exponent).doubleValue()) + exponent * LN_OF_10;
  }

  private static boolean isNearOne(BigDecimal value) {
    return value.subtract(BigDecimal.ONE).abs().compareTo(TENTH) <= 0;
  }

  private static MathContext context(int digits) {
    return new MathContext(Math.max(digits, 0) + SPARE_DIGITS, RoundingMode.HALF_EVEN);
  }

  /** One step on so many digits takes long enough to be worth a look at the meter. */
  private static void checkIfLong(MathContext context) {
    if (context.getPrecision() > LONG_DIGITS_MIN) {
      Meter.current().checkWithinValue();
    }
  }
}
