package dev.dunlin.engine.gateway;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.VersionClock;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import java.util.List;

/**
 * Says whether the views that read {@code now()} are fresh. They are if their time is near that of
 * the clocks, or if it still moves, since a node logs only a time that it can confirm. Otherwise
 * they are as stale as in an outage, though the cluster is live. For the event loop.
 */
final class ViewTimeCheck {
  /** A time that only other nodes than the first shard's owner can confirm moves every 3 s. */
  private static final long STALL_MILLIS = 10_000;

  /** A moment by this node's monotonic clock, and by the cluster's epochs. */
  private record Moment(long millis, long epoch) {
    /** A pause passes only time, and a busy cluster only epochs. */
    boolean isLongAfter(Moment earlier) {
      return millis - earlier.millis > STALL_MILLIS
          && epoch - earlier.epoch > VersionClock.STALL_EPOCHS;
    }
  }

  private static final Moment NEVER = new Moment(Long.MIN_VALUE / 2, Long.MIN_VALUE / 2);

  private Moment last = NEVER;
  private Moment moved = NEVER;
  private Moment confirmed = NEVER;
  private long loggedMicros;
  private boolean isConfirmed = true;

  /** To be called as epochs finish. */
  void follow(Cluster cluster, long nowMillis) {
    Moment now = new Moment(nowMillis, cluster.currentEpoch());
    VersionClock clock = cluster.epochCatalog().clock();
    // A node that has only just started, or has been away, cannot tell when the time has moved.
    boolean wasAway = now.isLongAfter(last);
    if (clock.micros() != loggedMicros && !wasAway) {
      moved = now;
    }
    long lagMicros = cluster.time().latestMicros() - clock.micros();
    isConfirmed =
        !clock.isRead()
            || (lagMicros >= -ClusterTime.SPREAD_MICROS_MAX
                && (lagMicros <= ClusterTime.SPREAD_MICROS_MAX || !now.isLongAfter(moved)));
    if (isConfirmed || wasAway) {
      confirmed = now;
    }
    loggedMicros = clock.micros();
    last = now;
  }

  /** Whether one of some relations rests on a time that is not confirmed. */
  boolean isStale(List<RelationId> relations, Catalog catalog) {
    return !isConfirmed
        && ViewStates.reachedFrom(relations, catalog).stream().anyMatch(VersionClock::isReadBy);
  }

  /** The same, for longer than the time takes to catch up after an outage. */
  boolean staysStale(RelationId origin, EpochCatalog rules) {
    return last.isLongAfter(confirmed)
        && isStale(
            rules.catalog().findByOrigin(origin).map(Relation::id).stream().toList(),
            rules.catalog());
  }

  static SqlException error() {
    return new SqlException(
            SqlState.UNAVAILABLE,
            "the views that read now() stand still, since the nodes' clocks do not confirm their time")
        .withDetail("Set the clocks right, or start the nodes that are down.");
  }
}
