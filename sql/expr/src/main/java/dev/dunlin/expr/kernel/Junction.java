package dev.dunlin.expr.kernel;

import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import java.util.Arrays;

/** AND or OR. One part that decides the answer wins over NULLs and errors in the others. */
final class Junction implements Kernel {
  private final boolean needsAll;
  private final Kernel[] parts;

  Junction(boolean needsAll, Kernel... parts) {
    this.needsAll = needsAll;
    this.parts = parts;
  }

  @Override
  public Column evaluate(Rows rows) {
    long deciding = needsAll ? 0 : 1;
    long[] values = new long[rows.count()];
    Arrays.fill(values, 1 - deciding);
    byte[] marks = null;
    for (Kernel part : parts) {
      LongColumn column = part.longs(rows);
      long[] truths = column.values();
      byte[] partMarks = column.marks();
      if (partMarks == null) {
        for (int row = 0; row < values.length; row++) {
          values[row] = needsAll ? values[row] & truths[row] : values[row] | truths[row];
        }
      } else {
        marks = marks == null ? new byte[values.length] : marks;
        for (int row = 0; row < values.length; row++) {
          marks[row] = (byte) Math.max(marks[row], partMarks[row]);
          values[row] =
              partMarks[row] == Marks.VALUE && truths[row] == deciding ? deciding : values[row];
        }
      }
    }
    for (int row = 0; marks != null && row < values.length; row++) {
      if (values[row] == deciding) {
        marks[row] = Marks.VALUE;
      } else if (marks[row] != Marks.VALUE) {
        values[row] = 0;
      }
    }
    return new LongColumn(values, marks);
  }

  @Override
  public Rows narrow(Rows rows) {
    if (!needsAll) {
      return Kernel.super.narrow(rows);
    }
    Rows left = rows;
    for (int i = 0; i < parts.length && left.count() > 0; i++) {
      left = parts[i].narrow(left);
    }
    return left;
  }
}
