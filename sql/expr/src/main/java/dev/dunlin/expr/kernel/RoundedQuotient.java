package dev.dunlin.expr.kernel;

import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.value.Conversions;
import dev.dunlin.expr.value.Decimals;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * {@code round(a / b, places)} with one division of longs, where a and b are integers or long
 * NUMERICs, perhaps times a constant.
 *
 * <p>PostgreSQL rounds twice: the quotient to at least 16 significant digits, and then to the
 * places. Write the wanted digits as the fraction n / d. The first rounding moves it by less than n
 * / d times 10^-15, and unless it is a tie it is at least 1 / 2d from one. So rounding once gives
 * the same while n is below 10^14. Other rows take the long way.
 */
public final class RoundedQuotient implements Kernel {
  private static final long NUMERATOR_MAX = 100_000_000_000_000L;
  private static final byte DIVISION_BY_ZERO = Marks.error(SqlState.DIVISION_BY_ZERO);

  /** An expression whose value is {@code source * factor / 10^scale}. */
  private record Scaled(Expr source, long factor, int scale) {
    BigDecimal value(long cell) {
      return BigDecimal.valueOf(cell, scale).multiply(BigDecimal.valueOf(factor));
    }
  }

  private final Scaled dividend;
  private final Scaled divisor;
  private final Kernel top;
  private final Kernel bottom;
  private final long topFactor;
  private final long bottomFactor;
  private final int places;

  private RoundedQuotient(
      Scaled dividend, Scaled divisor, long topFactor, long bottomFactor, int places) {
    this.dividend = dividend;
    this.divisor = divisor;
    top = Kernels.compile(dividend.source());
    bottom = Kernels.compile(divisor.source());
    this.topFactor = topFactor;
    this.bottomFactor = bottomFactor;
    this.places = places;
  }

  /** The kernel for a call of round, or null if the call has another shape. */
  public static @Nullable Kernel of(Expr.Call round) {
    if (!(round.arguments().get(0) instanceof Expr.Call quotient
        && quotient.function().equals("/")
        && round.arguments().get(1) instanceof Expr.Literal(Type _, Long places)
        && places >= 0
        && places <= Type.LONG_DIGITS_MAX)) {
      return null;
    }
    Scaled dividend = scaled(quotient.arguments().get(0));
    Scaled divisor = scaled(quotient.arguments().get(1));
    if (dividend == null || divisor == null || round.type().heldAsLong()) {
      return null;
    }
    int shift = places.intValue() + divisor.scale() - dividend.scale();
    BigInteger topFactor =
        BigInteger.valueOf(dividend.factor()).multiply(BigInteger.TEN.pow(Math.max(shift, 0)));
    BigInteger bottomFactor =
        BigInteger.valueOf(divisor.factor()).multiply(BigInteger.TEN.pow(Math.max(-shift, 0)));
    if (Math.max(topFactor.bitLength(), bottomFactor.bitLength()) >= Long.SIZE) {
      return null;
    }
    return new RoundedQuotient(
        dividend, divisor, topFactor.longValue(), bottomFactor.longValue(), places.intValue());
  }

  @Override
  public Column evaluate(Rows rows) {
    LongColumn a = top.longs(rows);
    LongColumn b = bottom.longs(rows);
    Result result = new Result(false, rows.count()).inherit(a).inherit(b);
    for (int row = 0; row < rows.count(); row++) {
      if (b.values()[row] == 0 || bottomFactor == 0) {
        result.fail(row, DIVISION_BY_ZERO);
      } else {
        result.objects[row] = divide(a.values()[row], b.values()[row]);
      }
    }
    return result.build();
  }

  private BigDecimal divide(long a, long b) {
    long numerator = a * topFactor;
    long denominator = b * bottomFactor;
    if (IntegerArithmetic.productFits(a, topFactor)
        && IntegerArithmetic.productFits(b, bottomFactor)
        && numerator < NUMERATOR_MAX
        && numerator > -NUMERATOR_MAX
        && denominator > 0) {
      long size = (Math.abs(numerator) + denominator / 2) / denominator;
      return BigDecimal.valueOf(numerator < 0 ? -size : size, places);
    }
    return Decimals.round(
        Decimals.divide(dividend.value(a), divisor.value(b)), places, RoundingMode.HALF_UP);
  }

  private static @Nullable Scaled scaled(Expr value) {
    if (value.type().heldAsLong()) {
      return new Scaled(value, 1, Math.max(0, value.type().scale()));
    }
    if (!(value instanceof Expr.Call call)) {
      return null;
    }
    Expr first = call.arguments().getFirst();
    Expr last = call.arguments().getLast();
    if (call.function().equals(Ops.CAST)) {
      boolean keepsScale =
          call.type().scale() == Type.ANY
              || call.type().scale() == Math.max(0, first.type().scale());
      return keepsScale && Conversions.widensNumber(first.type(), call.type())
          ? scaled(first)
          : null;
    }
    if (!call.function().equals("*")) {
      return null;
    }
    boolean constantFirst = first instanceof Expr.Literal;
    Scaled other = scaled(constantFirst ? last : first);
    if (other != null
        && (constantFirst ? first : last) instanceof Expr.Literal(Type type, Long factor)
        && IntegerArithmetic.productFits(factor, other.factor())) {
      return new Scaled(other.source(), factor * other.factor(), other.scale() + type.scale());
    }
    return null;
  }
}
