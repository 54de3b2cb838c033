package dev.dunlin.operators.aggregate;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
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

  /** Totals over the bag's distinct values. */
  final List<Total> distinctTotals = new ArrayList<>();

  final List<Picker> pickers = new ArrayList<>();

  Bag(int index, int operand, Content content, Type type) {
    this.index = index;
    this.operand = operand;
    this.content = content;
    this.type = type;
  }

  /** The rows that have a weight, or null if none has. */
  static @Nullable Batch withWeight(Batch rows) {
    long[] weights = rows.weights();
    int count = 0;
    for (long weight : weights) {
      count += weight != 0 ? 1 : 0;
    }
    return count == 0
        ? null
        : count == weights.length ? rows : rows.where(row -> weights[row] != 0);
  }

  int part() {
    return 1 + index;
  }

  boolean hasOnlyExtremes() {
    for (Picker picker : pickers) {
      if (!(picker instanceof Extreme)) {
        return false;
      }
    }
    return distinctTotals.isEmpty();
  }

  /** Whether some picker must not see a value that comes and goes within one call. */
  boolean needsNetChanges() {
    return !pickers.isEmpty() && !hasOnlyExtremes();
  }

  boolean isOnlyCounted() {
    return pickers.isEmpty()
        && distinctTotals.size() == 1
        && distinctTotals.getFirst().term() == AdditiveTerm.COUNT;
  }

  /**
   * What each row adds to the bag, as (key, value, weight). Null if it is known that none adds any.
   */
  @Nullable Batch additions(List<Column> key, Operand.Cells selection, long[] rowWeights) {
    return switch (content) {
      case VALUES -> rows(key, selection.values, selection.weights);
      case SCALES -> rows(key, scales(selection.values), selection.weights);
      case ERRORS -> selection.errors == null ? null : errors(key, selection.errors, rowWeights);
    };
  }

  private static Batch errors(List<Column> key, long[] marks, long[] rowWeights) {
    long[] weights = new long[marks.length];
    Arrays.setAll(weights, row -> marks[row] == 0 ? 0 : rowWeights[row]);
    return rows(key, new LongColumn(marks), weights);
  }

  private static Batch rows(List<Column> key, Column values, long[] weights) {
    List<Column> columns = new ArrayList<>(key.size() + 1);
    columns.addAll(key);
    columns.add(values);
    return new Batch(columns, weights);
  }

  private static Column scales(Column values) {
    long[] scales = new long[values.size()];
    for (int row = 0; row < scales.length; row++) {
      scales[row] = values.cell(row) instanceof BigDecimal number ? number.scale() : 0;
    }
    return new LongColumn(scales);
  }
}
