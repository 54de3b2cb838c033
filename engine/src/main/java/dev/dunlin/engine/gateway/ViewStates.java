package dev.dunlin.engine.gateway;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.PartialVersions;
import dev.dunlin.engine.machine.catalog.ViewChange;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** What clients are shown of views that are building or suspended. */
final class ViewStates {
  private ViewStates() {}

  /** Of the views that are being built. */
  static Map<RelationId, Double> progress(EpochCatalog epochCatalog) {
    Map<RelationId, Double> all = new HashMap<>();
    for (ViewChange change : epochCatalog.building()) {
      change.views().forEach(view -> all.put(view.id(), epochCatalog.plan().progress(view.id())));
    }
    return all;
  }

  static List<ViewState> of(EpochCatalog epochCatalog, BuildForecasts forecasts) {
    List<ViewState> states = new ArrayList<>();
    for (Relation relation : epochCatalog.catalog().relations()) {
      Suspension suspension = epochCatalog.plan().suspension(relation.id()).orElse(null);
      if (suspension != null && relation instanceof Relation.View view) {
        long last = suspension.lastVersion();
        boolean lived = canShowLastVersion(view, suspension, epochCatalog);
        states.add(
            new ViewState.Suspended(
                view,
                suspension.reason(),
                lived
                    ? OptionalLong.of(epochCatalog.catalog().numbering().versionOf(last))
                    : OptionalLong.empty()));
      }
    }
    for (ViewChange change : epochCatalog.building()) {
      for (Relation.View view : change.views()) {
        double progress = epochCatalog.plan().progress(view.id());
        states.add(new ViewState.Building(view, progress, forecasts.timeLeft(view.id(), progress)));
      }
    }
    for (Relation.View next : epochCatalog.postponed().values()) {
      if (epochCatalog.catalog().find(next.name()).orElse(null) instanceof Relation.View last
          && epochCatalog.building().stream().noneMatch(change -> change.replaces(last.id()))) {
        states.add(new ViewState.Building(next.succeeding(last), 0, Optional.empty()));
      }
    }
    return states;
  }

  /** Not if it was suspended before its first version, or in the middle of a large write. */
  private static boolean canShowLastVersion(
      Relation view, Suspension suspension, EpochCatalog epochCatalog) {
    PartialVersions partial = epochCatalog.partialVersions();
    return suspension.hasLastVersionFor(epochCatalog.catalog().firstVersion(view.id()))
        && partial.reachesBackTo(view.origin(), suspension.lastVersion())
        && !partial.isPartial(view.origin(), suspension.lastVersion());
  }

  /** Whether a query reads a view that is being built again, or is about to be. */
  static boolean awaitsRebuild(Query query, EpochCatalog epochCatalog) {
    return Rels.relations(query.rows()).stream()
        .anyMatch(view -> awaitsRebuild(view, epochCatalog));
  }

  static boolean awaitsRebuild(RelationId view, EpochCatalog epochCatalog) {
    return suspensionOf(view, epochCatalog)
        .filter(why ->
            why.isPassing()
                || (why.isDeferred()
                    && epochCatalog.building().stream().anyMatch(change -> change.replaces(view))))
        .isPresent();
  }

  /** Whether any view is still as an earlier release has built it. */
  static boolean isUpgrading(EpochCatalog epochCatalog) {
    return epochCatalog.catalog().relations().stream()
        .filter(Relation.View.class::isInstance)
        .anyMatch(view ->
            !epochCatalog.catalog().level().trustsViews()
                || suspensionOf(view.id(), epochCatalog)
                    .filter(why -> why.reason().equals(Suspension.UPGRADE))
                    .isPresent());
  }

  /** How the view of an origin is suspended, if it keeps its last rows until it is built again. */
  static Optional<Suspension> floodedWithRows(RelationId origin, EpochCatalog epochCatalog) {
    return epochCatalog
        .catalog()
        .findByOrigin(origin)
        .flatMap(view -> epochCatalog.plan().suspension(view.id()))
        .filter(why -> why.isPassing() && why.keepsRows());
  }

  /** The plan may still have a past query version, but a query of that is bound again. */
  private static Optional<Suspension> suspensionOf(RelationId view, EpochCatalog epochCatalog) {
    return epochCatalog
        .plan()
        .suspension(view)
        .filter(_ -> epochCatalog.catalog().find(view).isPresent());
  }

  /** The views among some relations, and those that they read at any depth. */
  static List<Relation.View> reachedFrom(List<RelationId> relations, Catalog catalog) {
    List<Relation.View> views = new ArrayList<>();
    Deque<RelationId> left = new ArrayDeque<>(relations);
    Set<RelationId> seen = new HashSet<>(left);
    while (!left.isEmpty()) {
      if (catalog.find(left.remove()).orElse(null) instanceof Relation.View view) {
        views.add(view);
        Rels.relations(view.query()).stream().filter(seen::add).forEach(left::add);
      }
    }
    return views;
  }

  static boolean readsSuspended(Query query, EpochCatalog epochCatalog) {
    return Rels.relations(query.rows()).stream()
        .anyMatch(view -> suspensionOf(view, epochCatalog).isPresent());
  }

  /**
   * How the views that a query reads are suspended, if any is. Their rows can be read only on their
   * own, and only by one who does not ask for every saved write.
   */
  static Optional<Suspension> suspension(Query query, boolean latest, EpochCatalog epochCatalog) {
    List<RelationId> relations = Rels.relations(query.rows());
    for (RelationId relation : relations) {
      if (!epochCatalog.catalog().level().trustsViews()
          && !epochCatalog.catalog().isTable(relation)) {
        // A cluster that stands still has not been able to log its upgrade.
        throw new Suspension(Suspension.UPGRADE, 0, 0, false)
            .error(epochCatalog.catalog().require(relation).name());
      }
      Suspension suspension = suspensionOf(relation, epochCatalog).orElse(null);
      if (suspension != null) {
        SqlException error = suspension.error(epochCatalog.catalog().require(relation).name());
        if (!suspension.keepsRows()
            || suspension.isPassing()
            || relations.stream()
                .anyMatch(other ->
                    !epochCatalog.plan().suspension(other).equals(Optional.of(suspension))
                        || !canShowLastVersion(
                            epochCatalog.catalog().require(other), suspension, epochCatalog))) {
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
