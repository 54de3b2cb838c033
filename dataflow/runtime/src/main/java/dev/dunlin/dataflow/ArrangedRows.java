package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.dataflow.normal.Arm;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Projection;
import dev.dunlin.operators.join.Iterators;
import dev.dunlin.operators.join.StoredRows;
import java.util.Iterator;
import java.util.List;

/** One join's right rows, which are those of a shared arrangement after that join's own filter. */
final class ArrangedRows implements StoredRows {
  private final JoinHolder arrangement;
  private final Evaluator filter;
  private final Projection projection;

  ArrangedRows(JoinHolder arrangement, Arm rows) {
    this.arrangement = arrangement;
    filter = Evaluator.compile(Ops.and(List.copyOf(rows.conditions())));
    projection = Projection.compile(rows.columns());
  }

  @Override
  public Iterator<Batch> get(List<Column> keys, int size, long version) {
    return Iterators.map(
        arrangement.arranged(keys, size, version), rows -> projection.apply(filter.filter(rows)));
  }

  @Override
  public Iterator<Batch> scan(Arc arc, long version) {
    throw new IllegalStateException("a shared arrangement is read only by key");
  }

  @Override
  public long rowCount() {
    return arrangement.storedRowCount();
  }
}
