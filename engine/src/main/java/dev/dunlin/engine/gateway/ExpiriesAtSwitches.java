package dev.dunlin.engine.gateway;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.rules.EpochCatalog;
import dev.dunlin.engine.rules.ViewChange;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Remembers which rows of a view had expired when each of its query versions went live. The rules
 * have only today's horizons, by which a row that was deleted then may look expired.
 */
final class ExpiriesAtSwitches {
  private static final int KEPT_MAX = 50_000;

  private final SequencedMap<RelationId, Optional<ExpiredRows>> byView = new LinkedHashMap<>();
  private List<ViewChange> building = List.of();

  void note(EpochCatalog rules) {
    for (ViewChange change : building) {
      for (Relation.View view : change.views()) {
        if (!change.replaced().isEmpty()
            && !byView.containsKey(view.id())
            && rules.catalog().find(view.id()).orElse(null) instanceof Relation.View live) {
          byView.put(view.id(), ExpiredRows.of(live, rules, Long.MAX_VALUE));
        }
      }
    }
    building = rules.catalog().tableDates().hasRetention() ? rules.building() : List.of();
    while (byView.size() > KEPT_MAX) {
      byView.pollFirstEntry();
    }
  }

  /** Throws if this process has not seen the switch, and the horizon has moved since. */
  Optional<ExpiredRows> at(QueryVersions.Entry target, Relation.View live, EpochCatalog rules) {
    return Optional.ofNullable(byView.get(target.id()))
        .orElseGet(() -> ExpiredRows.of(live, rules, target.firstVersion()));
  }
}
