package dev.dunlin.engine.control;

import dev.dunlin.core.SqlException;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.ViewChange;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Rebinder;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Says what is to become of the replaces that an upgrade has {@link EpochCatalog#postponed
 * postponed}, and of those that it makes by itself.
 */
final class Resumptions {
  private Resumptions() {}

  /** Whether there are any, and every last query version has been built again. */
  static boolean areDue(EpochCatalog epochCatalog) {
    return !epochCatalog.postponed().isEmpty()
        && epochCatalog.catalog().relations().stream()
            .flatMap(relation -> epochCatalog.plan().suspension(relation.id()).stream())
            .noneMatch(Suspension::isPassing);
  }

  /** It binds texts, so it is not for the event loop. */
  static List<BuildOrder> orders(EpochCatalog epochCatalog) {
    List<BuildOrder> orders = new ArrayList<>();
    epochCatalog
        .postponed()
        .forEach((ticket, view) -> order(ticket, view, epochCatalog).ifPresent(orders::add));
    return orders;
  }

  /** Replaces a live view with what its text means now. Gives no order while it cannot. */
  static List<BuildOrder> renewal(Relation.View view, EpochCatalog epochCatalog) {
    return order(BuildOrder.Resume.renewalTicket(view.id()), view, epochCatalog)
        .filter(BuildOrder.Resume.class::isInstance)
        .stream()
        .toList();
  }

  /** Gives none while it must wait. One that a statement would be refused for is canceled. */
  private static Optional<BuildOrder> order(
      long ticket, Relation.View view, EpochCatalog epochCatalog) {
    Definition.Replace replace;
    ViewChange change;
    try {
      replace = Rebinder.load().replaceAgain(view, epochCatalog.catalog());
      change = ViewChange.of(replace.views(), epochCatalog.catalog());
    } catch (RuntimeException refusal) {
      return Optional.of(new BuildOrder.Cancel(ticket));
    }
    List<Suspension> ofInputs =
        change.views().stream()
            .flatMap(each -> Rels.relations(each.query()).stream())
            .flatMap(input -> epochCatalog.plan().suspension(input).stream())
            .toList();
    if (!ofInputs.stream().allMatch(Suspension::isDeferred)) {
      return Optional.of(new BuildOrder.Cancel(ticket));
    }
    try {
      change.checkFitsWith(epochCatalog.building());
    } catch (SqlException conflict) {
      return Optional.empty();
    }
    return ofInputs.isEmpty()
        ? Optional.of(new BuildOrder.Resume(ticket, replace))
        : Optional.empty();
  }
}
