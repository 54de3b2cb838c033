package dev.dunlin.dataflow;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireWriter;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Builds the one plan that all standing queries share. Every node has one, gives it the same calls
 * in the same order, and so gets the same plans.
 */
public interface Planner {
  /**
   * Tells of a table, before any view reads it. If it has no primary key, flows get its rows after
   * their {@link RowIds}.
   */
  void addTable(RelationId table, List<Integer> primaryKey);

  /**
   * From now on, new views take a table's rows a slice at a time, as its {@link Scan scans} move.
   */
  void markLarge(RelationId table);

  /**
   * Takes all tables that have a retention. A view that lacks windows which it must now have,
   * because they have left whole, is suspended.
   *
   * @param restarted those whose horizons go back
   * @param views all that it has been given, if some may have been planned under other retentions
   */
  void setRetentions(
      List<Relation.Table> tables,
      Set<RelationId> restarted,
      Supplier<List<Relation.View>> views,
      Suspension suspension);

  /**
   * Takes the tables' horizons, before the other calls of each epoch that has any. A new reader of
   * a {@linkplain Preaggregation pre-aggregated join} may need the rows that lie next to one.
   */
  void setHorizons(Map<RelationId, TableHorizon> horizons);

  /** From now on, new joins do not start with a copy of this table on every shard. */
  void markUncopyable(RelationId table);

  /**
   * Adds a view, which has all its rows once {@link Plan#isBuilt}. All that it reads is a table, or
   * a view that was added before and is not suspended.
   */
  void add(Relation.View view);

  /**
   * As {@link #add}, but the view's filters come before each join that can multiply rows, so it
   * shares such a join only with views that have the same filters.
   */
  void addFilteringFirst(Relation.View view);

  /**
   * As {@link #addFilteringFirst}, but the view shares no join that has rows, and takes all its
   * tables a slice at a time. A shared join gives a new reader all rows of one key at once.
   */
  void addInSlices(Relation.View view);

  /** Adds a view with no rows, or puts that in place of the one with its id. */
  void addSuspended(Relation.View view, Suspension suspension);

  /** Whether {@link #addFilteringFirst} would have planned a view otherwise. */
  boolean filtersLate(RelationId view);

  /** Removes a view that no other view reads. */
  void remove(RelationId view);

  boolean has(RelationId view);

  /** Whether a live view's last operator has to go on once it and some other views have gone. */
  boolean sharesRows(RelationId view, List<RelationId> views);

  /** Adds the view {@link Plan#copyOf} a live one, unless that is there. */
  void copyRows(RelationId view);

  /** Removes that, if it is there. */
  void removeCopy(RelationId view);

  /**
   * Removes some views that have given way to later query versions, each listed after those that it
   * reads. But one that does not {@linkplain #sharesRows share its rows}, or else its copy, stays
   * as a suspended view with the rows of the version before, until it is {@linkplain #remove
   * removed}. Their copies must be built or suspended.
   *
   * @param mayStay those of them that have the same columns as their successors
   */
  void retire(List<RelationId> views, Set<RelationId> mayStay, long version);

  /**
   * Moves a {@link Scan} on, if it is still there. No view is added after this in the same epoch.
   */
  void moveCursor(int operator, long to);

  /** The same for some feeds of a table's scan, which go ahead of its others, or have. */
  void moveFeeds(int operator, List<Integer> feeds, long to);

  /**
   * Takes a join on to its next {@link JoinLayout}, or splits an aggregate's values a step further,
   * if it is at rest and has such a step.
   */
  void spread(int operator);

  /** Takes a join back to the layout before, if it is at rest and has one. */
  void gather(int join);

  /** Follows an order, unless the operator's rows are on their way. */
  void moveThreshold(int operator, PrefilterOrder order);

  /**
   * A view is not to count as built until a whole epoch with all its input has left it unhalted.
   */
  void putOnTrial(RelationId view);

  /** Ends the trial of a view that a {@link Survey} found to have passed. */
  void pass(RelationId view);

  /** Suspends every view that an operator's rows reach, and frees all that only they need. */
  void suspend(int operator, Suspension suspension);

  /** Adds the next query version of a suspended view, with the same suspension and last rows. */
  void addWithLastRows(Relation.View view, RelationId last);

  /** Suspends one view, with no rows, and the views over it. */
  void suspendView(RelationId view, Suspension suspension);

  /**
   * Whether a suspended view has last rows, and not in an operator of format 4, whose stores are
   * not converted or may be mixed up.
   */
  boolean hasIntactLastRows(RelationId view);

  /** As {@link Plan#suspension}, with every change so far. */
  Optional<Suspension> suspension(RelationId view);

  /** Writes all that decides its later plans, between two epochs. */
  void write(WireWriter out);

  /** The plan with every change so far. It is the same object until the next change. */
  Plan plan();

  /** Gives the {@link #plan} that governs an epoch. Later calls change that of a later epoch. */
  Plan endEpoch();

  /**
   * The views that {@code adding} adds leave no expression in older operators once they are
   * removed.
   */
  void withoutExtending(Runnable adding);
}
