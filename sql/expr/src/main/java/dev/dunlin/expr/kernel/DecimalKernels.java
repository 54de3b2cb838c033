package dev.dunlin.expr.kernel;

import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.value.Decimals;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * NUMERIC arithmetic on unscaled longs. A result's precision is inferred to hold every outcome, so
 * one that is held as a long needs no check for overflow.
 */
public final class DecimalKernels {
  private DecimalKernels() {}

  /** A sum, or with a sign of -1 a difference. */
  public static Kernel add(Expr.Call call, int sign) {
    Expr left = call.arguments().get(0);
    Expr right = call.arguments().get(1);
    long leftFactor = factor(left.type(), call.type());
    long rightFactor = sign * factor(right.type(), call.type());
    Kernel first = Kernels.compile(left);
    Kernel second = Kernels.compile(right);
    return rows -> {
      LongColumn a = first.longs(rows);
      LongColumn b = second.longs(rows);
      Result result = new Result(true, rows.count()).inherit(a).inherit(b);
      for (int row = 0; row < result.longs.length; row++) {
        result.longs[row] = a.values()[row] * leftFactor + b.values()[row] * rightFactor;
      }
      return result.build();
    };
  }

  public static Kernel multiply(Expr.Call call) {
    return new IntegerArithmetic(
        IntegerArithmetic.Operation.MULTIPLY, call.arguments().get(0), call.arguments().get(1));
  }

  public static Kernel negate(Expr.Call call) {
    return times(Kernels.compile(call.arguments().getFirst()), -1);
  }

  public static Kernel abs(Expr.Call call) {
    Kernel operand = Kernels.compile(call.arguments().getFirst());
    return rows -> {
      LongColumn column = operand.longs(rows);
      long[] values = column.values();
      long[] magnitudes = new long[values.length];
      for (int row = 0; row < values.length; row++) {
        magnitudes[row] = Math.abs(values[row]);
      }
      return new LongColumn(magnitudes, column.marks());
    };
  }

  /** Casts an integer or a long NUMERIC to a type that holds all its values. */
  static Kernel widen(Expr value, Type to) {
    Kernel operand = Kernels.compile(value);
    if (to.heldAsLong()) {
      return times(operand, factor(value.type(), to));
    }
    int scale = Math.max(0, value.type().scale());
    int resultScale = Math.max(scale, to.scale());
    return rows -> {
      LongColumn column = operand.longs(rows);
      Result result = new Result(false, rows.count()).inherit(column);
      for (int row = 0; row < result.objects.length; row++) {
        result.objects[row] =
            BigDecimal.valueOf(column.values()[row], scale)
                .setScale(resultScale, RoundingMode.UNNECESSARY);
      }
      return result.build();
    };
  }

  private static Kernel times(Kernel operand, long factor) {
    return rows -> {
      LongColumn column = operand.longs(rows);
      long[] values = column.values();
      long[] products = new long[values.length];
      for (int row = 0; row < products.length; row++) {
        products[row] = values[row] * factor;
      }
      return new LongColumn(products, column.marks());
    };
  }

  private static long factor(Type from, Type to) {
    return Decimals.powerOfTen(to.scale() - Math.max(0, from.scale()));
  }
}
