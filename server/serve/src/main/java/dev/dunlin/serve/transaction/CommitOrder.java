package dev.dunlin.serve.transaction;

import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.serve.transaction.PendingDefinitions.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Orders the steps of a commit that has builds. It may stop at any build, and must then have lost
 * no row, and shown nobody what neither the old catalog nor the new one would.
 */
public final class CommitOrder {
  private CommitOrder() {}

  /** Throws if no order is safe. {@code saved} is the catalog before any step. */
  static List<Step> of(List<Step> steps, boolean hasRows, Catalog saved) {
    if (steps.stream().noneMatch(CommitOrder::builds)) {
      return steps;
    }
    List<Step> ordered = withRevokesFirst(withGrantsLast(steps), hasRows, saved);
    return hasRows ? withTablesTogether(ordered) : ordered;
  }

  public static boolean builds(Step step) {
    return !step.definition().viewsToBuild().isEmpty();
  }

  /**
   * Such a step counts only together with the transaction's writes. Those may be copies of rows
   * that it removes, or may hide values that it would show.
   */
  public static boolean needsWrites(Step step) {
    return switch (step.definition()) {
      case Definition.ChangeTables change ->
          !change.drops().isEmpty()
              || change.alters().stream()
                  .flatMap(alter -> alter.actions().stream())
                  .anyMatch(Alteration.SetRetention.class::isInstance);
      case Definition.Drop drop -> drop.kind() == Relation.Kind.TABLE;
      default -> grants(step.definition());
    };
  }

  /** A grant must not show a view's old query. It cannot pass a step that might take it back. */
  private static List<Step> withGrantsLast(List<Step> steps) {
    int from = steps.size();
    while (from > 0 && !mayUndoGrant(steps.get(from - 1).definition())) {
      from--;
    }
    List<Step> rest = steps.subList(from, steps.size());
    return Stream.of(
            steps.stream().limit(from),
            rest.stream().filter(step -> !grants(step.definition())),
            rest.stream().filter(step -> grants(step.definition())))
        .flatMap(part -> part)
        .toList();
  }

  private static boolean grants(Definition definition) {
    return definition instanceof Definition.ChangeAccess(AccessChange change)
        && ((change instanceof AccessChange.Grant grant && !grant.revokes())
            || (change instanceof AccessChange.Empower empower && !empower.revokes()));
  }

  private static boolean mayUndoGrant(Definition definition) {
    return switch (definition) {
      case Definition.ChangeAccess(AccessChange change) ->
          !grants(definition) && !(change instanceof AccessChange.SetUser set && set.creates());
      case Definition.ChangeTables change -> !change.drops().isEmpty();
      default -> definition instanceof Definition.Drop;
    };
  }

  /**
   * A revoke must hide a view's new query, and rows that are saved before a build. It keeps its own
   * place too, which decides the end.
   */
  private static List<Step> withRevokesFirst(List<Step> steps, boolean hasRows, Catalog saved) {
    List<Step> early =
        steps.stream()
            .dropWhile(
                step -> !(hasRows ? builds(step) : step.definition() instanceof Definition.Replace))
            .flatMap(step ->
                step.definition() instanceof Definition.ChangeAccess(AccessChange change)
                    ? revokeOfSaved(change, saved)
                        .map(Definition.ChangeAccess::new)
                        .map(step::with)
                        .stream()
                    : Stream.empty())
            .toList();
    return Lists.concat(early, steps);
  }

  /** As much of a change as takes a right from a user who exists already. */
  private static Optional<AccessChange> revokeOfSaved(AccessChange change, Catalog saved) {
    return switch (change) {
      case AccessChange.Grant grant when grant.revokes() -> {
        List<String> relations =
            grant.relations().stream().filter(name -> saved.find(name).isPresent()).toList();
        yield Optional.<AccessChange>of(
                new AccessChange.Grant(
                    true, grant.privileges(), relations, existing(grant.users(), saved)))
            .filter(_ -> !relations.isEmpty());
      }
      case AccessChange.Empower empower when empower.revokes() ->
          Optional.of(
              new AccessChange.Empower(true, empower.powers(), existing(empower.users(), saved)));
      default -> Optional.empty();
    };
  }

  private static List<String> existing(List<String> users, Catalog saved) {
    return users.stream()
        .filter(name -> name.equals(AccessChange.PUBLIC) || saved.access().user(name).isPresent())
        .toList();
  }

  /** Once the writes are saved, all that is done to tables must count: rows may have moved. */
  private static List<Step> withTablesTogether(List<Step> steps) {
    List<Step> first = new ArrayList<>();
    List<Step> later = new ArrayList<>();
    boolean areWritesDue = false;
    for (Step step : steps) {
      areWritesDue |= needsWrites(step);
      boolean isBeforeRows = later.isEmpty() && !(areWritesDue && builds(step));
      if (isBeforeRows || mayPass(step, later)) {
        first.add(step);
      } else if (step.definition() instanceof Definition.ChangeTables) {
        throw SqlException.notSupported(
                "changing a table after a view over it, in a transaction that writes, and drops a table or grants")
            .withDetail(
                "Nothing was saved. Send the view's statement last, or in another transaction.");
      } else {
        later.add(step);
      }
    }
    return Lists.concat(first, later);
  }

  private static Stream<String> namesRead(Definition definition) {
    Stream<Relation.PlainView.Input> inputs =
        switch (definition) {
          case Definition.Create(Relation.PlainView view, boolean _) -> view.inputs().stream();
          case Definition.ReplacePlain(Relation.PlainView view) -> view.inputs().stream();
          default ->
              definition.viewsToBuild().stream().flatMap(view -> view.text().inputs().stream());
        };
    return inputs.map(Relation.PlainView.Input::name);
  }

  private static boolean mayPass(Step step, List<Step> others) {
    if (step.definition() instanceof Definition.Drop drop) {
      return others.stream()
          .map(Step::definition)
          .flatMap(other -> Stream.concat(other.definedName().stream(), namesRead(other)))
          .noneMatch(drop.names()::contains);
    }
    Set<RelationId> read =
        others.stream()
            .flatMap(other -> PendingDefinitions.inputsOf(other.definition()))
            .collect(Collectors.toSet());
    return step.definition() instanceof Definition.ChangeTables change
        && change.drops().stream().noneMatch(drop -> read.contains(drop.table()))
        && step.widened().map(Relation::id).filter(read::contains).isEmpty();
  }
}
