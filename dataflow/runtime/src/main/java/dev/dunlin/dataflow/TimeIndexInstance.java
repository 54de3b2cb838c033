package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Interval;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Failures;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import java.util.List;
import java.util.Optional;

/**
 * A {@link Step.TimeIndex} on one shard. If it forgets, its <em>floor</em> is the first bucket that
 * it still needs. Below that, merges may have dropped a row and left its retraction. No answer has
 * either, since both fail the gate of each test. The time never falls under a view, so the floor
 * only rises.
 */
final class TimeIndexInstance extends StatefulInstance {
  private final Step.TimeIndex step;
  private long floor = Long.MIN_VALUE;

  TimeIndexInstance(Operator operator, ShardFlow.Shard shard) {
    super(operator, shard);
    step = (Step.TimeIndex) operator.step();
  }

  /**
   * A condition over a table's columns and the time, which all rows meet that an index takes from
   * that table. There is none if the value could be an error, since the index keeps those of any
   * age.
   */
  static Optional<Expr> conditionOf(Step.TimeIndex index) {
    Expr value = index.input().getFirst().columns().get(1);
    if (!index.forgets() || index.input().size() > 1 || Failures.mayFail(value)) {
      return Optional.empty();
    }
    Interval reach = new Interval(0, 0, index.spanMicros() + Step.TimeIndex.BUCKET_MICROS);
    Expr now = Casts.explicit(new Expr.VersionTime(), Type.TIMESTAMP);
    Expr start = Functions.call("-", List.of(now, new Expr.Literal(Type.INTERVAL, reach)));
    Expr bound =
        value.type().kind() == Type.Kind.TIMESTAMP
            ? start
            : Casts.explicit(start, Type.TIMESTAMPTZ);
    return Optional.of(new Expr.Call(Ops.GREATER_OR_EQUAL, List.of(value, bound), Type.BOOLEAN));
  }

  /** To be called before it is given an epoch's input. */
  void enter(Epoch epoch) {
    floor = floorAt(epoch.micros);
  }

  /** The time moves in this epoch. Its tests still read the rows of the time before. */
  void tick(Epoch epoch) {
    if (step.forgets()) {
      store(0).discardBefore(epoch.number, floorAt(epoch.microsBefore));
    }
  }

  @Override
  public void add(int part, Batch rows) {
    super.add(part, step.forgets() ? needed(rows) : rows);
  }

  private Batch needed(Batch rows) {
    LongColumn buckets = (LongColumn) rows.column(TimeBuckets.COLUMN);
    return rows.where(row ->
        buckets.mark(row) == Marks.VALUE
            ? buckets.values()[row] >= floor
            : buckets.mark(row) != Marks.NULL);
  }

  private long floorAt(long micros) {
    return step.forgets()
        ? Math.floorDiv(micros - step.spanMicros(), Step.TimeIndex.BUCKET_MICROS)
        : Long.MIN_VALUE;
  }
}
