package dev.dunlin.engine;

import dev.dunlin.core.NodeId;
import dev.dunlin.engine.gateway.Cluster;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Chooses how a gateway shows that it has {@linkplain Cluster#reachMajority reached a majority}.
 *
 * <p>Past one hop, a {@link RollCall} from every node would swamp the links. Barriers serve there:
 * an owner closes an epoch only once it has heard that this node closed the last, and its followers
 * sync that close. The write route shows the same an epoch sooner: an owner answers its round, and
 * closes that epoch, only once it has this node's part.
 */
final class Majority {
  private final RollCall rollCall;
  private final CatalogHistory catalogHistory;
  private boolean needsRollCall;
  private boolean areOwnersMajority;

  Majority(RollCall rollCall, CatalogHistory catalogHistory) {
    this.rollCall = rollCall;
    this.catalogHistory = catalogHistory;
  }

  void adopt(Roster roster) {
    areOwnersMajority = isMajority(roster.shards().stream().map(Shard::owner), roster);
    needsRollCall =
        roster.places().radices().size() <= 1
            || !isMajority(roster.shards().stream().flatMap(one -> one.group().stream()), roster);
  }

  /**
   * The epochs are the last whose round of the write route this node has sent, and had answered.
   */
  BooleanSupplier reach(Cluster cluster, long sentEpoch, LongSupplier answeredEpoch) {
    if (needsRollCall) {
      return rollCall.ask();
    }
    long epoch = cluster.versionWithAllSaved() + 1;
    cluster.want(epoch);
    // A shard with no rows answers a round without its followers. Only the barrier speaks for them.
    boolean needsBarrier = !areOwnersMajority;
    return () -> {
      long answered = answeredEpoch.getAsLong();
      long current = catalogHistory.current();
      return current > epoch || (answered > sentEpoch && (!needsBarrier || current > answered));
    };
  }

  private static boolean isMajority(Stream<NodeId> nodes, Roster roster) {
    return 2 * nodes.distinct().count() > roster.voters().size();
  }
}
