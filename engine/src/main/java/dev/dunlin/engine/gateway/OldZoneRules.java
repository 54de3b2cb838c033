package dev.dunlin.engine.gateway;

import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.ZoneRuleDigest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/**
 * A cluster that stands still cannot log that it suspends the views which were built under other
 * time zone rules. So each of its reads looks for them.
 */
final class OldZoneRules {
  private OldZoneRules() {}

  /** Throws if a query reads such a view, at any depth. */
  static void refuse(Query query, Catalog catalog) {
    Deque<RelationId> left = new ArrayDeque<>(Rels.relations(query.rows()));
    Set<RelationId> seen = new HashSet<>(left);
    while (!left.isEmpty()) {
      if (catalog.find(left.remove()).orElse(null) instanceof Relation.View view) {
        if (ZoneRuleDigest.hasChanged(view)) {
          throw new Suspension(BuildOrder.Cause.NEW_ZONE_RULES.reason, 0, 0, false)
              .error(view.name());
        }
        Rels.relations(view.query()).stream().filter(seen::add).forEach(left::add);
      }
    }
  }
}
