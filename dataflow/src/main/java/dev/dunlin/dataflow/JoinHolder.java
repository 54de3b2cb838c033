package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.normal.Arm;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.operators.JoinState;
import dev.dunlin.store.Arc;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A join, whose parts are its sides. */
final class JoinHolder implements Multiplier {
  private final JoinState state;
  private final boolean arcsByLeft;
  private List<List<Batch>> sides = noInput();
  private boolean begun;

  JoinHolder(Step.Join join, Lineage lineage) {
    List<Type> left = Arm.types(join.left());
    arcsByLeft = lineage.arcColumns().stream().allMatch(column -> column < left.size());
    state =
        new JoinState(
            left,
            Arm.types(join.right()),
            join.kind(),
            join.leftKey(),
            join.rightKey(),
            join.nullsMatch(),
            join.condition());
  }

  @Override
  public void add(int part, Batch rows) {
    sides.get(part).add(rows);
  }

  @Override
  public void load(int part, Batch rows) {
    state.load(part == 0, rows);
  }

  @Override
  public boolean advance(Consumer<Batch> changes) {
    begin();
    begun = state.advance(changes);
    return begun;
  }

  @Override
  public void snapshot(long epoch, Arc arc, Consumer<Batch> rows) {
    state.snapshot(arc, arcsByLeft, rows);
  }

  @Override
  public boolean prepareArcs() {
    return state.rows(arcsByLeft).prepareArcs();
  }

  @Override
  public void endArcs() {
    state.rows(arcsByLeft).endArcs();
  }

  @Override
  public long bytes() {
    return state.bytes();
  }

  @Override
  public long rowCount() {
    long added = sides.stream().flatMap(List::stream).mapToLong(Batch::size).sum();
    return added + state.rows(true).size() + state.rows(false).size();
  }

  @Override
  public long pairsAhead() {
    begin();
    return state.pairsAhead();
  }

  @Override
  public long pairsTried() {
    return state.pairsTried();
  }

  long pairsGained() {
    return state.pairsGained();
  }

  private void begin() {
    if (!begun) {
      state.begin(sides.getFirst(), sides.getLast());
      sides = noInput();
      begun = true;
    }
  }

  private static List<List<Batch>> noInput() {
    return List.of(new ArrayList<>(), new ArrayList<>());
  }
}
