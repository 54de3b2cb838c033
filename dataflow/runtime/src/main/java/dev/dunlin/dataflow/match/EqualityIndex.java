package dev.dunlin.dataflow.match;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.ObjectIntHashMap;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** All the equalities and IN lists on one value, answered with one look-up for each row. */
final class EqualityIndex {
  private static final int ABSENT = -1;

  /** With up to this many constants, it is cheaper to join their sets of rows than to add rows. */
  private static final int FEW_CONSTANTS = 64;

  /**
   * How many objects a probe remembers by identity. Equal cells of a batch are often one object.
   */
  private static final int REMEMBERED = 128;

  private final Evaluator value;

  // Constants are numbered from 0.
  private final LongIntHashMap longs = new LongIntHashMap();
  private final ObjectIntHashMap<Object> objects = new ObjectIntHashMap<>();
  private final List<IntArrayList> conditionsByConstant = new ArrayList<>();

  EqualityIndex(Expr value) {
    this.value = Evaluator.compile(value);
  }

  void add(int condition, Set<Object> cells) {
    for (Object cell : cells) {
      int next = conditionsByConstant.size();
      if (cell instanceof Long number
          ? longs.putIfAbsent(number, next)
          : objects.putIfAbsent(cell, next)) {
        conditionsByConstant.add(new IntArrayList(1));
      }
      conditionsByConstant
          .get(cell instanceof Long number ? longs.get(number) : objects.get(cell))
          .add(condition);
    }
  }

  /** Stores the rows of each condition that any row meets, and lists those conditions. */
  void probe(Batch batch, long[] @Nullable [] rowsByCondition, IntArrayList met) {
    int[] constants = constantsIn(value.evaluate(batch));
    int words = RowSets.words(constants.length);
    if (conditionsByConstant.size() > FEW_CONSTANTS) {
      for (int row = 0; row < constants.length; row++) {
        if (constants[row] != ABSENT) {
          IntArrayList conditions = conditionsByConstant.get(constants[row]);
          for (int i = 0; i < conditions.elementsCount; i++) {
            rowsOf(conditions.buffer[i], words, rowsByCondition, met)[row >>> 6] |= 1L << row;
          }
        }
      }
      return;
    }
    long[] rowsByConstant = new long[conditionsByConstant.size() * words];
    long present = 0;
    for (int row = 0; row < constants.length; row++) {
      if (constants[row] != ABSENT) {
        rowsByConstant[constants[row] * words + (row >>> 6)] |= 1L << row;
        present |= 1L << constants[row];
      }
    }
    for (; present != 0; present &= present - 1) {
      int constant = Long.numberOfTrailingZeros(present);
      IntArrayList conditions = conditionsByConstant.get(constant);
      for (int i = 0; i < conditions.elementsCount; i++) {
        long[] rows = rowsOf(conditions.buffer[i], words, rowsByCondition, met);
        for (int word = 0; word < words; word++) {
          rows[word] |= rowsByConstant[constant * words + word];
        }
      }
    }
  }

  private static long[] rowsOf(
      int condition, int words, long[] @Nullable [] rowsByCondition, IntArrayList met) {
    long[] rows = rowsByCondition[condition];
    if (rows == null) {
      rows = new long[words];
      rowsByCondition[condition] = rows;
      met.add(condition);
    }
    return rows;
  }

  /** The number of the constant that each cell equals, or {@link #ABSENT}. */
  private int[] constantsIn(Column column) {
    int[] constants = new int[column.size()];
    switch (column) {
      case LongColumn cells -> {
        long[] values = cells.values();
        for (int row = 0; row < values.length; row++) {
          constants[row] =
              cells.mark(row) == Marks.VALUE ? longs.getOrDefault(values[row], ABSENT) : ABSENT;
        }
      }
      case ObjectColumn cells -> findObjects(cells.values(), constants);
    }
    return constants;
  }

  @SuppressWarnings("ReferenceEquality") // It only saves a look-up.
  private void findObjects(@Nullable Object[] cells, int[] constants) {
    Object[] seen = new Object[REMEMBERED];
    int[] found = new int[REMEMBERED];
    Arrays.fill(constants, ABSENT);
    for (int row = 0; row < cells.length; row++) {
      Object cell = cells[row];
      if (cell != null) {
        int slot = (cell.hashCode() * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(REMEMBERED - 1);
        if (seen[slot] != cell) {
          seen[slot] = cell;
          found[slot] = objects.getOrDefault(cell, ABSENT);
        }
        constants[row] = found[slot];
      }
    }
  }
}
