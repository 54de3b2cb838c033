package dev.dunlin.engine;

import dev.dunlin.core.ShardId;
import dev.dunlin.engine.replica.shadow.ShardReplicas;
import dev.dunlin.log.InputLog;
import dev.dunlin.membership.MembershipThread;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds what this node can report of its replicas under one roster, so that the next can rely on
 * them.
 */
final class Custody {
  /** Every report leads to a vote. So a node holds one back this long, if more is to come. */
  private static final int GATHER_TICKS_MAX = 30;

  private final Seat seat;
  private final InputLog log;
  private final ShardReplicas shardReplicas;
  private final MembershipThread membership;

  private final Set<ShardId> chainsHeld = new HashSet<>();
  private final List<Shard> witnessedAsNewcomer;
  private int gatheringTicks;
  private List<ShardId> complete = List.of();
  private List<ShardId> warm = List.of();

  Custody(Seat seat, InputLog log, ShardReplicas shardReplicas, MembershipThread membership) {
    this.shardReplicas = shardReplicas;
    this.seat = seat;
    this.log = log;
    this.membership = membership;
    witnessedAsNewcomer =
        seat.roster.shards().stream()
            .filter(shard -> shard.witnesses().nodes().contains(seat.self))
            .filter(shard -> shard.active() && !shard.isVeteran(seat.self))
            .toList();
  }

  void holdsChain(ShardId shard, long safeCut) {
    chainsHeld.add(shard);
    shardReplicas.follow(shard, safeCut);
  }

  void tick() {
    List<ShardId> nowComplete = new ArrayList<>();
    List<ShardId> nowWarm = new ArrayList<>();
    boolean moreToCome = false;
    for (Shard shard : witnessedAsNewcomer) {
      if (log.isLevel(shard.id())) {
        nowComplete.add(shard.id());
      }
    }
    for (Shard shard : seat.ring.keptBy(seat.self)) {
      boolean owesOpening = shard.owner().equals(seat.self) && shard.witnesses().awaitOpening();
      if (shard.active() && (owesOpening || !shard.complete().contains(seat.self))) {
        if (isHeld(shard)) {
          nowComplete.add(shard.id());
        } else {
          moreToCome = true;
        }
      }
      List<ShardId> parts = ShardReplicas.awaitedOf(shard, seat.self);
      if (shard.active() && !parts.isEmpty()) {
        if (isHeld(shard) && parts.stream().allMatch(shardReplicas::isReady)) {
          nowWarm.add(shard.id());
        } else {
          moreToCome = true;
        }
      } else if (shardReplicas.isBestHeirOf(shard)) {
        nowWarm.add(shard.id());
      }
    }
    boolean hasNews = !nowComplete.equals(complete) || !nowWarm.equals(warm);
    if (hasNews && (!moreToCome || ++gatheringTicks > GATHER_TICKS_MAX)) {
      complete = nowComplete;
      warm = nowWarm;
      membership.report(seat.roster.number(), complete, warm);
    }
  }

  private boolean isHeld(Shard shard) {
    return chainsHeld.contains(shard.id()) && log.isLevel(shard.id());
  }
}
