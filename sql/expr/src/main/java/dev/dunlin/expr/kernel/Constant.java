package dev.dunlin.expr.kernel;

import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.ObjectColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The same cell for every row. */
record Constant(boolean heldAsLong, @Nullable Object cell) implements Kernel {
  @Override
  public Column evaluate(Rows rows) {
    byte[] marks = null;
    if (cell == null) {
      marks = new byte[rows.count()];
      Arrays.fill(marks, Marks.NULL);
    }
    if (heldAsLong) {
      long[] values = new long[rows.count()];
      Arrays.fill(values, cell == null ? 0 : (Long) cell);
      return new LongColumn(values, marks);
    }
    @Nullable Object[] values = new Object[rows.count()];
    Arrays.fill(values, cell);
    return new ObjectColumn(values, marks);
  }
}
