package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Projection;
import dev.dunlin.operators.join.Iterators;
import dev.dunlin.operators.join.JoinState;
import dev.dunlin.operators.join.StoredRows;
import dev.dunlin.operators.rewrite.Band;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** One join's right rows, which are those of a shared arrangement after that join's own filter. */
final class ArrangedRows implements StoredRows {
  private final JoinInstance arrangement;
  private final List<Expr> columns;
  private final Evaluator filter;
  private final Projection projection;

  ArrangedRows(JoinInstance arrangement, FilterProject rows) {
    this.arrangement = arrangement;
    filter = Evaluator.compile(Ops.and(List.copyOf(rows.conditions())));
    columns = rows.columns();
    projection = Projection.compile(columns);
  }

  /** What spares reads for a join whose condition wants right rows from some left time on. */
  Optional<JoinState.Reach> reach(Expr condition, int leftWidth, List<Integer> leftKey) {
    return Band.lowerBounds(Ops.conjuncts(condition), leftWidth)
        .flatMap(band ->
            band.right().shifted(-leftWidth).through(columns) instanceof Expr.Input time
                ? Stream.of(
                    reach(((Expr.Input) band.left()).index(), band.low(), time.index(), leftKey))
                : Stream.empty())
        .findFirst();
  }

  private JoinState.Reach reach(int leftTime, long gap, int rightTime, List<Integer> leftKey) {
    return (rows, version) -> {
      LatestTimes latest = arrangement.latestTimes(rightTime);
      if (latest == null) {
        return rows;
      }
      long[] hashes = Hashing.hash(rows.columns(leftKey), rows.size());
      long[] times = ((LongColumn) rows.column(leftTime)).values();
      return rows.where(row -> {
        long earliest = times[row] + gap;
        boolean overflows = (earliest < times[row]) != (gap < 0);
        return overflows || latest.mayReach(hashes[row], earliest, version);
      });
    };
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
