package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.operators.RepeatState;
import dev.dunlin.operators.state.InputPart;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** The rows of a series or of sliding windows. Each copy of a row counts as a pair. */
final class RepeatInstance extends StatefulInstance implements Multiplier {
  /** A new row counts as this many, so that a burst into overlapping windows blows no fuse. */
  private static final int NEW_ROW_WORTH = 32;

  private static final int TURN_ROWS = 256;

  private final Deque<Batch> waiting = new ArrayDeque<>();
  private int given;

  RepeatInstance(Operator operator, ShardFlow.Shard shard) {
    super(operator, shard);
  }

  @Override
  public void add(int part, Batch rows) {
    waiting.add(rows);
  }

  @Override
  public boolean advance(long epoch, Consumer<Batch> changes) {
    Batch rows = waiting.peekFirst();
    if (rows != null) {
      int from = given;
      given = Math.min(from + TURN_ROWS, rows.size());
      state.apply(List.of(new InputPart(0, rows.slice(from, given))), live(epoch), changes);
      if (given == rows.size()) {
        waiting.removeFirst();
        given = 0;
      }
    }
    return !waiting.isEmpty();
  }

  @Override
  public long rowCount() {
    return NEW_ROW_WORTH * waiting.stream().mapToLong(Batch::size).sum();
  }

  @Override
  public long pairsAhead() {
    return waiting.stream().mapToLong(((RepeatState) state)::copiesOf).sum();
  }

  /** Every copy is given, and so is counted as a row already. */
  @Override
  public long pairsTried() {
    return 0;
  }
}
