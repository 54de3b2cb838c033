package dev.dunlin.operators.aggregate;

import dev.dunlin.core.Column;
import dev.dunlin.core.Grouping;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column that many {@link Selection selections} may read. What they need to know about its cells
 * is worked out once, when the first of them asks.
 */
public final class SharedColumn {
  private static final int UNKNOWN = -1;

  final Column column;

  /** Whether it has a cell for each row of the batch, or only for those of one selection. */
  final boolean isWhole;

  private long @Nullable [] codes;
  private int magnitudeBits = UNKNOWN;
  private int worstMark = UNKNOWN;
  private boolean hasValues;

  private SharedColumn(Column column, boolean isWhole) {
    this.column = column;
    this.isWhole = isWhole;
  }

  /** With a cell for each row of a batch. */
  public static SharedColumn whole(Column column) {
    return new SharedColumn(column, true);
  }

  /** With a cell for each row of one selection, in its order. */
  public static SharedColumn selected(Column column) {
    return new SharedColumn(column, false);
  }

  public Column column() {
    return column;
  }

  /** For each cell a number that only the cells with the same value and mark have. */
  long[] codes() {
    if (codes == null && column instanceof LongColumn longs && longs.marks() == null) {
      codes = longs.values();
    } else if (codes == null) {
      int[] firstRows = Grouping.firstRows(List.of(column), column.size());
      codes = new long[firstRows.length];
      for (int row = 0; row < firstRows.length; row++) {
        codes[row] = firstRows[row];
      }
    }
    return codes;
  }

  /** As {@link #codes}, for a reader that skips the marked cells. */
  long[] valueCodes() {
    return column instanceof LongColumn longs ? longs.values() : codes();
  }

  /** No long is larger in magnitude than two to this power. It is 0 only if all are zero. */
  int magnitudeBits() {
    if (magnitudeBits == UNKNOWN) {
      long bits = 0;
      for (long value : ((LongColumn) column).values()) {
        bits |= Math.abs(value);
      }
      magnitudeBits = Long.SIZE - Long.numberOfLeadingZeros(bits);
    }
    return magnitudeBits;
  }

  boolean hasErrors() {
    readMarks();
    return Marks.isError((byte) worstMark);
  }

  boolean hasValues() {
    readMarks();
    return hasValues;
  }

  private void readMarks() {
    if (worstMark == UNKNOWN) {
      byte[] marks = column.marks();
      worstMark = Marks.VALUE;
      hasValues = marks == null;
      for (int row = 0; marks != null && row < marks.length; row++) {
        worstMark = Math.max(worstMark, marks[row]);
        hasValues |= marks[row] == Marks.VALUE;
      }
    }
  }
}
