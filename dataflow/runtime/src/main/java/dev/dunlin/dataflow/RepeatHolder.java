package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.operators.RepeatState;
import dev.dunlin.plan.Rel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** The rows of a series or of sliding windows. Each copy of a row counts as a pair. */
final class RepeatHolder implements Multiplier, PartitionedHolder {
  /** A new row counts as this many, so that a burst into overlapping windows blows no fuse. */
  private static final int NEW_ROW_WORTH = 32;

  private static final int TURN_ROWS = 256;

  private final RepeatState state;
  private final Deque<Batch> input = new ArrayDeque<>();
  private int given;

  RepeatHolder(Rel.Repeat repeat) {
    state = new RepeatState(repeat.input().types(), repeat.count());
  }

  @Override
  public void add(int part, Batch rows) {
    input.add(rows);
  }

  @Override
  public boolean advance(long epoch, Consumer<Batch> changes) {
    Batch rows = input.peekFirst();
    if (rows != null) {
      int from = given;
      given = Math.min(from + TURN_ROWS, rows.size());
      state.add(rows.slice(from, given));
      state.flush(changes);
      if (given == rows.size()) {
        input.removeFirst();
        given = 0;
      }
    }
    return !input.isEmpty();
  }

  @Override
  public RepeatState state() {
    return state;
  }

  @Override
  public long rowCount() {
    return NEW_ROW_WORTH * input.stream().mapToLong(Batch::size).sum();
  }

  @Override
  public long pairsAhead() {
    return input.stream().mapToLong(state::copiesOf).sum();
  }

  /** Every copy is given, and so is counted as a row already. */
  @Override
  public long pairsTried() {
    return 0;
  }
}
