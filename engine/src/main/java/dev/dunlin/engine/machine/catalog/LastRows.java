package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows that a query version had at its end, which the shards still keep. A subscriber that has
 * just those gets its difference to the next query version from them, however large that is.
 *
 * @param view the id of that query version, or of {@linkplain Plan#copyOf its copy}
 * @param version the last that it has
 * @param until where the next query version took over, or the highest long while none has
 */
public record LastRows(RelationId view, long version, long until) {
  /** Each is a whole result on disk, so a view keeps those of so many past query versions. */
  private static final int PAST_MAX = 4;

  /** Those of a live relation and of its past query versions, the oldest first. */
  public static List<LastRows> of(Relation live, EpochCatalog epochCatalog) {
    QueryVersions versions = epochCatalog.catalog().queryVersions(live);
    int count = versions.entries().size();
    List<LastRows> kept = new ArrayList<>(0);
    for (int place = Math.max(0, count - 1 - PAST_MAX); place < count; place++) {
      QueryVersions.Entry entry = versions.entries().get(place);
      long until = versions.end(place);
      RelationId copy = Plan.copyOf(entry.id());
      boolean isCopied =
          until != Long.MAX_VALUE && epochCatalog.plan().suspension(copy).isPresent();
      RelationId holder = isCopied ? copy : entry.id();
      epochCatalog
          .plan()
          .suspension(holder)
          .filter(why -> why.keepsRows() && entry.origin().equals(live.origin()))
          .filter(why -> why.lastVersion() >= entry.firstVersion())
          .filter(why -> why.isPassing() || until != Long.MAX_VALUE)
          .ifPresent(why -> kept.add(new LastRows(holder, why.lastVersion(), until)));
    }
    return kept;
  }

  public boolean isPast() {
    return until != Long.MAX_VALUE;
  }
}
