package dev.dunlin.engine.machine.catalog;

import dev.dunlin.dataflow.Suspension;
import dev.dunlin.plan.Relation;

/**
 * Where a {@link ViewChange} stands at the end of an epoch. It follows from the plan, so no
 * checkpoint holds it, and every node and replay finds the same.
 *
 * <pre>
 * from       what happens                              to
 * (logged)                                             Building
 * Building   a view halts through no fault of its own  HeldUp
 * HeldUp     the order Retry                           Building
 * HeldUp     the order GiveUp                          RanAway, or Rebuilt for a rebuild
 * Building   a view passes a limit                     RanAway, or Rebuilt for a rebuild
 * Building   a rebuild's views have their rows         Rebuilt
 * Building   a statement's views have their rows       Ready, or first Copying
 * Copying    the order KeepRows, and then the copies   Ready
 * Copying    a copy halts                              LacksCopy
 * </pre>
 *
 * A cancel, a rollback or a DROP of an input ends a change in any state.
 */
sealed interface ChangeState {
  /** Some view has yet to get all its rows. */
  record Building() implements ChangeState {}

  /** It waits for an order, to start over or to give up. */
  record HeldUp() implements ChangeState {}

  /** It waits for the check of its rows, or for its {@link RowCopies}. */
  record Copying() implements ChangeState {}

  /** A statement's views may go live: at once, or by their commit if they have one. */
  record Ready() implements ChangeState {}

  /** Each view of a rebuild has its rows or is suspended, and all go live so. */
  record Rebuilt() implements ChangeState {}

  /** Its statement fails. Only a new view outside a transaction stays, as a suspended one. */
  record RanAway(Relation.View view, Suspension why) implements ChangeState {}

  /** Its statement fails, and the last query version goes on for its subscribers. */
  record LacksCopy(Suspension why) implements ChangeState {}
}
