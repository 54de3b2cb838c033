package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What takes the place of one epoch's control records that have thrown. A definition is refused. An
 * order ends the builds or suspends the views that it was for, or it would be logged for ever.
 */
final class Fallbacks {
  private static final BuildOrder.Cause CAUSE = BuildOrder.Cause.FAILED_PLANNING;

  private final EpochCatalog before;
  private final CatalogStateMachine.Listener listener;

  /** None is given twice, so the search ends even if they throw too. */
  private final Set<BuildOrder> given = new HashSet<>();

  Fallbacks(EpochCatalog before, CatalogStateMachine.Listener listener) {
    this.before = before;
    this.listener = listener;
  }

  /** Throws the failure if the cluster cannot do without the record. */
  List<Command.ControlRecord> of(Command.ControlRecord failed, RuntimeException failure) {
    if (failure instanceof PlanningFailure ofView && given.add(suspend(ofView.view()))) {
      return List.of(new Command.Build(suspend(ofView.view())), failed);
    }
    if (failed instanceof Command.Define define) {
      listener.rejected(define.ticket(), SqlException.of(failure));
      // That uses its ticket up, so no second copy can take effect.
      return List.of(new Command.Build(new BuildOrder.Cancel(define.ticket())));
    }
    if (failed instanceof Command.Build(BuildOrder order)) {
      return of(order).stream()
          .filter(given::add)
          .<Command.ControlRecord>map(Command.Build::new)
          .toList();
    }
    if (failed instanceof Command.CatalogSnapshot || failed instanceof Command.Settle) {
      // Their senders ask again.
      return List.of();
    }
    throw failure;
  }

  private List<BuildOrder> of(BuildOrder order) {
    return switch (order) {
      case BuildOrder.Rebuild rebuild -> rebuild.views().stream().map(Fallbacks::suspend).toList();
      case BuildOrder.Rebind rebind ->
          rebind.views().stream().map(each -> suspend(each.view().id())).toList();
      case BuildOrder.Resume resume -> List.of(new BuildOrder.Cancel(resume.ticket()));
      case BuildOrder.OfMove move ->
          List.of(new BuildOrder.Suspend(move.operator(), BuildOrder.Suspend.RUNNING, CAUSE));
      case BuildOrder.Move move -> endBuilds(view -> passes(view, move.operator()));
      case BuildOrder.Retry retry -> endBuilds(retry.view()::equals);
      case BuildOrder.GiveUp end -> endBuilds(end.view()::equals);
      case BuildOrder.Pass pass -> endBuilds(pass.view()::equals);
      case BuildOrder.KeepRows keep -> endBuilds(keep.build()::equals);
      case BuildOrder.Suspend halt ->
          Lists.concat(
              endBuilds(view -> passes(view, halt.operator())),
              before.catalog().relations().stream()
                  .map(Relation::id)
                  .filter(view -> passes(view, halt.operator()))
                  .map(Fallbacks::suspend)
                  .toList());
      default -> List.of();
    };
  }

  private boolean passes(RelationId view, int operator) {
    return before.plan().has(view) && before.plan().operatorsOf(view).contains(operator);
  }

  /** Gives up the builds that have such a view. The views that wait for those stay suspended. */
  private List<BuildOrder> endBuilds(Predicate<RelationId> isMeant) {
    List<BuildOrder> orders = new ArrayList<>();
    for (ViewChange change : before.building()) {
      if (change.views().stream().map(Relation::id).anyMatch(isMeant)) {
        orders.add(
            new BuildOrder.Refuse(
                change.id(),
                SqlState.INTERNAL_ERROR,
                ViewChanges.cannotBeBuilt(change.name(), CAUSE.reason),
                ""));
        change.replaced().stream()
            .map(Relation::id)
            .filter(
                view -> before.plan().suspension(view).filter(Suspension::isPassing).isPresent())
            .forEach(view -> orders.add(suspend(view)));
      }
    }
    return orders;
  }

  private static BuildOrder suspend(RelationId view) {
    return new BuildOrder.SuspendView(view, CAUSE);
  }
}
