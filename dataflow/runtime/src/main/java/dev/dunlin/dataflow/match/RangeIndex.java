package dev.dunlin.dataflow.match;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import java.util.Arrays;

/** All the bounds on one value, answered with one binary search for each row. */
final class RangeIndex {
  private final Evaluator value;
  private final long[] bounds;

  RangeIndex(Expr value, long[] bounds) {
    this.value = Evaluator.compile(value);
    this.bounds = Arrays.stream(bounds).sorted().distinct().toArray();
  }

  /** How many of the bounds a value that is equal to this one reaches. */
  int level(long number) {
    // Every search takes the same steps and has no branch, since no processor could predict one.
    int level = 0;
    for (int left = bounds.length; left > 1; left -= left / 2) {
      level += left / 2 * reaches(number, bounds[level + left / 2 - 1]);
    }
    return level + reaches(number, bounds[level]);
  }

  /** 1 if a number is at least a bound, or else 0. */
  private static int reaches(long number, long bound) {
    long difference = number - bound;
    long isBelow = difference ^ ((number ^ bound) & (difference ^ number));
    return (int) (~isBelow >>> (Long.SIZE - 1));
  }

  LongColumn values(Batch batch) {
    return (LongColumn) value.evaluate(batch);
  }

  /** As {@link #retain}, by comparing each row of the set with a bound. */
  static boolean compare(long[] set, LongColumn column, long bound, boolean below) {
    long[] values = column.values();
    long left = 0;
    for (int word = 0; word < set.length; word++) {
      long kept = 0;
      for (long bits = set[word]; bits != 0; bits &= bits - 1) {
        int row = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        kept |=
            ((values[row] < bound) == below && column.mark(row) == Marks.VALUE ? 1L : 0L) << row;
      }
      set[word] = kept;
      left |= kept;
    }
    return left != 0;
  }

  /** For each level, end to end, the set of rows that reach it. All that have a value reach 0. */
  long[] probe(LongColumn column) {
    long[] values = column.values();
    int words = RowSets.words(values.length);
    long[] reached = new long[(bounds.length + 1) * words];
    for (int row = 0; row < values.length; row++) {
      if (column.mark(row) == Marks.VALUE) {
        reached[level(values[row]) * words + (row >>> 6)] |= 1L << row;
      }
    }
    for (int at = reached.length - 1; at >= words; at--) {
      reached[at - words] |= reached[at];
    }
    return reached;
  }

  /** Keeps the rows that reach a level, or those below it, and says whether any are left. */
  static boolean retain(long[] set, long[] reached, int level, boolean below) {
    long left = 0;
    for (int word = 0; word < set.length; word++) {
      long atLeast = reached[level * set.length + word];
      set[word] &= below ? reached[word] & ~atLeast : atLeast;
      left |= set[word];
    }
    return left != 0;
  }
}
