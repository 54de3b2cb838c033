package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntObjectHashMap;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Section;
import dev.dunlin.dataflow.match.Fanout;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** One stage's work on one epoch, on one shard. */
final class StagePass {
  /** What running an operator costs before its first row, counted in rows. */
  private static final int OPERATOR_COST_ROWS = 16;

  private final Epoch epoch;
  private final IntObjectHashMap<Running> operators;
  private final Sweeper sweeper;
  private final ShardFlow.Shard shard;
  private final Deque<Running> queue = new ArrayDeque<>();
  private final Fanout.Sink<Inlet> sink = this::send;

  private long workRows;

  /** An operator that is new or has new readers, with those readers and the feeds they replace. */
  record Addition(Running operator, List<Feed> feeds, List<Feed> replaced, List<ViewPlan> views) {}

  StagePass(
      Epoch epoch, IntObjectHashMap<Running> operators, Sweeper sweeper, ShardFlow.Shard shard) {
    this.epoch = epoch;
    this.operators = operators;
    this.sweeper = sweeper;
    this.shard = shard;
  }

  Epoch epoch() {
    return epoch;
  }

  /** Hands each section's rows to the operators that they are for. */
  void accept(List<Section> sections) {
    for (Section section : sections) {
      Inlet inlet = epoch.plan.inletsByLane().get(section.lane());
      shard.intake(epoch.number).add(inlet, section, operators.size());
      if (inlet instanceof Inlet.JoinSide side) {
        add(operators.get(side.join()), side.side(), section.rows());
      } else {
        split(section.rows(), section.lane() - inlet.firstLane());
      }
    }
  }

  void add(Running operator, int part, Batch rows) {
    operator.holder.add(part, rows);
    workRows += rows.size();
    enqueue(operator);
  }

  /** Gives what an operator held before this epoch to its new readers, and to nobody else. */
  void build(Addition addition) {
    Running operator = addition.operator();
    enqueue(operator);
    if (operator.scanned && operator.firstEpoch == epoch.number) {
      return;
    }
    List<ViewPlan> views =
        addition.views().stream().filter(view -> epoch.watchers.includes(view.id())).toList();
    if (views.isEmpty() && addition.feeds().isEmpty()) {
      return;
    }
    sweeper.catchUp(operator, epoch.number - 1);
    Fanout<Inlet> fanout = Feed.fanout(addition.feeds());
    Fanout<Inlet> replaced = Feed.fanout(addition.replaced());
    operator.holder.snapshot(
        epoch.number,
        rows -> {
          fanout.send(rows, sink);
          if (!addition.replaced().isEmpty()) {
            replaced.send(rows.negate(), sink);
          }
          show(views, rows);
        });
  }

  /** Works on about this many rows at most, and says how many it did work on. */
  long advance(long budgetRows) {
    while (workRows < budgetRows && !isFinished()) {
      Running operator = queue.getFirst();
      if (!operator.holder.advance(changes -> pass(operator, changes))) {
        queue.removeFirst().queued = false;
      }
      workRows += OPERATOR_COST_ROWS;
    }
    long done = workRows;
    workRows = 0;
    return done;
  }

  boolean isFinished() {
    return queue.isEmpty();
  }

  private void split(Batch tagged, int part) {
    Family.forEachMember(
        tagged,
        (number, rows, places) -> {
          Running operator = operators.get(number);
          if (canWait(operator)) {
            operator.timeline.postpone(epoch.number, part, rows, places);
            sweeper.track(operator);
          } else {
            sweeper.catchUp(operator, epoch.number - 1);
            add(
                operator,
                part,
                places.length == rows.size() ? rows : rows.gather(places, 0, places.length));
          }
        });
  }

  /**
   * The answer is the same for all of an operator's parts, so an epoch waits whole or not at all.
   */
  private boolean canWait(Running operator) {
    return operator.firstEpoch < epoch.number
        && operator.node.feeds().isEmpty()
        && epoch.watchers.of(operator.number).isEmpty();
  }

  private void enqueue(Running operator) {
    if (!operator.queued) {
      operator.queued = true;
      queue.addLast(operator);
    }
  }

  private void pass(Running operator, Batch changes) {
    workRows += changes.size();
    // No view of a new operator exists at an earlier version.
    if (operator.scanned && operator.firstEpoch < epoch.number) {
      operator.timeline.addChange(epoch.number, changes);
      sweeper.track(operator);
    }
    if (!operator.node.feeds().isEmpty()) {
      operator.node.fanout().send(changes, sink);
    }
    show(epoch.watchers.of(operator.number), changes);
  }

  private void show(List<ViewPlan> views, Batch changes) {
    for (ViewPlan view : views) {
      view.derive(changes, rows -> shard.changed(view.id(), epoch.number, rows));
    }
  }

  private void send(Inlet inlet, Batch rows) {
    workRows += rows.size();
    epoch.outbox(inlet.stage()).add(inlet, rows);
  }
}
