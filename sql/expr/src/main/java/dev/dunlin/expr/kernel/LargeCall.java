package dev.dunlin.expr.kernel;

import dev.dunlin.core.Column;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.expr.Expr;

/**
 * A call of so many others that they can be slow together though each is quick. It answers for all.
 */
record LargeCall(Expr.Call call, Kernel kernel) implements Kernel {
  private static final int CALLS_MIN = 128;

  /** The call's kernel, under a meter if the call is large. */
  static Kernel meterIfLarge(Expr.Call call, Kernel kernel) {
    return countCalls(call, CALLS_MIN) >= CALLS_MIN ? new LargeCall(call, kernel) : kernel;
  }

  @Override
  public Column evaluate(Rows rows) {
    Meter meter = Meter.current();
    if (!meter.admits(call)) {
      return Boxed.stopped(new Result(call.type().heldAsLong(), rows.count()), 0, rows);
    }
    long startNanos = meter.nanos();
    Column column = kernel.evaluate(rows);
    meter.computedLarge(call, rows.count(), meter.nanos() - startNanos);
    return column;
  }

  @Override
  public Rows narrow(Rows rows) {
    Meter meter = Meter.current();
    if (!meter.admits(call)) {
      return rows.only(new int[0], 0);
    }
    long startNanos = meter.nanos();
    Rows kept = kernel.narrow(rows);
    meter.computedLarge(call, rows.count(), meter.nanos() - startNanos);
    return kept;
  }

  /** Counts the calls in an expression, but stops once it has found {@code enough}. */
  private static int countCalls(Expr expression, int enough) {
    if (!(expression instanceof Expr.Call outer)) {
      return 0;
    }
    int count = 1;
    for (int place = 0; place < outer.arguments().size() && count < enough; place++) {
      count += countCalls(outer.arguments().get(place), enough - count);
    }
    return count;
  }
}
