package dev.dunlin.engine.gateway;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.rules.PartialVersions;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.engine.rules.ViewChange;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** What clients are shown of views that are building or suspended. */
final class ViewStates {
  private ViewStates() {}

  static List<ViewState> of(Rules rules) {
    List<ViewState> states = new ArrayList<>();
    for (Relation relation : rules.catalog().relations()) {
      Suspension suspension = rules.plan().suspension(relation.id()).orElse(null);
      if (suspension != null && relation instanceof Relation.View view) {
        long last = suspension.lastVersion();
        boolean lived = canShowLastVersion(view, suspension, rules);
        states.add(
            new ViewState.Suspended(
                view,
                suspension.reason(),
                lived
                    ? OptionalLong.of(rules.catalog().numbering().versionOf(last))
                    : OptionalLong.empty()));
      }
    }
    for (ViewChange change : rules.building()) {
      for (Relation.View view : change.views()) {
        states.add(new ViewState.Building(view, rules.plan().progress(view.id())));
      }
    }
    for (Relation.View next : rules.postponed().values()) {
      if (rules.catalog().find(next.name()).orElse(null) instanceof Relation.View last
          && rules.building().stream().noneMatch(change -> change.replaces(last.id()))) {
        states.add(new ViewState.Building(next.succeeding(last), 0));
      }
    }
    return states;
  }

  /** Not if it was suspended before its first version, or in the middle of a large write. */
  private static boolean canShowLastVersion(Relation view, Suspension suspension, Rules rules) {
    PartialVersions partial = rules.partialVersions();
    return suspension.hasLastVersionFor(rules.catalog().firstVersion(view.id()))
        && partial.reachesBackTo(view.origin(), suspension.lastVersion())
        && !partial.isPartial(view.origin(), suspension.lastVersion());
  }

  /** Whether a query reads a view that is being built again, or is about to be. */
  static boolean awaitsRebuild(Query query, Rules rules) {
    return Rels.relations(query.rows()).stream().anyMatch(view -> awaitsRebuild(view, rules));
  }

  static boolean awaitsRebuild(RelationId view, Rules rules) {
    return suspensionOf(view, rules)
        .filter(why ->
            why.isPassing()
                || (why.isDeferred()
                    && rules.building().stream().anyMatch(change -> change.replaces(view))))
        .isPresent();
  }

  /** How the view of an origin is suspended, if it keeps its last rows until it is built again. */
  static Optional<Suspension> floodedWithRows(RelationId origin, Rules rules) {
    return rules
        .catalog()
        .findByOrigin(origin)
        .flatMap(view -> rules.plan().suspension(view.id()))
        .filter(why -> why.isPassing() && why.keepsRows());
  }

  /** The plan may still have a past query version, but a query of that is bound again. */
  private static Optional<Suspension> suspensionOf(RelationId view, Rules rules) {
    return rules.plan().suspension(view).filter(_ -> rules.catalog().find(view).isPresent());
  }

  static boolean readsSuspended(Query query, Rules rules) {
    return Rels.relations(query.rows()).stream()
        .anyMatch(view -> suspensionOf(view, rules).isPresent());
  }

  /**
   * How the views that a query reads are suspended, if any is. Their rows can be read only on their
   * own, and only by one who does not ask for every saved write.
   */
  static Optional<Suspension> suspension(Query query, boolean latest, Rules rules) {
    List<RelationId> relations = Rels.relations(query.rows());
    for (RelationId relation : relations) {
      if (rules.catalog().level() != Level.NEWEST && !rules.catalog().isTable(relation)) {
        // A cluster that stands still has not been able to log its upgrade.
        throw new Suspension(Suspension.UPGRADE, 0, 0, false)
            .error(rules.catalog().require(relation).name());
      }
      Suspension suspension = suspensionOf(relation, rules).orElse(null);
      if (suspension != null) {
        SqlException error = suspension.error(rules.catalog().require(relation).name());
        if (!suspension.keepsRows()
            || suspension.isPassing()
            || relations.stream()
                .anyMatch(other ->
                    !rules.plan().suspension(other).equals(Optional.of(suspension))
                        || !canShowLastVersion(
                            rules.catalog().require(other), suspension, rules))) {
          throw error;
        } else if (!latest) {
          throw error.withDetail(
              "After SET read_mode = 'latest', a query that selects _version can read its rows. "
                  + Suspension.REMEDY);
        }
        return Optional.of(suspension);
      }
    }
    return Optional.empty();
  }
}
