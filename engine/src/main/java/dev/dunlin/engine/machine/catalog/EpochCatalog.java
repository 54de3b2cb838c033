package dev.dunlin.engine.machine.catalog;

import dev.dunlin.dataflow.Plan;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.SavedCatalog;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What governs an epoch: the outcome of every notice logged before it. Immutable.
 *
 * @param building the changes whose views are in the plan, and not in the catalog yet
 * @param postponed the next query versions that wait for an upgrade's rebuilds, by their tickets
 * @param recapped the first version after the last catalog snapshot, or 0
 * @param upgraded the first version after level 5, or 0 if formats 4 and 5 have made no relation
 * @param restored what a restore has brought of their writes. If any, {@code upgraded} is its end
 */
public record EpochCatalog(
    CatalogVersion catalog,
    Plan plan,
    Watches watches,
    List<ViewChange> building,
    Map<Long, Relation.View> postponed,
    long recapped,
    long upgraded,
    SavedCatalog.OldWrites restored,
    PartialVersions partialVersions,
    VersionClock clock,
    Horizons horizons,
    ShareWaits shareWaits) {
  /** Whether an epoch takes no write. The rules of the epoch before are enough to tell. */
  public boolean isSetAside(long epoch) {
    return catalog.tableDates().isForExpiry(epoch) || clock.isForTime(epoch);
  }

  /** The writes of formats 4 and 5 are all in the epochs before this one. */
  public long endOfOldWrites() {
    return catalog.level().isAtLeast(Level.V6) ? upgraded : Long.MAX_VALUE;
  }

  /** Those of the catalog, in its order. */
  public List<Relation.View> suspendedViews() {
    return plan.suspendedViews().stream()
        .flatMap(id -> catalog.find(id).stream())
        .sorted(catalog.inOrder())
        .filter(Relation.View.class::isInstance)
        .map(Relation.View.class::cast)
        .toList();
  }

  /** Those that are live or building, and not suspended. */
  public Stream<Relation.View> runningViews() {
    return Stream.concat(
            catalog.relations().stream()
                .filter(Relation.View.class::isInstance)
                .map(Relation.View.class::cast),
            building.stream().flatMap(change -> change.views().stream()))
        .filter(view -> plan.suspension(view.id()).isEmpty());
  }
}
