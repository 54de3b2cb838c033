package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.dataflow.ScanDemand;
import dev.dunlin.engine.lookup.ScannedTimes;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.rewrite.Renumbering;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.segment.FilteredScan;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.ScanFilter;
import dev.dunlin.segment.Snapshot;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * What one demand takes from each of a table's {@linkplain TableRows stores}. Reads and builds both
 * scan through it. Immutable.
 */
final class TableScan {
  private final Relation.Table table;
  private final ScanDemand demand;
  private final List<ScanFilter> filters;

  /** The table is in its {@link RowIds#stored stored} form, and the demand is over that. */
  TableScan(Relation.Table table, ScanDemand demand) {
    this.table = table;
    this.demand = new ScanDemand(demand.columns(), demand.fixedCondition());
    filters =
        IntStream.rangeClosed(AddedColumns.firstWidth(table), table.fields().size())
            .mapToObj(this::filterFor)
            .toList();
  }

  /** Scans the store of the rows with so many added columns. See {@link #widened}. */
  FilteredScan open(int added, Layout layout, Snapshot rows, Arc arc) {
    int time = layout.timeColumn();
    Snapshot wanted =
        time == Layout.NO_TIME
            ? rows
            : rows.within(
                ScannedTimes.of(demand.condition(), new Expr.Input(time, table.types().get(time))));
    return wanted.scan(arc, filters.get(added));
  }

  /** Takes the rows of that scan, and gives them with all the table's columns. */
  Consumer<Batch> widened(int added, Consumer<Batch> out) {
    int width = AddedColumns.firstWidth(table) + added;
    return rows ->
        out.accept(
            AddedColumns.fit(
                rows.padded(filters.get(added).columns(), table.types().subList(0, width)), table));
  }

  /** A store lacks the later columns, so the conditions on those are left to the reader. */
  private ScanFilter filterFor(int width) {
    Expr condition =
        Ops.and(
            Ops.conjuncts(demand.condition()).stream()
                .filter(part -> part.inputs().length() <= width)
                .toList());
    BitSet tested = condition.inputs();
    return new ScanFilter(
        demand.columns().get(0, width).stream().boxed().toList(),
        tested.stream().boxed().toList(),
        Evaluator.compile(Renumbering.onto(tested, condition))::select);
  }
}
