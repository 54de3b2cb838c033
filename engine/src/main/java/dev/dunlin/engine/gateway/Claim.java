package dev.dunlin.engine.gateway;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Numbering;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A version that a client says it has seen. No client can have seen one past the version with every
 * saved write. But a node that has been voted out does not know it yet, so it doubts the client
 * only once it, or its host, has closed an epoch since.
 */
final class Claim {
  private final long version;

  /** A version that the cluster can make only after this node was asked. */
  private @Nullable CompletableFuture<Long> provenBy;

  Claim(long version) {
    this.version = version;
  }

  /** Whether the cluster has come that far. Throws once it is sure that no cluster has. */
  boolean isReached(Cluster cluster) {
    Numbering numbering = cluster.epochCatalog().catalog().numbering();
    if (version <= numbering.versionOf(cluster.openEpoch())) {
      return true;
    }
    if (provenBy == null) {
      provenBy = cluster.askVersionWithAllSaved().thenApply(open -> open + 1);
      var _ = provenBy.thenAccept(cluster::want);
    }
    if (cluster.finished() >= provenBy.getNow(Long.MAX_VALUE)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER,
          "version %d does not exist yet: the cluster is at %d"
              .formatted(version, numbering.versionOf(cluster.finished())));
    }

    return false;
  }

  /** The first epoch that is no earlier than the version. */
  long epoch(Numbering numbering) {
    return numbering.firstEpochFrom(version);
  }

  /** What was proven under one roster says nothing of the next. */
  void reset() {
    provenBy = null;
  }
}
