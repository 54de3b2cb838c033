package dev.dunlin.dataflow.match;

import com.carrotsearch.hppc.LongIntHashMap;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import org.jspecify.annotations.Nullable;
import com.carrotsearch.hppc.ObjectIntHashMap;
import com.carrotsearch.hppc.cursors.LongIntCursor;
import java.util.LongSummaryStatistics;

/** The equalities, inequalities and IN lists on one value. Each constant is a class. */
final class EqualityIndex implements ValueIndex {
  /** The class of the values that equal no constant. */
  private static final int OTHER = 1;

  /** Integer constants are looked up in an array if it has at most this many places for each. */
  private static final int PLACES_PER_CONSTANT = 64;

  /**
   * How many objects a batch remembers by identity. Equal cells of a batch are often one object.
   */
  private static final int REMEMBERED = 128;

  private final Evaluator value;
  private final LongIntHashMap longs = new LongIntHashMap();
  private final ObjectIntHashMap<Object> objects = new ObjectIntHashMap<>();

  /** The classes of the numbers from the least constant on, and last that of all others. */
  private final int @Nullable [] byOffset;

  private final long least;

  EqualityIndex(Expr value, Collection<Comparison> comparisons) {
    this.value = Evaluator.compile(value);
    for (Comparison comparison : comparisons) {
      for (Object cell : ((Comparison.OneOf) comparison).cells()) {
        if (cell instanceof Long number) {
          longs.putIfAbsent(number, classCount());
        } else {
          objects.putIfAbsent(cell, classCount());
        }
      }
    }
    LongSummaryStatistics constants = Arrays.stream(longs.keys().toArray()).summaryStatistics();
    least = constants.getMin();
    long span = constants.getMax() - least;
    if (Long.compareUnsigned(span, (long) PLACES_PER_CONSTANT * longs.size()) < 0) {
      byOffset = new int[Math.toIntExact(span + 2)];
      Arrays.fill(byOffset, OTHER);
      for (LongIntCursor constant : longs) {
        byOffset[(int) (constant.key - least)] = constant.value;
      }
    } else {
      byOffset = null;
    }
  }

  @Override
  public int classCount() {
    return OTHER + 1 + longs.size() + objects.size();
  }

  @Override
  public BitSet classesOf(Comparison comparison) {
    Comparison.OneOf oneOf = (Comparison.OneOf) comparison;
    BitSet classes = new BitSet();
    oneOf.cells().forEach(cell -> classes.set(classOf(cell)));
    
    return classes;
  }

  int classOf(Object constant) {
    return constant instanceof Long number ? longs.get(number) : objects.get(constant);
  }

  @Override
  public int[] classify(Batch batch) {
    Column column = value.evaluate(batch);
    int[] classes = new int[column.size()];
    switch (column) {
      case LongColumn cells when byOffset != null -> findByOffset(cells.values(), byOffset, classes);
      case LongColumn cells -> findLongs(cells.values(), classes);
      case ObjectColumn cells -> findObjects(cells.values(), classes);
    }
    return ValueIndex.withMarks(column, classes);
  }

  private void findByOffset(long[] cells, int[] table, int[] classes) {
    int last = table.length - 1;
    for (int row = 0; row < cells.length; row++) {
      long offset = cells[row] - least;
      classes[row] = table[Long.compareUnsigned(offset, last) < 0 ? (int) offset : last];
    }
  }

  private void findLongs(long[] cells, int[] classes) {
    for (int row = 0; row < cells.length; row++) {
      classes[row] = longs.getOrDefault(cells[row], OTHER);
    }
  }

  @SuppressWarnings("ReferenceEquality") // It only saves a look-up.
  private void findObjects(@Nullable Object[] cells, int[] classes) {
    Object[] seen = new Object[REMEMBERED];
    int[] found = new int[REMEMBERED];
    for (int row = 0; row < cells.length; row++) {
      Object cell = cells[row];
      if (cell != null) {
        int slot = (cell.hashCode() * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(REMEMBERED - 1);
        if (seen[slot] != cell) {
          seen[slot] = cell;
          found[slot] = objects.getOrDefault(cell, OTHER);
        }
        classes[row] = found[slot];
      }
    }
  }
}
