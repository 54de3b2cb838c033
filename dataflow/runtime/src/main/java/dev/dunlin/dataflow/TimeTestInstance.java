package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.match.Fanout;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Projection;
import dev.dunlin.expr.TimeBounds;
import dev.dunlin.operators.state.Steps;
import dev.dunlin.plan.Rel;
import dev.dunlin.segment.Snapshot;
import dev.dunlin.segment.TimeRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;

/**
 * A {@link Step.TimeTest} on one shard. It has no state: its rows at a version follow from its
 * index and that version's time.
 *
 * <p>An epoch's changes have two parts, which may come in any order. The rows that the index held
 * before the epoch go from the old time to the new, and the index's own changes are tested at the
 * new time. A row's result can change only if its value lies between a bound's old place and its
 * new one, so only those buckets are read. That holds also where a bound falls, as a local time
 * does in autumn.
 */
final class TimeTestInstance implements OperatorInstance {
  /** The tests with their bounds as they are at one time. */
  private record Tests(long micros, Projection results, OptionalInt gate) {
    /** The rows that pass the gate, with the results. */
    Batch apply(Batch rows) {
      List<Column> outcomes = results.apply(rows).columns();
      Batch all = rows.withColumns(Lists.concat(rows.columns(), outcomes));
      if (gate.isEmpty()) {
        return all;
      }
      LongColumn passes = (LongColumn) outcomes.get(gate.getAsInt());
      return all.where(row ->
          passes.mark(row) == Marks.VALUE
              ? passes.values()[row] != 0
              : passes.mark(row) != Marks.NULL);
    }
  }

  /** Where a store has the rows whose buckets are errors, or NULL. */
  private static final TimeRange ERRORS = new TimeRange(Long.MIN_VALUE, Long.MIN_VALUE);

  private final Step.TimeTest step;
  private final ShardFlow.Shard shard;
  private final Deque<Batch> input = new ArrayDeque<>();
  private final Deque<Steps> crossings = new ArrayDeque<>();
  private int given;
  private Tests before;
  private Tests now;

  TimeTestInstance(Step.TimeTest step, ShardFlow.Shard shard) {
    this.step = step;
    this.shard = shard;
    now = compile(0);
    before = now;
  }

  /** To be called before it works on an epoch. */
  void enter(Epoch epoch) {
    before = epoch.microsBefore == before.micros() ? before : testsAt(epoch.microsBefore);
    now = testsAt(epoch.micros);
  }

  /** The time moves in this epoch. To be called once. */
  void tick(long epoch) {
    for (TimeRange buckets : crossedBuckets()) {
      crossings.add(TimeBuckets.read(indexBefore(epoch), buckets));
    }
  }

  @Override
  public void add(int part, Batch rows) {
    input.add(rows);
  }

  @Override
  public boolean advance(long epoch, Consumer<Batch> changes) {
    if (!crossings.isEmpty()) {
      if (!crossings.getFirst().advance(rows -> changes.accept(changesOf(rows)))) {
        crossings.removeFirst();
      }
    } else if (!input.isEmpty()) {
      Batch rows = input.getFirst();
      int from = given;
      int to = Fanout.endOfChunk(rows, from);
      given = to == rows.size() ? 0 : to;
      if (given == 0) {
        input.removeFirst();
      }
      changes.accept(now.apply(rows.slice(from, to)));
    }
    return !crossings.isEmpty() || !input.isEmpty();
  }

  @Override
  public void snapshot(long epoch, Arc arc, Consumer<Batch> rows) {
    Consumer<Batch> tested = stored -> rows.accept(before.apply(stored));
    Snapshot index = indexBefore(epoch);
    if (step.gate().isPresent()
        && bucketOf(step.tests().get(step.gate().getAsInt()), before)
            instanceof Expr.Literal(Type _, Long first)
        && first > ERRORS.latest()) {
      index.within(ERRORS).scan(arc, tested);
      index.within(TimeRange.since(first)).scan(arc, tested);
    } else {
      index.scan(arc, tested);
    }
  }

  /** The bucket in which a test's bound lies, as a literal unless it fails. */
  private Expr bucketOf(Expr test, Tests at) {
    return TimeBounds.at(
        at.micros(), TimeBounds.bucket(Rel.Timed.boundOf(test), step.bucketWidth()));
  }

  private Snapshot indexBefore(long epoch) {
    FilterProject index = step.index();
    return shard
        .state()
        .open(StoreNumbers.inTree(index.source(), 0), TimeBuckets.layout(index.columns().size()))
        .at(epoch - 1);
  }

  /** Ranges that do not overlap, so that no row changes twice. */
  private List<TimeRange> crossedBuckets() {
    List<TimeRange> crossed = new ArrayList<>();
    for (Expr test : step.tests()) {
      Expr bound = Rel.Timed.boundOf(test);
      if (TimeBounds.at(before.micros(), bound).equals(TimeBounds.at(now.micros(), bound))) {
        continue;
      }
      if (!(bucketOf(test, before) instanceof Expr.Literal(Type _, Long first))
          || !(bucketOf(test, now) instanceof Expr.Literal(Type _, Long last))) {
        // A bound that is NULL or an error decides the result of every row.
        return List.of(TimeRange.ALL);
      }
      crossed.add(new TimeRange(Math.min(first, last), Math.max(first, last)));
    }
    crossed.sort(Comparator.comparingLong(TimeRange::earliest));
    List<TimeRange> apart = new ArrayList<>();
    for (TimeRange next : crossed) {
      boolean overlaps = !apart.isEmpty() && next.earliest() <= apart.getLast().latest();
      TimeRange last = overlaps ? apart.removeLast() : next;
      apart.add(new TimeRange(last.earliest(), Math.max(last.latest(), next.latest())));
    }
    return apart;
  }

  private Batch changesOf(Batch stored) {
    Batch was = before.results().apply(stored);
    Batch is = now.results().apply(stored);
    Batch changed = stored.where(row -> !was.sameRow(row, is, row));
    return Batch.concat(List.of(before.apply(changed).negate(), now.apply(changed)));
  }

  private Tests testsAt(long micros) {
    return micros == now.micros() ? now : compile(micros);
  }

  private Tests compile(long micros) {
    return new Tests(
        micros,
        Projection.compile(step.tests().stream().map(test -> TimeBounds.at(micros, test)).toList()),
        step.gate());
  }
}
