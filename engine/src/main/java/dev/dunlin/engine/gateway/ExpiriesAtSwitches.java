package dev.dunlin.engine.gateway;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.LastRows;
import dev.dunlin.engine.machine.catalog.ViewChange;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;

/**
 * Remembers which rows of a view had expired when each of its query versions went live. The rules
 * have only today's horizons, by which a row that was deleted then may look expired.
 */
final class ExpiriesAtSwitches {
  private static final int KEPT_MAX = 50_000;

  /** A query version that took over with the same query, whose rows follow from these tables. */
  private record Rebuild(RelationId replaced, List<RelationId> tables) {}

  private record AtSwitch(Optional<ExpiredRows> expired, Optional<Rebuild> rebuild) {}

  private final SequencedMap<RelationId, AtSwitch> byView = new LinkedHashMap<>();
  private List<ViewChange> building = List.of();

  void note(EpochCatalog rules) {
    for (ViewChange change : building) {
      for (Relation.View view : change.views()) {
        if (!change.replaced().isEmpty()
            && !byView.containsKey(view.id())
            && rules.catalog().find(view.id()).orElse(null) instanceof Relation.View live) {
          byView.put(
              view.id(),
              new AtSwitch(
                  ExpiredRows.of(live, rules, Long.MAX_VALUE), rebuildOf(view, change, rules)));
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
        .map(AtSwitch::expired)
        .orElseGet(() -> ExpiredRows.of(live, rules, target.firstVersion()));
  }

  /**
   * Present if only writes and expiry can have made a difference between some last rows and a
   * switch. It asks whether there were any writes.
   */
  Optional<Question.Written> writesBetween(LastRows old, QueryVersions.Entry target) {
    return Optional.ofNullable(byView.get(target.id()))
        .flatMap(AtSwitch::rebuild)
        .filter(rebuild -> rebuild.replaced().equals(old.view()))
        .map(rebuild -> new Question.Written(rebuild.tables(), old.version()));
  }

  private static Optional<Rebuild> rebuildOf(
      Relation.View view, ViewChange change, EpochCatalog rules) {
    Set<RelationId> read = new TreeSet<>();
    rules.catalog().addWithInputs(view.id(), read);
    List<RelationId> tables =
        read.stream()
            .filter(id -> rules.catalog().find(id).orElse(null) instanceof Relation.Table)
            .toList();
    return change
        .replacedBy(view)
        .filter(old -> rules.plan().suspension(old.id()).isPresent())
        .filter(_ -> Collections.disjoint(read, rules.clock().readers()))
        .filter(_ -> change.keepsQueriesOf(read))
        .map(old -> new Rebuild(old.id(), tables));
  }
}
