package dev.dunlin.expr.kernel;

import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.expr.EvaluationCost;
import dev.dunlin.expr.Expr;
import java.util.Arrays;
import java.util.List;

/** AND or OR. One part that decides the answer wins over NULLs and errors in the others. */
final class Junction implements Kernel {
  final boolean needsAll;
  final Kernel[] parts;

  Junction(boolean needsAll, Kernel... parts) {
    this.needsAll = needsAll;
    this.parts = parts;
  }

  /** The cheapest parts come first. Their order does not change the answer. */
  static Junction of(boolean needsAll, List<Expr> parts) {
    return new Junction(needsAll, Kernels.compileAll(EvaluationCost.cheapestFirst(parts)));
  }

  @Override
  public Column evaluate(Rows rows) {
    long deciding = needsAll ? 0 : 1;
    long[] values = new long[rows.count()];
    Arrays.fill(values, deciding);
    byte[] marks = null;
    // The indexes of the rows that no part has decided yet. Only those reach the next part.
    int[] open = Arrays.copyOf(Rows.counting(values.length), values.length);
    int openCount = open.length;
    for (int part = 0; part < parts.length && openCount > 0; part++) {
      LongColumn column = parts[part].longs(rows.pick(open, openCount));
      long[] truths = column.values();
      byte[] partMarks = column.marks();
      marks = marks == null && partMarks != null ? new byte[values.length] : marks;
      openCount = 0;
      for (int i = 0; i < truths.length; i++) {
        int row = open[i];
        open[openCount] = row;
        if (marks != null && partMarks != null && partMarks[i] != Marks.VALUE) {
          marks[row] = (byte) Math.max(marks[row], partMarks[i]);
          openCount++;
        } else {
          openCount += (int) (truths[i] ^ deciding);
        }
      }
    }
    byte[] openMarks = null;
    for (int i = 0; i < openCount; i++) {
      int row = open[i];
      if (marks == null || marks[row] == Marks.VALUE) {
        values[row] = 1 - deciding;
      } else {
        openMarks = openMarks == null ? new byte[values.length] : openMarks;
        openMarks[row] = marks[row];
        values[row] = 0;
      }
    }
    return new LongColumn(values, openMarks);
  }

  @Override
  public Rows narrow(Rows rows) {
    // The rows that no part has decided yet.
    Rows left = rows;
    for (int i = 0; i < parts.length && left.count() > 0; i++) {
      Rows passed = parts[i].narrow(left);
      left = needsAll ? passed : left.without(passed);
    }
    return needsAll ? left : rows.without(left);
  }
}
