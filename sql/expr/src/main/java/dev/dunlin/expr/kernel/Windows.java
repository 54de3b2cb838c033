package dev.dunlin.expr.kernel;

import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.value.Errors;
import dev.dunlin.expr.value.Timestamps;
import java.math.BigInteger;

/** Windows of one fixed length, one of which starts at the origin. */
public record Windows(long stride, long origin) {
  private static final byte OUT_OF_RANGE = Marks.error(Errors.outOfRange(Type.TIMESTAMP));

  /** Whether the earliest time there is starts a window, so that no start is out of range. */
  public boolean alwaysInRange() {
    return Timestamps.intoWindow(Timestamps.FIRST, stride, origin) == 0;
  }

  /** The longest windows of which both these and the others are made. */
  public Windows commonParts(Windows others) {
    long offset = Timestamps.intoWindow(others.origin, stride, origin);
    return new Windows(
        BigInteger.valueOf(stride)
            .gcd(BigInteger.valueOf(others.stride))
            .gcd(BigInteger.valueOf(offset))
            .longValueExact(),
        origin);
  }

  /** The number of each cell's window. That of the origin is 0, and numbers may wrap round. */
  public Kernel numbers(Expr time) {
    Kernel operand = Kernels.compile(time);
    long skipped = Math.floorDiv(origin, stride);
    long phase = Math.floorMod(origin, stride);
    return rows -> {
      LongColumn column = operand.longs(rows);
      long[] times = column.values();
      Result result = new Result(true, times.length).inherit(column);
      for (int row = 0; row < times.length; row++) {
        long whole = Math.floorDiv(times[row], stride);
        result.longs[row] = whole - skipped - (times[row] - whole * stride < phase ? 1 : 0);
      }
      return result.build();
    };
  }

  /** The start of the window of each time. */
  public Kernel starts(Expr time) {
    Kernel operand = Kernels.compile(time);
    long first = Timestamps.FIRST + Timestamps.intoWindow(origin, stride, Timestamps.FIRST);
    return rows -> {
      LongColumn column = operand.longs(rows);
      long[] times = column.values();
      Result result = new Result(true, times.length).inherit(column);
      long start = first;
      for (int row = 0; row < times.length; row++) {
        // Events arrive nearly in order, so most are in the last one's window and need no division.
        if (times[row] < start || Long.compareUnsigned(times[row] - start, stride) >= 0) {
          if (times[row] < first) {
            result.fail(row, OUT_OF_RANGE);
            continue;
          }
          start = times[row] - Long.remainderUnsigned(times[row] - first, stride);
        }
        result.longs[row] = start;
      }
      return result.build();
    };
  }
}
