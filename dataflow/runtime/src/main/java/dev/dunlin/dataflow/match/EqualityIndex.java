package dev.dunlin.dataflow.match;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongObjectHashMap;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** All the equalities and IN lists on one value, answered with one look-up for each row. */
final class EqualityIndex {
  private final Evaluator value;
  private final LongObjectHashMap<IntArrayList> byLong = new LongObjectHashMap<>();
  private final Map<Object, IntArrayList> byObject = new HashMap<>();

  EqualityIndex(Expr value) {
    this.value = Evaluator.compile(value);
  }

  void add(int condition, Set<Object> cells) {
    for (Object cell : cells) {
      IntArrayList conditions =
          cell instanceof Long number ? byLong.get(number) : byObject.get(cell);
      if (conditions == null) {
        conditions = new IntArrayList(1);
        if (cell instanceof Long number) {
          byLong.put(number, conditions);
        } else {
          byObject.put(cell, conditions);
        }
      }
      conditions.add(condition);
    }
  }

  /** Stores the rows of each condition that any row meets, and lists those conditions. */
  void probe(Batch batch, long[] @Nullable [] rowsByCondition, IntArrayList met) {
    Column column = value.evaluate(batch);
    byte[] marks = column.marks();
    int size = batch.size();
    for (int row = 0; row < size; row++) {
      IntArrayList conditions =
          column instanceof LongColumn longs
              ? byLong.get(longs.values()[row])
              : byObject.get(column.cell(row));
      if (conditions == null || (marks != null && marks[row] != Marks.VALUE)) {
        continue;
      }
      for (int i = 0; i < conditions.elementsCount; i++) {
        int condition = conditions.buffer[i];
        long[] rows = rowsByCondition[condition];
        if (rows == null) {
          rows = new long[RowSets.words(size)];
          rowsByCondition[condition] = rows;
          met.add(condition);
        }
        rows[row >>> 6] |= 1L << row;
      }
    }
  }
}
