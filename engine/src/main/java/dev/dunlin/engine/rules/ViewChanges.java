package dev.dunlin.engine.rules;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.SqlException;
import dev.dunlin.dataflow.Planner;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The views that are logged and not live yet. Of two changes that conflict, the one that was logged
 * first goes on, and the other is rejected, so nothing but a DROP can make a waiting change out of
 * date.
 */
final class ViewChanges {
  private final Planner planner;
  private final Rulebook.Listener listener;
  private final Map<Long, ViewChange> byTicket = new LinkedHashMap<>();

  ViewChanges(Planner planner, Rulebook.Listener listener) {
    this.planner = planner;
    this.listener = listener;
  }

  /** Throws if a waiting change is about to take this name. */
  void checkNameIsFree(String name) {
    if (byTicket.values().stream().anyMatch(change -> change.defines(name))) {
      throw Violations.replaced(name);
    }
  }

  /** Starts to build some views, and returns the catalog with their numbers taken. */
  CatalogVersion begin(
      long ticket, List<Relation.View> bound, CatalogVersion catalog, long version) {
    ViewChange change = ViewChange.of(bound, catalog);
    for (ViewChange waiting : byTicket.values()) {
      if (waiting.conflictsWith(change)) {
        throw Violations.replaced(waiting.name());
      }
    }
    byTicket.put(ticket, change);
    change.views().forEach(view -> planner.add(change.forPlanner(view, catalog)));
    return switchOn(ticket, catalog.reserving(change.views().getLast()), version);
  }

  /** Makes a change live from {@code version}, and returns the catalog that has it. */
  CatalogVersion switchOn(long ticket, CatalogVersion catalog, long version) {
    ViewChange change = requireNonNull(byTicket.remove(ticket));
    change.replaced().reversed().forEach(view -> planner.remove(view.id()));
    CatalogVersion next = catalog;
    for (Relation.View view : change.views()) {
      next = next.with(view, version);
    }
    listener.defined(ticket, version, true);
    return next;
  }

  /**
   * Gives up the changes that need a relation which is about to go. Their authors bind them again.
   */
  void abandonAllThatNeed(Relation relation) {
    new LinkedHashMap<>(byTicket)
        .forEach((ticket, change) -> {
          if (change.needs(relation)) {
            abandon(ticket, Violations.replaced(change.name()));
          }
        });
  }

  void abandon(long ticket, SqlException reason) {
    requireNonNull(byTicket.remove(ticket))
        .views()
        .reversed()
        .forEach(view -> planner.remove(view.id()));
    listener.rejected(ticket, reason);
  }
}
