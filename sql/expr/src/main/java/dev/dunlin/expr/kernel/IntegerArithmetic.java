package dev.dunlin.expr.kernel;

import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.value.Errors;
import dev.dunlin.expr.value.Integers;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Checked arithmetic on the integer types. */
public final class IntegerArithmetic implements Kernel {
  private static final long SMALL_DIVISOR_MAX = 1 << 16;
  private static final byte DIVISION_BY_ZERO = Marks.error(SqlState.DIVISION_BY_ZERO);

  /** To find a mark makes an exception, which took a quarter of the planning of a long view. */
  private static final Map<Type, Byte> OVERFLOWS = new ConcurrentHashMap<>();

  /** What to do with two integers. */
  public enum Operation {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    REMAINDER
  }

  private final Operation operation;
  private final Kernel left;
  private final Kernel right;
  private final long largest;
  private final byte overflow;

  public IntegerArithmetic(Operation operation, Expr left, Expr right) {
    this.operation = operation;
    // A constant is fastest on the right.
    boolean swaps =
        left instanceof Expr.Literal
            && (operation == Operation.ADD || operation == Operation.MULTIPLY);
    this.left = Kernels.compile(swaps ? right : left);
    this.right = Kernels.compile(swaps ? left : right);
    largest = Integers.largest(left.type());
    overflow = OVERFLOWS.computeIfAbsent(left.type(), type -> Marks.error(Errors.outOfRange(type)));
  }

  @Override
  public Column evaluate(Rows rows) {
    LongColumn a = operand(left, rows);
    if (right instanceof Constant(boolean _, Long constant) && a.size() == rows.count()) {
      long[] values = withConstant(a.values(), constant);
      if (values != null) {
        return new LongColumn(zeroed(values, a.marks()), a.marks());
      }
    }
    LongColumn b = operand(right, rows);
    if (a.size() == b.size()
        && a.size() == rows.count()
        && a.marks() == null
        && b.marks() == null) {
      long[] values = withColumn(a.values(), b.values());
      if (values != null) {
        return new LongColumn(values);
      }
    }
    Result result = new Result(true, rows.count()).inherit(a).inherit(b);
    switch (operation) {
      case ADD -> add(a.values(), b.values(), result);
      case SUBTRACT -> subtract(a.values(), b.values(), result);
      case MULTIPLY -> multiply(a.values(), b.values(), result);
      case DIVIDE, REMAINDER -> divide(a.values(), b.values(), result);
    }
    for (int row = 0; largest != Long.MAX_VALUE && row < rows.count(); row++) {
      if (result.longs[row] > largest || result.longs[row] < ~largest) {
        result.fail(row, overflow);
      }
    }
    return result.build();
  }

  private void add(long[] a, long[] b, Result result) {
    for (int row = 0; row < result.longs.length; row++) {
      long x = cell(a, row);
      long y = cell(b, row);
      long sum = x + y;
      result.longs[row] = sum;
      if (((x ^ sum) & (y ^ sum)) < 0) {
        result.fail(row, overflow);
      }
    }
  }

  private void subtract(long[] a, long[] b, Result result) {
    for (int row = 0; row < result.longs.length; row++) {
      long x = cell(a, row);
      long y = cell(b, row);
      long difference = x - y;
      result.longs[row] = difference;
      if (((x ^ y) & (x ^ difference)) < 0) {
        result.fail(row, overflow);
      }
    }
  }

  private void multiply(long[] a, long[] b, Result result) {
    for (int row = 0; row < result.longs.length; row++) {
      long x = cell(a, row);
      long y = cell(b, row);
      result.longs[row] = x * y;
      if (!productFits(x, y)) {
        result.fail(row, overflow);
      }
    }
  }

  private void divide(long[] a, long[] b, Result result) {
    for (int row = 0; row < result.longs.length; row++) {
      long x = cell(a, row);
      long y = cell(b, row);
      if (y == 0) {
        result.fail(row, DIVISION_BY_ZERO);
      } else if (operation == Operation.REMAINDER) {
        result.longs[row] = x % y;
      } else if (x == Long.MIN_VALUE && y == -1) {
        result.fail(row, overflow);
      } else {
        result.longs[row] = x / y;
      }
    }
  }

  /** The results in one tight loop, or null if some row may fail. */
  private long @Nullable [] withConstant(long[] a, long constant) {
    return switch (operation) {
      case ADD -> linear(a, 1, constant);
      case SUBTRACT -> linear(a, 1, -constant);
      case MULTIPLY -> linear(a, constant, 0);
      case REMAINDER -> constant > 0 ? remainders(a, constant) : null;
      case DIVIDE -> null;
    };
  }

  /** The same for a sum or a difference of two columns. */
  private long @Nullable [] withColumn(long[] a, long[] b) {
    if (operation != Operation.ADD && operation != Operation.SUBTRACT) {
      return null;
    }
    long sign = operation == Operation.ADD ? 0 : -1;
    long[] results = new long[a.length];
    long bits = 0;
    for (int row = 0; row < a.length; row++) {
      results[row] = a[row] + ((b[row] ^ sign) - sign);
      bits |= (a[row] ^ (a[row] >> (Long.SIZE - 1))) | (b[row] ^ (b[row] >> (Long.SIZE - 1)));
    }
    return bits < largest / 2 ? results : null;
  }

  private long @Nullable [] linear(long[] a, long factor, long offset) {
    long[] results = new long[a.length];
    long bits = 0;
    for (int row = 0; row < a.length; row++) {
      results[row] = a[row] * factor + offset;
      bits |= a[row] ^ (a[row] >> (Long.SIZE - 1));
    }
    // Half of the range leaves room for the rounding of doubles.
    double magnitudeMax = (bits + 1.0) * Math.abs((double) factor) + Math.abs((double) offset);
    return magnitudeMax < largest / 2.0 ? results : null;
  }

  /** A marked cell must hold 0. */
  private static long[] zeroed(long[] values, byte @Nullable [] marks) {
    for (int row = 0; marks != null && row < marks.length; row++) {
      values[row] = marks[row] == Marks.VALUE ? values[row] : 0;
    }
    return values;
  }

  /** For a positive divisor. */
  static long[] remainders(long[] a, long divisor) {
    if (divisor <= SMALL_DIVISOR_MAX) {
      return remaindersBySmall(a, divisor);
    }
    long reciprocal = reciprocalOf(divisor);
    long[] remainders = new long[a.length];
    for (int row = 0; row < a.length; row++) {
      remainders[row] = remainder(a[row], divisor, reciprocal);
    }
    return remainders;
  }

  /**
   * No vector has the high half of a product, but vectors of doubles can do this. Each magnitude is
   * folded to under 49 bits with the same remainder. Half a unit more puts its quotient at least
   * {@code 0.5 / divisor} from any integer, which is several times the error of rounding.
   */
  private static long[] remaindersBySmall(long[] a, long divisor) {
    long carry = (1L << Integer.SIZE) % divisor;
    double inverse = 1.0 / (double) divisor;
    long[] remainders = new long[a.length];
    for (int row = 0; row < a.length; row++) {
      long sign = a[row] >> (Long.SIZE - 1);
      long magnitude = (a[row] ^ sign) - sign;
      long folded = (magnitude >>> Integer.SIZE) * carry + (magnitude & 0xFFFFFFFFL);
      long quotient = (long) (((double) folded + 0.5) * inverse);
      long rest = folded - quotient * divisor;
      remainders[row] = (rest ^ sign) - sign;
    }
    return remainders;
  }

  /** For a positive divisor. */
  static long reciprocalOf(long divisor) {
    return Long.divideUnsigned(-1L, divisor);
  }

  /**
   * Multiplies the magnitude by the reciprocal, which gives the quotient or one less. It has no
   * branch, since no processor could predict which, nor the signs of hashed ids.
   */
  static long remainder(long x, long divisor, long reciprocal) {
    long sign = x >> (Long.SIZE - 1);
    long magnitude = (x ^ sign) - sign;
    long rest = magnitude - Math.unsignedMultiplyHigh(magnitude, reciprocal) * divisor;
    rest -= divisor & ((divisor - 1 - rest) >> (Long.SIZE - 1));
    return (rest ^ sign) - sign;
  }

  /** A constant is given as one cell, which stands for all rows. */
  private static LongColumn operand(Kernel kernel, Rows rows) {
    return kernel instanceof Constant(boolean _, Long value)
        ? new LongColumn(new long[] {value})
        : kernel.longs(rows);
  }

  private static long cell(long[] operand, int row) {
    return operand[Math.min(row, operand.length - 1)];
  }

  static boolean productFits(long a, long b) {
    return Math.multiplyHigh(a, b) == (a * b) >> (Long.SIZE - 1);
  }
}
