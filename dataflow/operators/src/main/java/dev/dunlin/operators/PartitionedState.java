package dev.dunlin.operators;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.operators.state.Steps;
import dev.dunlin.operators.window.WindowState;
import dev.dunlin.plan.Rel;
import dev.dunlin.store.RowIndex;
import dev.dunlin.store.SortedRows;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Partitions of a rank or of window functions in memory, each as a sorted set of its input rows.
 */
public interface PartitionedState {
  /** An empty state for a rank or window whose partition is made of plain columns. */
  static PartitionedState of(Rel.Partitioned step) {
    List<Type> types = step.input().types();
    List<Integer> partition =
        step.partition().stream().map(column -> ((Expr.Input) column).index()).toList();
    return switch (step) {
      case Rel.Rank rank ->
          new RankState(types, rank.kind(), partition, rank.order(), rank.placeMax());
      case Rel.Window window -> new WindowState(types, partition, window.order(), window.calls());
      case Rel.Repeat _, Rel.Timed _ ->
          throw new IllegalArgumentException("this step sorts nothing");
    };
  }

  /** Takes some of an epoch's changes. */
  void add(Batch changes);

  /** Ends the epoch, and gives the changes: the input's columns and then the step's own. */
  void flush(Consumer<Batch> out);

  /** From now on, tells a listener of the bytes that a flush is about to add to the state. */
  default void reportGrowthTo(LongConsumer listener) {}

  /**
   * From now on, tells a listener how far the state is past twice its present size. Other limits
   * have allowed that size, and a change may make a second version of all of it.
   */
  default void reportExcessTo(LongConsumer listener) {
    long[] excessBytes = {-bytes()};
    reportGrowthTo(more -> {
      excessBytes[0] += more;
      if (excessBytes[0] > 0) {
        listener.accept(excessBytes[0]);
      }
    });
  }

  /** Adds or takes away rows whose results nobody wants. */
  void load(Batch changes);

  /** The results of all partitions, between epochs. Nothing may change until they are given. */
  Steps snapshot();

  RowIndex partitions();

  SortedRows sorted();

  /** About how much memory the state holds. */
  long bytes();
}
