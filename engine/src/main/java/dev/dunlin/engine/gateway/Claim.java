package dev.dunlin.engine.gateway;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Numbering;

/**
 * A version that a client says it has seen. No client can have seen one past the version with every
 * saved write. But a node that has been voted out does not know it yet, so it doubts the client
 * only once it has closed an epoch of its own since.
 */
final class Claim {
  private final long version;
  private long provenBy = Long.MAX_VALUE;

  Claim(long version) {
    this.version = version;
  }

  /** Whether the cluster has come that far. Throws once it is sure that no cluster has. */
  boolean isReached(Cluster cluster) {
    Numbering numbering = cluster.epochCatalog().catalog().numbering();
    if (version <= numbering.versionOf(cluster.versionWithAllSaved())) {
      return true;
    }
    if (cluster.finished() >= provenBy) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER,
          "version %d does not exist yet: the cluster is at %d"
              .formatted(version, numbering.versionOf(cluster.finished())));
    }
    provenBy = Math.min(provenBy, cluster.versionWithAllSaved() + 1);
    cluster.want(provenBy);
    return false;
  }

  /** The first epoch that is no earlier than the version. */
  long epoch(Numbering numbering) {
    return numbering.firstEpochFrom(version);
  }

  /** What was proven under one roster says nothing of the next. */
  void reset() {
    provenBy = Long.MAX_VALUE;
  }
}
