package dev.dunlin.engine.control;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.ZoneRuleDigest;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Suspends the views that were built under other time zone rules than this node has. All nodes have
 * the same rules, so those change only in a cold start, and one look in each routing term is
 * enough.
 */
final class OutdatedZones {
  private final Consumer<BuildOrder> log;
  private @Nullable List<RelationId> outdated;

  OutdatedZones(Consumer<BuildOrder> log) {
    this.log = log;
  }

  /** Says whether none is left that could be read. To be called while the cluster is live. */
  boolean settle(EpochCatalog epochCatalog) {
    if (outdated == null) {
      outdated =
          viewsOf(epochCatalog).filter(ZoneRuleDigest::hasChanged).map(Relation::id).toList();
      outdated.forEach(
          view -> log.accept(new BuildOrder.SuspendView(view, BuildOrder.Cause.NEW_ZONE_RULES)));
    }
    if (!outdated.isEmpty()) {
      outdated = viewsOf(epochCatalog).map(Relation::id).filter(outdated::contains).toList();
    }
    return outdated.isEmpty();
  }

  private static Stream<Relation.View> viewsOf(EpochCatalog epochCatalog) {
    return epochCatalog
        .runningViews()
        .filter(view -> view.text().zoneRules() != ZoneRuleDigest.NONE);
  }
}
