package dev.dunlin.expr.kernel;

import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;

/** Computes one expression. A failure is an error mark, never an exception. */
public interface Kernel {
  /** One cell for each of the rows, in their order. */
  Column evaluate(Rows rows);

  /** Those of the rows for which this BOOLEAN is true. */
  default Rows narrow(Rows rows) {
    return rows.where(longs(rows));
  }

  /** As {@link #evaluate}, for a type that is held as longs. */
  default LongColumn longs(Rows rows) {
    return (LongColumn) evaluate(rows);
  }
}
