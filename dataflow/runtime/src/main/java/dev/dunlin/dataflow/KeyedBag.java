package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.store.RowMultimap;
import dev.dunlin.store.Tier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Rows that are kept as they are, and can be found by their first columns. */
final class KeyedBag extends Holder.Buffered {
  private final RowMultimap state;

  KeyedBag(Step.Keep keep) {
    state = new RowMultimap(keep.types(), IntStream.range(0, keep.keyCount()).boxed().toList());
  }

  @Override
  void take(int part, Batch rows, Consumer<Batch> changes) {
    load(part, rows);
    changes.accept(rows);
  }

  @Override
  public void load(int part, Batch rows) {
    state.add(rows, null);
  }

  @Override
  public void snapshot(long epoch, Arc arc, Consumer<Batch> rows) {
    state.scan(arc, (some, _) -> rows.accept(some));
  }

  @Override
  public void lookUp(long epoch, Arc arc, Consumer<Batch> rows) {
    state.scanKeys(arc, rows);
  }

  @Override
  public boolean prepareArcs() {
    return state.prepareArcs();
  }

  @Override
  public void endArcs() {
    state.endArcs();
  }

  @Override
  public void tiers(Consumer<Tier> out) {
    out.accept(state.tier());
  }

  @Override
  public long bytes() {
    return state.bytes();
  }
}
