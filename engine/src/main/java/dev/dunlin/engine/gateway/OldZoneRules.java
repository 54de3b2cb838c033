package dev.dunlin.engine.gateway;

import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.ZoneRuleDigest;

/**
 * A cluster that stands still cannot log that it suspends the views which were built under other
 * time zone rules. So each of its reads looks for them.
 */
final class OldZoneRules {
  private OldZoneRules() {}

  /** Throws if a query reads such a view, at any depth. */
  static void refuse(Query query, Catalog catalog) {
    for (Relation.View view : ViewStates.reachedFrom(Rels.relations(query.rows()), catalog)) {
      if (ZoneRuleDigest.hasChanged(view)) {
        throw new Suspension(BuildOrder.Cause.NEW_ZONE_RULES.reason, 0, 0, false)
            .error(view.name());
      }
    }
  }
}
