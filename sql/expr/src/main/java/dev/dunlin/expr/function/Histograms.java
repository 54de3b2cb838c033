package dev.dunlin.expr.function;

import static dev.dunlin.core.Type.DOUBLE;
import static dev.dunlin.core.Type.INTEGER;
import static dev.dunlin.core.Type.NUMERIC;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.kernel.Arguments;
import dev.dunlin.expr.value.Meaning;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** {@code width_bucket}: 0 before the first bound, and one more than the count from the second. */
final class Histograms {
  private Histograms() {}

  static void addTo(FunctionTable table) {
    table
        .define("width_bucket", NUMERIC, NUMERIC, NUMERIC, INTEGER)
        .returns(INTEGER, Histograms::ofExact);
    table
        .define("width_bucket", DOUBLE, DOUBLE, DOUBLE, INTEGER)
        .returns(INTEGER, Histograms::ofFloat);
  }

  private static long ofExact(Arguments row) {
    return ofExact(row.decimal(0), row.decimal(1), row.decimal(2), row.whole(3));
  }

  private static long ofExact(BigDecimal value, BigDecimal first, BigDecimal second, long buckets) {
    BigDecimal width = second.subtract(first);
    BigDecimal count = BigDecimal.valueOf(buckets);
    require(count.signum() > 0 && width.signum() != 0);
    BigDecimal before = value.subtract(first).multiply(count).divide(width, 0, RoundingMode.FLOOR);
    return before.signum() < 0 ? 0 : before.min(count).longValue() + 1;
  }

  private static long ofFloat(Arguments row) {
    double value = row.real(0);
    double first = row.real(1);
    double second = row.real(2);
    long count = row.whole(3);
    require(
        count > 0
            && first != second
            && !Double.isNaN(value)
            && Double.isFinite(first)
            && Double.isFinite(second));
    if (first < second ? value < first : value > first) {
      return 0;
    }
    if (first < second ? value >= second : value <= second) {
      return count + 1;
    }
    return Double.isInfinite(count * (second - first)) && !Meaning.FORMAT_5.applies()
        ? ofExact(new BigDecimal(value), new BigDecimal(first), new BigDecimal(second), count)
        : Math.min(count, (long) (count * (value - first) / (second - first)) + 1);
  }

  private static void require(boolean valid) {
    if (!valid) {
      throw new SqlException(SqlState.INVALID_BUCKETS, "invalid argument to width_bucket");
    }
  }
}
