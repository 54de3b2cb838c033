package dev.dunlin.operators.state;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate, rank, window or kept view on one shard. All its state is in its {@link Stores}.
 * What it holds itself is a cache of them, which starts empty and may be dropped between any two
 * calls.
 *
 * <p>What the stores add up to must follow from the sum of the input alone, and not from the cache
 * or from how the input was cut into calls. The checkpoints of different owners are mixed freely.
 */
public interface OperatorState {

  /**
   * Stores some input. It has all that one or more epochs bring for its keys, with each part once.
   *
   * @param changes takes the changes of the operator's rows. Without it, far less work is needed
   */
  void apply(List<InputPart> input, Stores stores, @Nullable Consumer<Batch> changes);

  /**
   * Whether it can give the changes of this input from stores that lack it, and that lack the input
   * of all its calls since this was last false. Its cache then has every key that those changed.
   */
  default boolean canWriteBehind(List<InputPart> input) {
    return false;
  }

  /** Gives the operator's rows whose keys hash onto an arc. It leaves the cache alone. */
  void snapshot(Stores stores, Arc arc, Consumer<Batch> rows);

  /** Reads a word of each object that its next call will need, and returns their sum. */
  default long prefetch() {
    return 0;
  }

  /** About how many stored rows a snapshot of all keys reads. */
  default long snapshotRowCount(Stores stores) {
    return stores.saved(0).scanCostRows();
  }

  /** From now on, changes and snapshots may lack the rows below these floors. */
  default void showOnly(Floors floors) {}

  /** The operator is new. Its next changes include any row that it has without input. */
  default void begin() {}

  /** To be called every few minutes. What has gone quiet leaves the cache. */
  default void age() {}

  /** Frees the older half of the past windows, which only late revisions need. */
  default void evictPast() {}

  /** The keys before this time, in its time column, have expired, and never come again. */
  default void expire(long time) {}

  /** Frees much of the cache, beginning with what is least likely to be needed. */
  default void shrink() {}

  /** There is room again for all that {@link #shrink} has freed, so scans may refill the cache. */
  default void regrow() {}

  /** About how much memory the cache holds. */
  default long bytes() {
    return 0;
  }
}
