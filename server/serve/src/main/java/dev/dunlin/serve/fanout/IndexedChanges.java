package dev.dunlin.serve.fanout;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Marks;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One part of a version, whose rows can be found by their values. Its feed's lock guards it. */
final class IndexedChanges {
  /** For a row's op, its cause, and its entries in two indexes. */
  private static final int ROW_BYTES = 24;

  private static final int FIXED_BYTES = 512;

  final Changes changes;
  final long bytes;

  /** For a list of columns, each row's hash in the high half and its number in the low, sorted. */
  private final Map<List<Integer>, long[]> byValue = new HashMap<>();

  private final int[] failed;

  IndexedChanges(Changes changes) {
    this.changes = changes;
    Batch rows = changes.rows();
    bytes = bytesOf(changes);
    failed =
        rows.hasErrors()
            ? IntStream.range(0, rows.size())
                .filter(row -> Marks.isError(rows.worstMark(row)))
                .toArray()
            : new int[0];
  }

  static long bytesOf(Changes changes) {
    return FIXED_BYTES + changes.rows().estimatedBytes() + (long) ROW_BYTES * changes.rows().size();
  }

  /** The rows that have one of its hashes, and the {@link #undecided} ones. */
  IntArrayList selectedBy(Selection selection) {
    long[] entries = byValue.computeIfAbsent(selection.columns(), this::index);
    IntArrayList rows = IntArrayList.from(undecided(selection.columns()));
    for (int hash : selection.hashes()) {
      int at = Arrays.binarySearch(entries, (long) hash << Integer.SIZE);
      for (at = at < 0 ? ~at : at;
          at < entries.length && entries[at] >> Integer.SIZE == hash;
          at++) {
        rows.add((int) entries[at]);
      }
    }
    return rows;
  }

  /**
   * The rows in error that lack a value in one of these columns. No condition on those can rule
   * them out.
   */
  int[] undecided(List<Integer> columns) {
    return failed.length == 0
        ? failed
        : Arrays.stream(failed)
            .filter(row ->
                columns.stream().anyMatch(c -> changes.rows().column(c).mark(row) != Marks.VALUE))
            .toArray();
  }

  int hashOf(int row, List<Integer> columns) {
    return Selection.hashOf(changes.rows(), row, columns);
  }

  /** Whether a row takes the place of one with its key, whose values it does not show. */
  boolean replaces(int row) {
    ChangeOp op = changes.ops().get(row);
    return op == ChangeOp.REPLACE || op == ChangeOp.ERROR;
  }

  /** A copy of some rows, in their first order and once each. It sorts {@code picked}. */
  Changes pick(int[] picked) {
    Arrays.sort(picked);
    ChangeOp[] ops = new ChangeOp[picked.length];
    ChangeCause[] causes = new ChangeCause[picked.length];
    int count = 0;
    for (int row : picked) {
      if (count == 0 || picked[count - 1] != row) {
        ops[count] = changes.ops().get(row);
        causes[count] = changes.causes().get(row);
        picked[count++] = row;
      }
    }
    return new Changes(
        changes.version(),
        changes.queryVersion(),
        Arrays.asList(ops).subList(0, count),
        Arrays.asList(causes).subList(0, count),
        changes.rows().gather(picked, 0, count),
        changes.complete());
  }

  private long[] index(List<Integer> columns) {
    long[] entries = new long[changes.rows().size()];
    Arrays.setAll(entries, row -> (long) hashOf(row, columns) << Integer.SIZE | row);
    Arrays.sort(entries);
    return entries;
  }
}
