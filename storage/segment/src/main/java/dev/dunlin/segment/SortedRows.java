package dev.dunlin.segment;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Folded rows in the order of their {@link Positions}, with each one's position and key hash. Most
 * columns are copied only when some rows are asked for.
 *
 * @param identities the columns that tell rows apart, as they came
 * @param order the places among those of the folded rows
 * @param sums the folded rows' weights, and the columns that add up
 */
@SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares the arrays.
record SortedRows(
    List<Column> identities, int[] order, Batch sums, long[] positions, long[] keyHashes) {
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
    order = end - start == order.length ? order : Arrays.copyOfRange(order, start, end);
    int identityCount = rows.width() - layout.sumCount();
    Batch identities = rows.withColumns(rows.columns().subList(0, identityCount));
    Batch sums =
        rows.withColumns(rows.columns().subList(identityCount, rows.width()))
            .gather(order, 0, order.length);
    long[] places = new long[order.length];
    for (int row = 0; row < places.length; row++) {
      places[row] = order[row];
    }
    Batch numbered =
        sums.withColumns(Lists.concat(List.of(new LongColumn(places)), sums.columns()));
    Batch folded =
        Folding.fold(numbered, layout.sumCount(), firstRows(identities, order, positions));
    if (folded.size() < order.length) {
      long[] kept = ((LongColumn) folded.column(0)).values();
      order = new int[kept.length];
      for (int row = 0; row < kept.length; row++) {
        order[row] = (int) kept[row];
      }
    }
    return new SortedRows(
        identities.columns(),
        order,
        folded.withColumns(folded.columns().subList(1, folded.width())),
        new LongColumn(positions).gather(order, 0, order.length).values(),
        new LongColumn(keyHashes).gather(order, 0, order.length).values());
  }

  int size() {
    return order.length;
  }

  Batch slice(int from, int to) {
    Batch some = sums.slice(from, to);
    List<Column> columns = new ArrayList<>(identities.size() + some.width());
    for (Column column : identities) {
      columns.add(column.gather(order, from, to));
    }
    columns.addAll(some.columns());
    return some.withColumns(columns);
  }

  /** Rows that fold together have one position, so each is compared only with its neighbours. */
  private static int[] firstRows(Batch identities, int[] order, long[] positions) {
    int[] first = new int[order.length];
    int start = 0;
    for (int row = 0; row < first.length; row++) {
      start = positions[order[row]] == positions[order[start]] ? start : row;
      int same = start;
      while (same < row
          && !(first[same] == same && identities.sameRow(order[row], identities, order[same]))) {
        same++;
      }
      first[row] = same;
    }
    return first;
  }
}
