package dev.dunlin.dataflow;

import dev.dunlin.core.RelationId;
import dev.dunlin.segment.Layout;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;

/** One version of the shared plan. Immutable, so all of a node's threads read it. */
public interface Plan {
  /**
   * The view that holds another's rows in an operator of its own, so that they can be frozen when
   * that one is replaced. No catalog has its id.
   */
  static RelationId copyOf(RelationId view) {
    return new RelationId(Integer.MAX_VALUE - view.number());
  }

  /**
   * The stage that gives a view's changes: a number from 0, which many views share, and which stays
   * the same until the view is suspended.
   */
  int stageOf(RelationId view);

  /**
   * Whether a view that is not suspended has all its rows from this plan's epoch on. Once it has,
   * it keeps them, but this may be false again while later views build on its operators.
   */
  boolean isBuilt(RelationId view);

  /** The share of its input that a view has, from 0 to 1, by the scan that is furthest behind. */
  double progress(RelationId view);

  boolean has(RelationId view);

  /** The number that the next new operator will get. */
  int nextOperator();

  Optional<Suspension> suspension(RelationId view);

  /** Some may be past query versions, or not live yet. */
  List<RelationId> suspendedViews();

  /** The suspended views that keep their rows. Some may be past query versions. */
  List<RelationId> viewsWithLastRows();

  /** Whether new views take a table's rows a slice at a time. */
  boolean isLarge(RelationId table);

  /** Whether a table has had too many rows for a new join to copy it to every shard. */
  boolean isUncopyable(RelationId table);

  /** Whether a store's rows have no hash, so that both halves of a shard keep them all. */
  boolean isOnEveryShard(long store);

  /**
   * Whether an operator reads a join of tables whose join has flooded a build or a move. A step
   * takes all rows of a join's key, so another move would flood it again.
   */
  boolean readsCoarseJoin(int operator);

  boolean readsLargeTable(RelationId view);

  /** The tables whose rows reach an operator, or none if it is gone. */
  Set<RelationId> tablesOf(int operator);

  /** The scans that builds wait for, but for those of operators that are still being built. */
  List<Scan> scans();

  /**
   * Whether some readers have joined an operator's scan since that was to end at {@code end}, and
   * all that they compute is sure to cost little for each row.
   */
  boolean haveOnlyCheapReadersJoined(int operator, long end);

  /** Whether it has a join that can multiply rows. Without one, no view can run away. */
  boolean hasAmplified();

  /** Those of some operators that this plan has, and all that their rows reach. */
  Set<Integer> downstream(Collection<Integer> operators);

  /** All operators that a view's rows pass, its last one first. */
  List<Integer> operatorsOf(RelationId view);

  /** A view's operators and routes, and what it shares, as lines of text. */
  List<String> explain(RelationId view, Function<RelationId, String> tableName);

  /** Whether the operator of a store is gone, as opposed to present or yet to come. */
  boolean isDropped(long store);

  /**
   * The stores of the operators that a version waits for, while these views are watched. Only
   * queries read the others.
   */
  LongPredicate awaitedStores(Set<RelationId> watched);

  /** How a live store's rows are kept. The rows that are given to it say how many are sums. */
  Layout layoutOf(long store);

  /** Whether a shard that is opened has to give all of a live store to {@link ShardFlow#load}. */
  boolean isLoaded(long store);

  /** The operators of one shard, with no state and no epoch yet. */
  ShardFlow newFlow(ShardFlow.Shard shard);

  Optional<ViewIndex> indexOf(RelationId view);

  /** A sampled key as users are shown it, unless its operator is gone. */
  Optional<KeySamples.Shown> show(KeySamples.Sample sample);

  /** A planner with no views, whose tables have this plan's operators and retentions. */
  Planner newTrialPlanner();
}
