package dev.dunlin.expr.function;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.value.Decimals;
import dev.dunlin.expr.value.Types;
import java.math.BigDecimal;
import java.util.List;

/**
 * Infers the precision and scale of NUMERIC results. PostgreSQL has no need to, but here they
 * decide whether a value is held as a long. They always hold every possible result, so they never
 * change an answer.
 */
public final class NumericTypes {
  private NumericTypes() {}

  /**
   * An exact or untyped expression as a NUMERIC of the least precision that is known to hold it.
   */
  public static Expr operand(Expr value) {
    Expr typed = Types.isUnknown(value.type()) ? Casts.implicit(value, Type.NUMERIC) : value;
    if (typed instanceof Expr.Literal(Type type, Object cell) && cell != null) {
      BigDecimal number = Decimals.value(type, cell);
      Type tight = of(Math.max(0, number.precision() - number.scale()), number.scale());
      return new Expr.Literal(tight, Decimals.cell(tight, number));
    }
    return Casts.implicit(typed, Types.asNumeric(typed.type()));
  }

  /** The type that holds the values of two, each at the larger scale. */
  public static Type covering(Type a, Type b) {
    return covering(a, b, 0);
  }

  static Type sum(List<Expr> arguments) {
    return covering(arguments.get(0).type(), arguments.get(1).type(), 1);
  }

  static Type remainder(List<Expr> arguments) {
    return covering(arguments.get(0).type(), arguments.get(1).type(), 0);
  }

  static Type product(List<Expr> arguments) {
    Type a = arguments.get(0).type();
    Type b = arguments.get(1).type();
    if (a.scale() == Type.ANY || b.scale() == Type.ANY) {
      return Type.NUMERIC;
    }
    return of(wholeDigits(a) + wholeDigits(b), a.scale() + b.scale());
  }

  /** The type of the first argument rounded to the places in the second, or to none. */
  static Type rounded(List<Expr> arguments) {
    long places = 0;
    if (arguments.size() > 1) {
      if (!(arguments.get(1) instanceof Expr.Literal(Type _, Long constant))) {
        return Type.NUMERIC;
      }
      places = constant;
    }
    return of(
        wholeDigits(arguments.getFirst().type()) + 1, Math.clamp(places, 0, Decimals.SCALE_MAX));
  }

  private static Type covering(Type a, Type b, int carry) {
    if (a.scale() == Type.ANY || b.scale() == Type.ANY) {
      return Type.NUMERIC;
    }
    return of(Math.max(wholeDigits(a), wholeDigits(b)) + carry, Math.max(a.scale(), b.scale()));
  }

  private static int wholeDigits(Type type) {
    return type.precision() == Type.ANY
        ? Decimals.WHOLE_DIGITS_MAX
        : Math.max(0, type.precision() - type.scale());
  }

  private static Type of(int wholeDigits, int scale) {
    if (scale > Decimals.DECLARED_DIGITS_MAX) {
      return Type.NUMERIC;
    }
    int precision = Math.max(1, wholeDigits + scale);
    return Type.numeric(precision > Decimals.DECLARED_DIGITS_MAX ? Type.ANY : precision, scale);
  }
}
