package dev.dunlin.operators.aggregate;

import dev.dunlin.core.Column;
import dev.dunlin.core.Grouping;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.TextDictionary;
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

  private int @Nullable [] codes;
  private int codeCount;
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

  /** For each cell a small number that only the cells with the same value and mark have. */
  int[] codes(KeyNumbering scratch) {
    if (codes == null) {
      codes = new int[column.size()];
      TextDictionary dictionary = column instanceof ObjectColumn texts ? texts.dictionary() : null;
      codeCount =
          dictionary == null
              ? scratch.numberAny(words(), codes)
              : scratch.number(words(), codes.length, dictionary.size(), codes);
    }
    return codes;
  }

  private long[] words() {
    if (column instanceof LongColumn longs && longs.marks() == null) {
      return longs.values();
    }
    long[] words = new long[column.size()];
    if (column instanceof ObjectColumn texts && texts.dictionary() != null) {
      char[] coded = texts.codes();
      for (int row = 0; row < words.length; row++) {
        words[row] = coded[row];
      }
      return words;
    }
    int[] firstRows = Grouping.firstRows(List.of(column), column.size());
    for (int row = 0; row < words.length; row++) {
      words[row] = firstRows[row];
    }
    return words;
  }

  /** All {@link #codes} are below this, once they have been asked for. */
  int codeCount() {
    return codeCount;
  }

  /** The cells of a column of longs. */
  long[] longs() {
    return ((LongColumn) column).values();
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
