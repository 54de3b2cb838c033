package dev.dunlin.core;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a batch smaller without changing what it adds up to. */
public final class Folding {
  private Folding() {}

  /** Each distinct row once, with the sum of its weights, and none whose weights cancel. */
  public static Batch consolidate(Batch batch) {
    return fold(batch, 0);
  }

  /**
   * Merges the rows that are the same in all but the last {@code sumCount} columns, adding their
   * weights and those columns. A sum is a long or a BigDecimal, is never marked, and is already
   * multiplied by its weight. A row is dropped if its weight and all its sums are zero. Rows whose
   * sums would overflow stay apart.
   */
  public static Batch fold(Batch batch, int sumCount) {
    List<Column> keys = batch.columns().subList(0, batch.width() - sumCount);
    return fold(batch, sumCount, Grouping.firstRows(keys, batch.size()));
  }

  /** The same for a caller that knows the {@link Grouping#firstRows}, an array that it gives up. */
  public static Batch fold(Batch batch, int sumCount, int[] first) {
    if (isFolded(batch, first)) {
      return batch;
    }
    int size = batch.size();
    int keyCount = batch.width() - sumCount;
    List<Column> keys = batch.columns().subList(0, keyCount);
    List<Column> sums = new ArrayList<>(batch.columns().subList(keyCount, batch.width()));
    sums.add(new LongColumn(batch.weights()));
    for (Column sum : sums) {
      if (!cannotOverflow(sum)) {
        separateOverflows(first, sums);
        break;
      }
    }

    // Each row's entry in `first` becomes the number of its group.
    int[] leaders = new int[size];
    int groupCount = 0;
    for (int row = 0; row < size; row++) {
      int leader = first[row];
      leaders[groupCount] = row;
      first[row] = groupCount;
      first[row] = first[leader];
      groupCount += leader == row ? 1 : 0;
    }
    if (groupCount < size) {
      int count = groupCount;
      sums.replaceAll(sum -> addUp(sum, first, count));
    }
    int[] kept = notZero(sums);
    if (kept.length == size) {
      return batch;
    }
    if (kept.length < groupCount) {
      sums.replaceAll(sum -> sum.gather(kept, 0, kept.length));
      for (int i = 0; i < kept.length; i++) {
        leaders[i] = leaders[kept[i]];
      }
    }
    List<Column> columns = new ArrayList<>(batch.width());
    keys.forEach(key -> columns.add(key.gather(leaders, 0, kept.length)));
    columns.addAll(sums.subList(0, sumCount));
    return new Batch(columns, ((LongColumn) sums.getLast()).values());
  }

  private static boolean isFolded(Batch batch, int[] first) {
    long[] weights = batch.weights();
    for (int row = 0; row < weights.length; row++) {
      if (first[row] != row || weights[row] == 0) {
        return false;
      }
    }
    return true;
  }

  /** Whether any of a column's cells can be added up as longs. */
  public static boolean cannotOverflow(Column sum) {
    long bits = 0;
    if (sum instanceof LongColumn longs) {
      for (long value : longs.values()) {
        bits |= value ^ (value >> 63);
      }
    }
    return bits < Long.MAX_VALUE / (sum.size() + 1L);
  }

  /** Makes a row its own first if adding it to the earlier ones with its key would overflow. */
  private static void separateOverflows(int[] first, List<Column> sums) {
    List<long[]> totals = new ArrayList<>();
    for (Column sum : sums) {
      if (sum instanceof LongColumn longs) {
        totals.add(longs.values().clone());
      }
    }
    for (int row = 0; row < first.length; row++) {
      if (first[row] != row && !tryAdd(totals, row, first[row])) {
        first[row] = row;
      }
    }
  }

  private static boolean tryAdd(List<long[]> totals, int from, int into) {
    for (long[] total : totals) {
      long sum = total[into] + total[from];
      if (((total[into] ^ sum) & (total[from] ^ sum)) < 0) {
        return false;
      }
    }
    totals.forEach(total -> total[into] += total[from]);
    return true;
  }

  private static Column addUp(Column sum, int[] groups, int groupCount) {
    if (sum instanceof LongColumn longs) {
      long[] values = longs.values();
      long[] totals = new long[groupCount];
      for (int row = 0; row < values.length; row++) {
        totals[groups[row]] += values[row];
      }
      return new LongColumn(totals);
    }
    @Nullable Object[] totals = new Object[groupCount];
    for (int row = 0; row < groups.length; row++) {
      BigDecimal value = decimal(sum, row);
      totals[groups[row]] = totals[groups[row]] instanceof BigDecimal old ? old.add(value) : value;
    }
    return new ObjectColumn(totals, null);
  }

  /** The rows in which some sum is not zero. The last sum is the weight. */
  private static int[] notZero(List<Column> sums) {
    long[] weights = ((LongColumn) sums.getLast()).values();
    int[] rows = new int[weights.length];
    int count = 0;
    for (int row = 0; row < weights.length; row++) {
      if (weights[row] != 0 || !isZero(sums, row)) {
        rows[count++] = row;
      }
    }
    return count == rows.length ? rows : Arrays.copyOf(rows, count);
  }

  private static boolean isZero(List<Column> sums, int row) {
    for (Column sum : sums) {
      if (sum instanceof LongColumn longs
          ? longs.values()[row] != 0
          : decimal(sum, row).signum() != 0) {
        return false;
      }
    }
    return true;
  }

  private static BigDecimal decimal(Column column, int row) {
    return (BigDecimal) requireNonNull(column.cell(row));
  }
}
