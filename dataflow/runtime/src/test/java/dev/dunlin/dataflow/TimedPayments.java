package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.plan.Relation;
import dev.dunlin.segment.SegmentSettings;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** One watched view on one shard, over payments that come every 10 ms from some number of keys. */
final class TimedPayments implements FakeCluster.Observer {
  private static final long START_MICROS = 1_799_000_000_000_000L;
  private static final long APART_MICROS = 10_000;

  private final SharedPlanner planner = new SharedPlanner();
  private final FakeCluster cluster =
      new FakeCluster(1, new Random(1), this, SegmentSettings.DEFAULT);
  private final RelationId table;
  private final Set<RelationId> watched;
  private final int keys;
  private long count;
  private long changedRows;
  private boolean halted;

  /** The table is {@code p (id, k, amount, t)}. */
  TimedPayments(String select, boolean shortcuts, int keys) {
    this.keys = keys;
    SqlViews catalog = new SqlViews();
    table =
        catalog
            .table(
                "CREATE TABLE p (id BIGINT PRIMARY KEY, k INT, amount NUMERIC(12, 2), t TIMESTAMP)")
            .id();
    planner.addTable(table, List.of(0));
    Relation.View view = catalog.view(select, shortcuts);
    planner.add(view);
    planner.plan().scans().forEach(scan -> planner.moveCursor(scan.operator(), scan.end()));
    watched = Set.of(view.id());
    run(Map.of());
  }

  /** An epoch of the next payments. */
  void append(int rows) {
    run(Map.of(table, payments(LongStream.range(count, count + rows).toArray(), 0)));
    count += rows;
  }

  /** An epoch that raises the amount of a payment, which must not have been corrected before. */
  void correct(long id) {
    long[] ids = {id};
    run(Map.of(table, Batch.concat(List.of(payments(ids, 0).negate(), payments(ids, 1)))));
  }

  /** The rows that operators have sent each other, and the view's changes. */
  long rowsMoved() {
    return cluster.sentRows() + changedRows;
  }

  long changedRows() {
    return changedRows;
  }

  boolean hasHalted() {
    return halted;
  }

  @Override
  public void changed(RelationId view, long epoch, Batch changes) {
    changedRows += changes.size();
    halted |= Suspension.isSignIn(changes);
  }

  @Override
  public void stageFinished(int stage, long epoch) {}

  private void run(Map<RelationId, Batch> changes) {
    long epoch = cluster.open(planner.plan(), watched, changes);
    cluster.settle();
    cluster.forgetBefore(epoch);
  }

  private Batch payments(long[] ids, long raise) {
    List<LongUnaryOperator> columns =
        List.of(
            id -> id,
            id -> Math.floorMod(Hashing.combine(1, id), keys),
            id -> Math.floorMod(Hashing.combine(2, id), 50_000) + raise,
            id -> START_MICROS + id * APART_MICROS);
    return Batch.inserts(
        columns.stream()
            .<Column>map(cell -> new LongColumn(LongStream.of(ids).map(cell).toArray()))
            .toList(),
        ids.length);
  }
}
