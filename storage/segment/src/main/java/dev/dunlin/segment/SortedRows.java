package dev.dunlin.segment;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.core.LongColumn;
import java.util.ArrayList;
import java.util.List;

/** Folded rows in the order of their {@link Positions}, with each one's position and key hash. */
@SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares the arrays.
record SortedRows(Batch rows, long[] positions, long[] keyHashes) {
  static SortedRows of(Batch rows, Layout layout) {
    return between(rows, layout, 0, Positions.END);
  }

  /** Of the rows whose positions are at least {@code from}, and less than {@code to}. */
  static SortedRows between(Batch rows, Layout layout, long from, long to) {
    long[] keyHashes = layout.keyHashes(rows);
    long[] positions = layout.positions(rows, keyHashes);
    int[] order = Positions.order(positions);
    int start = 0;
    int end = order.length;
    while (start < end && positions[order[start]] < from) {
      start++;
    }
    while (start < end && positions[order[end - 1]] >= to) {
      end--;
    }
    List<Column> columns = new ArrayList<>(rows.width() + 2);
    columns.add(new LongColumn(positions));
    columns.add(new LongColumn(keyHashes));
    columns.addAll(rows.columns());
    Batch sorted = rows.withColumns(columns).gather(order, start, end);
    Batch folded = Folding.fold(sorted, layout.sumCount(), firstRows(sorted, layout.sumCount()));
    return new SortedRows(
        folded.withColumns(folded.columns().subList(2, folded.width())),
        ((LongColumn) folded.column(0)).values(),
        ((LongColumn) folded.column(1)).values());
  }

  int size() {
    return rows.size();
  }

  /** Rows that fold together have one position, so each is compared only with its neighbours. */
  private static int[] firstRows(Batch sorted, int sumCount) {
    long[] positions = ((LongColumn) sorted.column(0)).values();
    Batch identities = sorted.withColumns(sorted.columns().subList(2, sorted.width() - sumCount));
    int[] first = new int[positions.length];
    int start = 0;
    for (int row = 0; row < first.length; row++) {
      start = positions[row] == positions[start] ? start : row;
      int same = start;
      while (same < row && !(first[same] == same && identities.sameRow(row, identities, same))) {
        same++;
      }
      first[row] = same;
    }
    return first;
  }
}
