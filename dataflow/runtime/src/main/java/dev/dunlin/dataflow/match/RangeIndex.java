package dev.dunlin.dataflow.match;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;

/** Some bounds on one value. Each stretch between two of them is a class. */
final class RangeIndex implements ValueIndex {
  /** The class of the values below all bounds. */
  private static final int LOWEST = 1;

  private final Evaluator value;
  private final long[] bounds;

  RangeIndex(Expr value, Collection<Comparison> comparisons) {
    this.value = Evaluator.compile(value);
    bounds =
        comparisons.stream()
            .mapToLong(each -> ((Comparison.Bound) each).bound())
            .sorted()
            .distinct()
            .toArray();
  }

  @Override
  public int classCount() {
    return LOWEST + 1 + bounds.length;
  }

  @Override
  public BitSet classesOf(Comparison comparison) {
    Comparison.Bound bound = (Comparison.Bound) comparison;
    int firstReaching = LOWEST + 1 + Arrays.binarySearch(bounds, bound.bound());
    BitSet classes = new BitSet(classCount());
    classes.set(
        bound.below() ? LOWEST : firstReaching, bound.below() ? firstReaching : classCount());
    return classes;
  }

  /** All rows take each step of their binary searches together, so no step waits for the last. */
  @Override
  public int[] classify(Batch batch) {
    LongColumn column = (LongColumn) value.evaluate(batch);
    long[] values = column.values();
    int[] classes = new int[values.length];
    for (int left = bounds.length; left > 1; left -= left / 2) {
      int half = left / 2;
      for (int row = 0; row < values.length; row++) {
        classes[row] += half & -reaches(values[row], bounds[classes[row] + half - 1]);
      }
    }
    for (int row = 0; row < values.length; row++) {
      classes[row] += LOWEST + reaches(values[row], bounds[classes[row]]);
    }
    return ValueIndex.withMarks(column, classes);
  }

  /** 1 if a number is at least a bound, or else 0. */
  private static int reaches(long number, long bound) {
    long difference = number - bound;
    long isBelow = difference ^ ((number ^ bound) & (difference ^ number));
    return (int) (~isBelow >>> (Long.SIZE - 1));
  }
}
