package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.dataflow.ScanDemand;
import dev.dunlin.operators.rewrite.Renumbering;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.plan.Violations;
import dev.dunlin.segment.FilteredScan;
import dev.dunlin.segment.PinnedRows;
import dev.dunlin.segment.RowSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * One version of a shard's part of a table, apart from the shard. All of a read's fragments that
 * scan the table share it.
 *
 * @param table in its {@link RowIds#stored stored} form
 * @param stores those of {@link TableRows}
 */
record PinnedTable(Relation.Table table, List<PinnedRows> stores) {
  /** Gives at least what a read demands of a scan's rows. To close the result closes all. */
  PinnedSlices slices(Rel.Scan scan, ScanDemand demand) {
    BitSet columns = new BitSet();
    demand.columns().stream().forEach(column -> columns.set(RowIds.placeIn(table, scan, column)));
    TableScan wanted =
        new TableScan(
            table,
            new ScanDemand(
                columns,
                Renumbering.map(
                    demand.condition(), column -> RowIds.placeIn(table, scan, column))));
    // A scan that is done lets go of its blocks.
    List<FilteredScan> begun = new ArrayList<>(1);
    int[] added = {0};
    return new PinnedSlices(
        stores,
        true,
        out -> {
          if (begun.isEmpty()) {
            begun.add(open(wanted, added[0], Arc.WHOLE));
          }
          boolean hasMore =
              stores
                  .get(added[0])
                  .whileOpen(() ->
                      begun
                          .getFirst()
                          .advance(
                              wanted.widened(
                                  added[0],
                                  rows -> out.accept(RowIds.asScanned(rows, table, scan)))))
                  .orElseThrow(Violations::notKept);
          if (!hasMore) {
            begun.clear();
            added[0]++;
          }
          return added[0] < stores.size();
        });
  }

  /**
   * Gives what is demanded of the stored rows on an arc, on a background thread, and counts the
   * steps that it took.
   */
  int readAndClose(ScanDemand demand, Arc arc, Consumer<Batch> out) {
    try {
      TableScan wanted = new TableScan(table, demand);
      int stepCount = 0;
      for (int added = 0; added < stores.size(); added++) {
        FilteredScan scan = open(wanted, added, arc);
        do {
          stepCount++;
          MeterHost.current().yieldIfDue();
        } while (scan.advance(wanted.widened(added, out)));
      }
      return stepCount;
    } finally {
      stores.forEach(PinnedRows::close);
    }
  }

  private FilteredScan open(TableScan wanted, int added, Arc arc) {
    RowSet rows = stores.get(added).rows();
    return wanted.open(added, rows.layout(), rows.latest(), arc);
  }
}
