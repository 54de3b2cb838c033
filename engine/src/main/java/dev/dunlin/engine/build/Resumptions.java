package dev.dunlin.engine.build;

import dev.dunlin.core.SqlException;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.message.BuildOrder;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.engine.rules.ViewChange;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Rebinder;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Says what is to become of the replaces that an upgrade has {@link Rules#postponed postponed}. */
final class Resumptions {
  private Resumptions() {}

  /** Whether there are any, and every last query version has been built again. */
  static boolean areDue(Rules rules) {
    return !rules.postponed().isEmpty()
        && rules.catalog().relations().stream()
            .flatMap(relation -> rules.plan().suspension(relation.id()).stream())
            .noneMatch(Suspension::isPassing);
  }

  /** It binds texts, so it is not for the hub. */
  static List<BuildOrder> orders(Rules rules) {
    List<BuildOrder> orders = new ArrayList<>();
    rules.postponed().forEach((ticket, view) -> order(ticket, view, rules).ifPresent(orders::add));
    return orders;
  }

  /** Gives none while it must wait. One that a statement would be refused for is canceled. */
  private static Optional<BuildOrder> order(long ticket, Relation.View view, Rules rules) {
    Definition.Replace replace;
    ViewChange change;
    try {
      replace = Rebinder.load().replaceAgain(view, rules.catalog());
      change = ViewChange.of(replace.views(), rules.catalog());
    } catch (RuntimeException refusal) {
      return Optional.of(new BuildOrder.Cancel(ticket));
    }
    List<Suspension> ofInputs =
        change.views().stream()
            .flatMap(each -> Rels.relations(each.query()).stream())
            .flatMap(input -> rules.plan().suspension(input).stream())
            .toList();
    if (!ofInputs.stream().allMatch(Suspension::isDeferred)) {
      return Optional.of(new BuildOrder.Cancel(ticket));
    }
    try {
      change.checkFitsWith(rules.building());
    } catch (SqlException conflict) {
      return Optional.empty();
    }
    return ofInputs.isEmpty()
        ? Optional.of(new BuildOrder.Resume(ticket, replace))
        : Optional.empty();
  }
}
