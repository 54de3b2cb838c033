package dev.dunlin.operators;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.operators.window.WindowState;
import dev.dunlin.plan.Rel;
import dev.dunlin.store.RowIndex;
import dev.dunlin.store.SortedRows;
import dev.dunlin.store.Tier;
import java.util.List;
import java.util.function.Consumer;

/** One shard's state of a {@link Rel.Partitioned} step. It is the sum of its input. */
public interface PartitionedState {
  /** A state that is all in memory, as a sorted set of the input rows of each partition. */
  interface Sorted extends PartitionedState {
    RowIndex partitions();

    SortedRows sorted();
  }

  /** An empty state for a step whose partition is made of plain columns. */
  static PartitionedState of(Rel.Partitioned step) {
    List<Type> types = step.input().types();
    List<Integer> partition =
        step.partition().stream().map(column -> ((Expr.Input) column).index()).toList();
    return switch (step) {
      case Rel.Rank rank ->
          new TieredPartitions(
              () -> new RankState(types, rank.kind(), partition, rank.order(), rank.placeMax()),
              partition,
              types.size());
      case Rel.Window window ->
          new TieredPartitions(
              () -> new WindowState(types, partition, window.order(), window.calls()),
              partition,
              types.size());
      case Rel.Repeat repeat -> new RepeatState(types, repeat.count());
    };
  }

  /** Takes some of an epoch's changes. */
  void add(Batch changes);

  /** Ends the epoch, and gives the changes: the input's columns and then the step's own. */
  void flush(Consumer<Batch> out);

  /** Adds changes that were flushed before, in any order. Weights may pass below zero. */
  void load(Batch changes);

  /** Gives the partitions whose keys hash onto an arc, between epochs. */
  void snapshot(Arc arc, Consumer<Batch> out);

  /** About how much memory the state holds. */
  long bytes();

  /** Gives the parts of it that can be on disk. */
  default void tiers(Consumer<Tier> out) {}
}
