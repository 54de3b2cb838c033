package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;

/** One version of the shared plan. Immutable, so all of a node's threads read it. */
public interface Plan {
  /**
   * The stage that gives a view's changes: a number from 0, which many views share, and which stays
   * the same for as long as the view exists.
   */
  int stageOf(RelationId view);

  /** A view's operators and routes, and what it shares, as lines of text. */
  List<String> explain(RelationId view, Function<RelationId, String> tableName);

  /**
   * Whether the operator of an {@link Intake}'s store is gone, as opposed to present or yet to
   * come.
   */
  boolean isDropped(long store);

  /** Those of a live store's rows that belong to a shard which holds these hashes. */
  Batch within(long store, Batch rows, LongPredicate holds);

  /** The operators of one shard, with no state and no epoch yet. */
  ShardFlow newFlow(ShardFlow.Shard shard);
}
