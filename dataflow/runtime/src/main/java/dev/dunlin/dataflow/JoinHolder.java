package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.dataflow.normal.Arm;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.operators.JoinState;
import dev.dunlin.store.RowMultimap;
import dev.dunlin.store.Tier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A join, whose even parts are its left side. */
final class JoinHolder implements Multiplier {
  /** A row that takes several times this much counts as several. */
  private static final int ROW_BYTES = 1024;

  private final JoinState state;
  private final Supplier<BitSet> read;
  private final Majority manySideKeys = new Majority();
  private final List<Integer> manySideKey;
  private final boolean arcsByLeft;
  private List<List<Batch>> sides = noInput();
  private boolean begun;

  /** {@code read} gives the columns of its result that anything reads in the present epoch. */
  JoinHolder(Step.Join join, Lineage lineage, Supplier<BitSet> read) {
    this.read = read;
    arcsByLeft = lineage.arcsByLeft(join);
    manySideKey = arcsByLeft ? join.leftKey() : join.rightKey();
    state =
        new JoinState(
            Arm.types(join.left()),
            Arm.types(join.right()),
            join.kind(),
            join.leftKey(),
            join.rightKey(),
            join.nullsMatch(),
            join.condition());
    if (lineage.multiplies()) {
      // Its fuse must blow the same way whichever rows are on disk.
      state.rows(true).countExactly();
      state.rows(false).countExactly();
    }
  }

  @Override
  public void add(int part, Batch rows) {
    sides.get(part % JoinLayout.SIDES).add(rows);
    if (part == (arcsByLeft ? 0 : 1)) {
      manySideKeys.add(rows, manySideKey);
    }
  }

  @Override
  public void load(int part, Batch rows) {
    state.load(part % JoinLayout.SIDES == 0, rows);
  }

  @Override
  public boolean advance(long epoch, Consumer<Batch> changes) {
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
  public void tiers(Consumer<Tier> out) {
    out.accept(state.rows(true).tier());
    out.accept(state.rows(false).tier());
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

  boolean hasLeadingKey() {
    return manySideKeys.lead() > 1;
  }

  Survey.Join survey(int operator, JoinLayout layout) {
    RowMultimap oneSide = state.rows(!arcsByLeft);
    return new Survey.Join(
        operator,
        layout,
        manySideKeys.lead(),
        Math.max(oneSide.size(), oneSide.bytes() / ROW_BYTES));
  }

  private void begin() {
    if (!begun) {
      // Feeds that are being built go by all the columns of the many side.
      int one = arcsByLeft ? 1 : 0;
      if (!sides.get(one).isEmpty()) {
        sides.set(one, state.withoutUnread(!arcsByLeft, sides.get(one), read.get()));
      }
      state.begin(sides.getFirst(), sides.getLast());
      sides = noInput();
      begun = true;
    }
  }

  private static List<List<Batch>> noInput() {
    return Arrays.asList(new ArrayList<>(), new ArrayList<>());
  }
}
