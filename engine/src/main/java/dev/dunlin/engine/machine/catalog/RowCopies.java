package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.dataflow.Planner;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.plan.Relation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Holds a replace back until the {@link LastRows} of the views that it replaces can be kept. An
 * operator that goes on for other views cannot be frozen, so such a view's rows are first built
 * into a copy. Only subscribers need that, and a switch must not depend on who subscribes. So the
 * replace waits for an order, which says whose rows to copy. A replace with {@link
 * ViewChange#viewsToCheck} always waits for that order, which is logged only once they have passed.
 */
final class RowCopies {
  private final Planner planner;

  /** The orders of this epoch, by the first view of each change. */
  private final Map<RelationId, List<RelationId>> wanted = new HashMap<>();

  RowCopies(Planner planner) {
    this.planner = planner;
  }

  void want(RelationId build, List<RelationId> views) {
    wanted.put(build, views);
  }

  /** Follows this epoch's order for a change, if it has one. */
  void obey(ViewChange change) {
    List<RelationId> views = wanted.get(change.views().getFirst().id());
    if (views != null) {
      sharing(change).stream().filter(views::contains).forEach(planner::copyRows);
    }
  }

  /** Why the copy of some replaced view has halted, if one has. */
  Optional<Suspension> halt(ViewChange change) {
    return replaced(change).stream()
        .flatMap(view -> planner.suspension(Plan.copyOf(view)).stream())
        .findFirst();
  }

  /** Whether a change may take over. Before level 9, it did without a copy that had halted. */
  boolean areReady(ViewChange change, Plan plan, CatalogVersion catalog) {
    List<RelationId> copies =
        replaced(change).stream().map(Plan::copyOf).filter(planner::has).toList();
    return copies.isEmpty()
        ? wanted.containsKey(change.id())
            || (sharing(change).isEmpty() && change.viewsToCheck(catalog).isEmpty())
        : copies.stream().allMatch(copy -> plan.suspension(copy).isPresent() || plan.isBuilt(copy));
  }

  void endEpoch() {
    wanted.clear();
  }

  private List<RelationId> sharing(ViewChange change) {
    List<RelationId> replaced = replaced(change);
    return replaced.stream()
        .filter(change.replacedInPlace()::contains)
        .filter(view -> planner.sharesRows(view, replaced))
        .toList();
  }

  private static List<RelationId> replaced(ViewChange change) {
    return change.replaced().stream().map(Relation::id).toList();
  }
}
