package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.operators.PartitionedState;
import dev.dunlin.store.Tier;
import java.util.function.Consumer;

/**
 * A holder of a {@link PartitionedState}. Such holders differ in how they take an epoch's input.
 */
interface PartitionedHolder extends Holder {
  PartitionedState state();

  @Override
  default void load(int part, Batch rows) {
    state().load(rows);
  }

  @Override
  default void snapshot(long epoch, Arc arc, Consumer<Batch> rows) {
    state().snapshot(arc, rows);
  }

  @Override
  default void tiers(Consumer<Tier> out) {
    state().tiers(out);
  }

  @Override
  default long bytes() {
    return state().bytes();
  }
}
