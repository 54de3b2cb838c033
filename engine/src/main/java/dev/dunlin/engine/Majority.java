package dev.dunlin.engine;

import dev.dunlin.core.NodeId;
import dev.dunlin.engine.gateway.Cluster;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Chooses how a gateway shows that it has {@linkplain Cluster#reachMajority reached a majority}.
 *
 * <p>Past one hop, a {@link RollCall} from every node would swamp the links. Barriers serve there:
 * a log closes an epoch only once this node's log has closed the last, and a quorum of its keepers
 * syncs that close. Which keepers is not known, so they are counted as few as they could be, and an
 * owner counts only if it has sent its part of the barrier itself. A guest's host stands in for it,
 * from the moment that it has heard the guest. The write route shows the same an epoch sooner: its
 * answers count the owners that have this node's rows, and their guests that have that epoch's
 * barrier.
 */
final class Majority {
  private final RollCall rollCall;
  private boolean needsRollCall;
  private int voterCount;
  private int fewestBehindBarrier;
  private long lastHeardOf;

  Majority(RollCall rollCall) {
    this.rollCall = rollCall;
  }

  void adopt(Roster roster) {
    voterCount = roster.voters().size();
    fewestBehindBarrier = fewestBehindBarrier(roster);
    needsRollCall = roster.places().radices().size() <= 1 || !isMajority(fewestBehindBarrier);
  }

  /** Takes a barrier, in which spares have spoken for so many shards. */
  void tookBarrier(long epoch, long standInCount) {
    if (isMajority(fewestBehindBarrier - standInCount)) {
      heardOf(epoch);
    }
  }

  /** A majority has heard of this epoch. */
  void heardOf(long epoch) {
    lastHeardOf = Math.max(lastHeardOf, epoch);
  }

  long lastHeardOf() {
    return lastHeardOf;
  }

  /**
   * Gives the test.
   *
   * @param openEpoch asks for an epoch that the log of this node or its host had open after this
   *     call
   * @param heardCount how many members a round of the write route has shown to have heard from this
   *     node since this call
   */
  BooleanSupplier reach(
      Cluster cluster, Supplier<CompletableFuture<Long>> openEpoch, IntSupplier heardCount) {
    if (needsRollCall) {
      return rollCall.ask();
    }
    CompletableFuture<Long> epoch = openEpoch.get().thenApply(open -> open + 1);
    var _ = epoch.thenAccept(cluster::want);
    return () -> lastHeardOf >= epoch.getNow(Long.MAX_VALUE) || isMajority(heardCount.getAsInt());
  }

  /**
   * No fewer nodes have heard of an epoch once every shard has committed its close. The owners all
   * have, and so have the replicas of narrow logs. Those may have filled some places in the wide
   * logs' quorums. The other places take the fewest nodes if the nodes that keep most logs fill
   * them.
   */
  static int fewestBehindBarrier(Roster roster) {
    Set<NodeId> certain = new HashSet<>();
    for (Shard shard : roster.shards()) {
      certain.addAll(shard.witnesses().quorum() == 0 ? shard.group() : List.of(shard.owner()));
    }
    long places = 0;
    Map<NodeId, Integer> logsByNode = new HashMap<>();
    for (Shard shard : roster.shards()) {
      List<NodeId> others =
          shard.keepers().stream().filter(node -> !certain.contains(node)).toList();
      int open = shard.witnesses().quorum() - (shard.keepers().size() - others.size());
      if (open > 0) {
        places += open;
        others.forEach(node -> logsByNode.merge(node, 1, Integer::sum));
      }
    }
    int count = certain.size();
    for (int logs : logsByNode.values().stream().sorted(Comparator.reverseOrder()).toList()) {
      count += places > 0 ? 1 : 0;
      places -= logs;
    }
    return count;
  }

  private boolean isMajority(long nodeCount) {
    return 2 * nodeCount > voterCount;
  }
}
