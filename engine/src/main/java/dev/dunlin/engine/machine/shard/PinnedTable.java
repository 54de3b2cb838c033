package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.engine.lookup.TableScan;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.plan.Violations;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.PinnedRows;
import dev.dunlin.segment.RowCursor;
import dev.dunlin.segment.Snapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * One version of a shard's part of a table, apart from the shard. All of a read's fragments that
 * scan the table share it.
 *
 * @param table in its {@link RowIds#stored stored} form
 * @param stores those of {@link TableRows}
 */
record PinnedTable(Relation.Table table, List<PinnedRows> stores) {
  private record Part(PinnedRows store, RowCursor cursor) {}

  /** Gives at least the rows that a scan wants. To close the result closes all. */
  PinnedSlices slices(TableScan wanted) {
    Deque<Part> left = new ArrayDeque<>();
    for (PinnedRows store : stores) {
      int time = store.rows().layout().timeColumn();
      Snapshot rows = store.rows().latest();
      if (time != Layout.NO_TIME) {
        rows = rows.within(wanted.timesOf(time - RowIds.widthIn(table)));
      }
      left.add(new Part(store, rows.cursor(Arc.WHOLE)));
    }
    return new PinnedSlices(
        stores,
        true,
        out -> {
          Part part = left.getFirst();
          boolean hasMore =
              part.store()
                  .whileOpen(() ->
                      part.cursor()
                          .advance(rows ->
                              out.accept(
                                  RowIds.asScanned(
                                      AddedColumns.fit(rows, table), table, wanted.scan()))))
                  .orElseThrow(Violations::notKept);
          if (!hasMore) {
            left.removeFirst();
          }
          return !left.isEmpty();
        });
  }
}
