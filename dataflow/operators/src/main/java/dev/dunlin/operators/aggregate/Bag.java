package dev.dunlin.operators.aggregate;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Values that each group must remember one by one, because no sum of them would do. They travel as
 * (key, value, weight). Only {@link AggregateLayout}'s constructor changes a bag.
 */
final class Bag {
  /** What a bag holds of its operand. */
  enum Content {
    VALUES,
    /** The scale of each NUMERIC, of which a sum takes the largest. */
    SCALES,
    /** The mark of each error, of which a call takes the largest. */
    ERRORS
  }

  final int index;
  final int operand;
  final Content content;
  final Type type;

  /** Where a group keeps its sorted values, if anything needs them sorted. */
  final int rootNumber;

  /** Totals over the bag's distinct values. */
  final List<Total> distinctTotals = new ArrayList<>();

  boolean sorted;

  /** Whether sorted values are found by their place. */
  boolean counted;

  Bag(int index, int operand, Content content, Type type, int rootNumber) {
    this.index = index;
    this.operand = operand;
    this.content = content;
    this.type = type;
    this.rootNumber = rootNumber;
  }

  boolean isOnlyCounted() {
    return !sorted && distinctTotals.size() == 1 && distinctTotals.getFirst().term() == Term.COUNT;
  }

  /** What these rows add to the bag, as (key, value, weight). Null if nothing. */
  @Nullable Batch changes(List<Column> key, Operand.Selection selection, long[] rowWeights) {
    return switch (content) {
      case VALUES -> rows(key, selection.values, selection.weights, selection.weights);
      case SCALES -> rows(key, scales(selection.values), selection.weights, selection.weights);
      case ERRORS ->
          selection.errors == null
              ? null
              : rows(key, new LongColumn(selection.errors), rowWeights, selection.errors);
    };
  }

  /** The rows where {@code wanted} is not 0. */
  private static @Nullable Batch rows(
      List<Column> key, Column values, long[] weights, long[] wanted) {
    int[] kept = new int[wanted.length];
    int count = 0;
    for (int row = 0; row < wanted.length; row++) {
      kept[count] = row;
      count += wanted[row] != 0 ? 1 : 0;
    }
    if (count == 0) {
      return null;
    }
    List<Column> columns = new ArrayList<>(key.size() + 1);
    columns.addAll(key);
    columns.add(values);
    Batch all = new Batch(columns, weights);
    return count == wanted.length ? all : all.gather(kept, 0, count);
  }

  private static Column scales(Column values) {
    long[] scales = new long[values.size()];
    for (int row = 0; row < scales.length; row++) {
      scales[row] = values.cell(row) instanceof BigDecimal number ? number.scale() : 0;
    }
    return new LongColumn(scales);
  }
}
