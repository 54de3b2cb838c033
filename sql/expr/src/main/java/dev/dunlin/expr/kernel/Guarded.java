package dev.dunlin.expr.kernel;

import dev.dunlin.core.Column;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.expr.Expr;

/** A whole expression, which lets the {@link Meter} decide what an unexpected exception stops. */
record Guarded(Expr.Call call, Kernel kernel) implements Kernel {
  @Override
  public Column evaluate(Rows rows) {
    try {
      return kernel.evaluate(rows);
    } catch (RuntimeException failure) {
      Meter.current().failed(call, failure);
      return Boxed.stopped(new Result(call.type().heldAsLong(), rows.count()), 0, rows);
    }
  }

  @Override
  public Rows narrow(Rows rows) {
    try {
      return kernel.narrow(rows);
    } catch (RuntimeException failure) {
      Meter.current().failed(call, failure);
      return rows.only(new int[0], 0);
    }
  }
}
