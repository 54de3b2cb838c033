package dev.dunlin.operators.aggregate;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnFiller;
import dev.dunlin.core.LongColumn;
import java.util.Arrays;
import java.util.List;

/**
 * Gathers one part of the partials of some selections, one selection after another. A row is known
 * by one of the selected rows that it stands for, and its key is copied only at the end. The arrays
 * serve many batches.
 */
final class FoldedRows {
  /** By sum and then by row. The weights come first. */
  private long[][] sums = {};

  /** Whether any selection has added to a sum. The arrays are zero wherever none has. */
  private boolean[] isUsed = {};

  /** For each row, a place in its selection, and the same row's place in the batch. */
  private int[] places = {};

  private int[] rows = {};

  /** For each selection, the number after that of its last row. */
  private final IntArrayList ends = new IntArrayList();

  private int sumCount;
  private int size;

  /** Starts again, with so many sums besides the weight, and room for so many rows. */
  void begin(int totalCount, int rowsMax) {
    sumCount = 1 + totalCount;
    if (rows.length < rowsMax || sums.length < sumCount) {
      int room = rows.length < rowsMax ? rowsMax + rowsMax / 2 : rows.length;
      sums = new long[Math.max(sums.length, sumCount)][0];
      isUsed = new boolean[sums.length];
      places = new int[room];
      rows = new int[room];
    }
    ends.elementsCount = 0;
    size = 0;
  }

  /** Where the next selection's rows start in each {@link #sum}. */
  int size() {
    return size;
  }

  /** The array to add to. Sum 0 is the weight. */
  long[] sum(int index) {
    isUsed[index] = true;
    if (sums[index].length < rows.length) {
      sums[index] = new long[rows.length];
    }
    return sums[index];
  }

  /**
   * Ends a selection that has added to so many rows, and drops those that came to nothing, as when
   * an aggregate does not see what a revision changes.
   */
  void endSelection(Selection selection, int[] firstPlaces, int count) {
    long[] weights = sum(0);
    int[] selected = selection.rows();
    int kept = size;
    for (int at = 0, from = size; at < count; at++, from++) {
      if (weights[from] != 0 || !isZero(from)) {
        places[kept] = firstPlaces[at];
        rows[kept] = selected[firstPlaces[at]];
        if (kept < from) {
          move(from, kept);
        }
        kept++;
      }
    }
    size = kept;
    ends.add(kept);
  }

  /** Each row's cell in one of the selections' columns. */
  Column cells(List<Selection> selections, int place) {
    ColumnFiller filler =
        new ColumnFiller(selections.getFirst().columns()[place].column instanceof LongColumn, size);
    for (int at = 0, start = 0; at < ends.size(); start = ends.get(at++)) {
      SharedColumn source = selections.get(at).columns()[place];
      filler.gather(source.column, source.isWhole ? rows : places, start, ends.get(at));
    }
    return filler.column();
  }

  /** The number of each row's operator. */
  Column operators(List<Selection> selections) {
    long[] numbers = new long[size];
    for (int at = 0, start = 0; at < ends.size(); start = ends.get(at++)) {
      Arrays.fill(numbers, start, ends.get(at), selections.get(at).operator());
    }
    return new LongColumn(numbers);
  }

  boolean isUsed(int index) {
    return isUsed[index];
  }

  /** Takes a sum out, as must be done with each that is used. Gives {@code like} if it is equal. */
  long[] take(int index, long[] like) {
    long[] sum = sum(index);
    long[] taken =
        Arrays.equals(sum, 0, size, like, 0, like.length) ? like : Arrays.copyOf(sum, size);
    Arrays.fill(sum, 0, size, 0);
    isUsed[index] = false;
    return taken;
  }

  private boolean isZero(int row) {
    for (int index = 1; index < sumCount; index++) {
      if (isUsed[index] && sums[index][row] != 0) {
        return false;
      }
    }
    return true;
  }

  private void move(int from, int to) {
    for (int index = 0; index < sumCount; index++) {
      if (isUsed[index]) {
        sums[index][to] = sums[index][from];
        sums[index][from] = 0;
      }
    }
  }
}
