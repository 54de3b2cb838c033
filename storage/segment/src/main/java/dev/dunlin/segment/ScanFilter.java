package dev.dunlin.segment;

import dev.dunlin.core.Batch;
import java.util.List;
import java.util.function.Function;

/**
 * The rows and columns that a {@link FilteredScan} wants of a store. Any thread may use it.
 *
 * @param columns those to give, in this order
 * @param tested those that the test reads. With none, all rows pass
 * @param test lists the rows that pass, in order, of a batch with just the tested columns. It must
 *     judge equal rows alike, so that a row and its retraction pass together
 */
public record ScanFilter(List<Integer> columns, List<Integer> tested, Function<Batch, int[]> test) {
  /** The rows of a batch with all of the store's columns that pass. */
  Batch passing(Batch rows) {
    if (tested.isEmpty()) {
      return rows;
    }
    int[] passed = test.apply(rows.withColumns(rows.columns(tested)));
    return passed.length == rows.size() ? rows : rows.gather(passed, 0, passed.length);
  }
}
