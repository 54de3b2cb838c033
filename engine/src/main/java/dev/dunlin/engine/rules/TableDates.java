package dev.dunlin.engine.rules;

import dev.dunlin.core.RelationId;
import dev.dunlin.plan.Relation;
import java.util.Map;
import java.util.TreeMap;

/**
 * Since when tables have been as they are. Immutable.
 *
 * @param lastAltered the first version that has every ALTER TABLE so far
 * @param retainedFrom for each table with a retention, the first version since which it has had one
 */
public record TableDates(long lastAltered, Map<RelationId, Long> retainedFrom) {
  static final TableDates NONE = new TableDates(0, Map.of());

  public static final int EXPIRY_PERIOD_EPOCHS = 4;

  public boolean hasRetention() {
    return !retainedFrom.isEmpty();
  }

  /**
   * Whether an epoch is set aside for expiry. Such an epoch takes no write, so whatever leaves any
   * view in it leaves because of a retention. The rules of the epoch before are enough to tell, and
   * later rules never say yes where those said no.
   */
  public boolean isForExpiry(long epoch) {
    return epoch % EXPIRY_PERIOD_EPOCHS == 0
        && retainedFrom.values().stream().anyMatch(from -> from < epoch);
  }

  TableDates alteredAt(long version) {
    return new TableDates(version, retainedFrom);
  }

  TableDates with(Relation relation, long version) {
    if (!(relation instanceof Relation.Table table && table.options().retention().isPresent())) {
      return without(relation);
    }
    Map<RelationId, Long> more = new TreeMap<>(retainedFrom);
    more.putIfAbsent(table.id(), version);
    return new TableDates(lastAltered, more);
  }

  TableDates without(Relation relation) {
    Map<RelationId, Long> fewer = new TreeMap<>(retainedFrom);
    return fewer.remove(relation.id()) == null ? this : new TableDates(lastAltered, fewer);
  }
}
