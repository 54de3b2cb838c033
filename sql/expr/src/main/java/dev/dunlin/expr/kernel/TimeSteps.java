package dev.dunlin.expr.kernel;

import dev.dunlin.core.Interval;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.value.Errors;
import dev.dunlin.expr.value.Intervals;
import dev.dunlin.expr.value.Timestamps;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** Moves times by a step of one fixed length. */
public record TimeSteps(long micros) {
  /** Null unless the interval is a constant with no months, and all its parts go one way. */
  public static @Nullable TimeSteps of(Expr interval, int sign) {
    if (!(interval instanceof Expr.Literal(Type _, Interval span))
        || span.months() != 0
        || Integer.signum(span.days()) * Long.signum(span.micros()) < 0) {
      return null;
    }
    BigInteger length = Intervals.length(span);
    return length.bitLength() < Long.SIZE - 1 ? new TimeSteps(sign * length.longValue()) : null;
  }

  /** Each time after its own number of steps. */
  public Kernel after(Expr time, Expr count) {
    Kernel starts = Kernels.compile(time);
    Kernel counts = Kernels.compile(count);
    byte outOfRange = Marks.error(Errors.outOfRange(Type.TIMESTAMP));
    return rows -> {
      LongColumn from = starts.longs(rows);
      LongColumn steps = counts.longs(rows);
      Result result = new Result(true, from.size()).inherit(from).inherit(steps);
      for (int row = 0; row < from.size(); row++) {
        long distance = steps.values()[row] * micros;
        long start = from.values()[row];
        long end = start + distance;
        result.longs[row] = end;
        if (Math.multiplyHigh(steps.values()[row], micros) != distance >> 63
            || ((start ^ end) & (distance ^ end)) < 0
            || !Timestamps.isInRange(end)) {
          result.fail(row, outOfRange);
        }
      }
      return result.build();
    };
  }
}
