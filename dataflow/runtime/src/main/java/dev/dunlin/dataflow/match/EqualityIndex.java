package dev.dunlin.dataflow.match;

import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.ObjectIntHashMap;
import com.carrotsearch.hppc.cursors.LongIntCursor;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.TextDictionary;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** The equalities, inequalities and IN lists on one value. Each constant is a class. */
final class EqualityIndex implements ValueIndex {
  /** The class of the values that equal no constant. */
  private static final int OTHER = 1;

  /** Integer constants are looked up in an array if it has at most this many places for each. */
  private static final int PLACES_PER_CONSTANT = 64;

  private final Evaluator value;
  private final LongIntHashMap longs = new LongIntHashMap();
  private final ObjectIntHashMap<Object> objects = new ObjectIntHashMap<>();

  /** The classes of the numbers from the least constant on, and last that of all others. */
  private final int @Nullable [] byOffset;

  private final long least;

  /** The classes of a dictionary's texts so far, which any thread may replace. */
  private volatile @Nullable Coded coded;

  @SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares the array.
  private record Coded(TextDictionary dictionary, int[] classes) {}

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
    if (oneOf.negated()) {
      classes.flip(OTHER, classCount());
    }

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
      case LongColumn cells when byOffset != null ->
          findByOffset(cells.values(), byOffset, classes);
      case LongColumn cells -> findLongs(cells.values(), classes);
      case ObjectColumn cells -> findObjects(cells, classes);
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

  private void findObjects(ObjectColumn cells, int[] classes) {
    TextDictionary dictionary = cells.dictionary();
    if (dictionary == null) {
      for (int row = 0; row < classes.length; row++) {
        classes[row] = objects.getOrDefault(cells.cell(row), OTHER);
      }
      return;
    }
    int[] byCode = classesByCode(dictionary);
    char[] codes = cells.codes();
    for (int row = 0; row < classes.length; row++) {
      classes[row] = byCode[codes[row]];
    }
  }

  private int[] classesByCode(TextDictionary dictionary) {
    Coded last = coded;
    int[] known =
        last != null && last.dictionary().equals(dictionary) ? last.classes() : new int[] {MARKED};
    int size = dictionary.size();
    if (known.length >= size) {
      return known;
    }
    int[] classes = Arrays.copyOf(known, size);
    for (int code = known.length; code < size; code++) {
      classes[code] = objects.getOrDefault(dictionary.text(code), OTHER);
    }
    coded = new Coded(dictionary, classes);
    return classes;
  }
}
