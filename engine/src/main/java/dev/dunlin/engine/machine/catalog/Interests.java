package dev.dunlin.engine.machine.catalog;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.QueryVersions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What each node has said that it wants of each relation's changes. */
final class Interests {
  private record Audience(long firstEpoch, Map<NodeId, Command.Interest> byNode) {}

  private final Map<RelationId, Audience> audiences = new TreeMap<>();

  /**
   * One wish for each relation that has been dropped, until any node withdraws it. So a start knows
   * that the room of its changes may yet have to be given back.
   */
  private final Map<RelationId, CatalogStateMachine.Dated> dropped = new TreeMap<>();

  void set(RelationId relation, NodeId node, Command.Interest interest, long firstEpoch) {
    Audience audience =
        audiences.computeIfAbsent(relation, _ -> new Audience(firstEpoch, new TreeMap<>()));
    if (interest == Command.Interest.NONE) {
      audience.byNode().remove(node);
      dropped.remove(relation);
    } else {
      audience.byNode().put(node, interest);
    }
    if (audience.byNode().isEmpty()) {
      audiences.remove(relation);
    }
  }

  void clear() {
    audiences.clear();
    dropped.clear();
  }

  /** One notice for each wish that stands. */
  List<CatalogStateMachine.Dated> standing() {
    List<CatalogStateMachine.Dated> standing = new ArrayList<>(dropped.values());
    audiences.forEach((relation, audience) ->
        audience
            .byNode()
            .forEach((node, interest) ->
                standing.add(
                    new CatalogStateMachine.Dated(
                        audience.firstEpoch(), new Command.Watch(node, 0, relation, interest)))));
    return standing;
  }

  /**
   * Forgets the relations that have been dropped, and says what is wanted of the rest. The changes
   * of one that gave way to other columns are still owed to the subscribers that are behind.
   */
  Watches watches(CatalogVersion catalog, Plan plan) {
    for (RelationId origin : List.copyOf(audiences.keySet())) {
      if (catalog.isDropped(origin) && catalog.successorOf(origin).isEmpty()) {
        Audience audience = requireNonNull(audiences.remove(origin));
        if (catalog.level().isAtLeast(Level.V8)) {
          NodeId node = audience.byNode().keySet().iterator().next();
          Command.Watch wish = new Command.Watch(node, 0, origin, Command.Interest.KEEP);
          dropped.put(origin, new CatalogStateMachine.Dated(audience.firstEpoch(), wish));
        }
      }
    }
    Watches watches =
        new Watches(
            new HashMap<>(),
            new LinkedHashSet<>(),
            new HashSet<>(),
            new HashMap<>(),
            List.copyOf(dropped.keySet()));
    Map<RelationId, Audience> all = withSuccessors(catalog);
    SinkRules.tablesToKeep(catalog).forEach((table, epoch) -> keepFrom(epoch, table, all));
    all.forEach((relation, audience) -> {
      if (catalog.isDropped(relation)) {
        watches.endedFrom().put(relation, audience.firstEpoch());
        return;
      }
      RelationId live = catalog.findByOrigin(relation).orElseThrow().id();
      int stage = catalog.isTable(live) ? Routes.TABLE_STAGE : plan.stageOf(live);
      List<NodeId> pushTo =
          audience.byNode().entrySet().stream()
              .filter(wish -> wish.getValue() == Command.Interest.PUSH)
              .map(Map.Entry::getKey)
              .toList();
      watches.byRelation().put(relation, new Watches.Watched(stage, audience.firstEpoch(), pushTo));
      if (stage != Routes.TABLE_STAGE) {
        watches.views().add(live);
      }
      if (!pushTo.isEmpty()) {
        watches.feeds().add(Routes.feedOf(stage));
      }
    });
    return watches;
  }

  /**
   * The subscribers of a view that got other columns will come for those, whose changes are
   * therefore kept from the first. That lasts as long as the old columns' audience does.
   */
  private Map<RelationId, Audience> withSuccessors(CatalogVersion catalog) {
    Map<RelationId, Audience> all = new TreeMap<>(audiences);
    audiences.forEach((origin, audience) -> {
      if (!catalog.isDropped(origin) || !catalog.level().isAtLeast(Level.V8)) {
        return;
      }
      QueryVersions versions = catalog.queryVersions(catalog.successorOf(origin).orElseThrow());
      long switched = versions.endOf(origin).orElseThrow();
      if (audience.firstEpoch() <= switched) {
        keepFrom(switched, versions.at(switched).origin(), all);
      }
    });
    return all;
  }

  private static void keepFrom(long epoch, RelationId relation, Map<RelationId, Audience> all) {
    all.merge(
        relation,
        new Audience(epoch, Map.of()),
        (own, _) -> new Audience(Math.min(own.firstEpoch(), epoch), own.byNode()));
  }
}
