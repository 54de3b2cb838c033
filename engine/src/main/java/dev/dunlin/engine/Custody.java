package dev.dunlin.engine;

import dev.dunlin.core.ShardId;
import dev.dunlin.engine.resident.Residents;
import dev.dunlin.engine.resident.WarmUp;
import dev.dunlin.log.InputLog;
import dev.dunlin.membership.Sentry;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds what this node can report of its replicas under one roster, so that the next can rely on
 * them.
 */
final class Custody {
  /** Every report leads to a vote. So a node reports all at once, or this late. */
  private static final int GATHER_TICKS_MAX = 50;

  private static final int REST_TICKS_MAX = 200;

  private final Seat seat;
  private final InputLog log;
  private final Residents residents;
  private final WarmUp warmUp;
  private final Sentry membership;

  /** The safe cut that each chain reached first under this roster. */
  private final Map<ShardId, Long> chainsHeld = new HashMap<>();

  private final boolean restsBetweenSteps;
  private int ticks;
  private int firstHeldTick;
  private int restedTick = REST_TICKS_MAX;

  private int gatheringTicks;
  private List<ShardId> complete = List.of();
  private List<ShardId> warm = List.of();

  Custody(Seat seat, InputLog log, Residents residents, WarmUp warmUp, Sentry membership) {
    this.warmUp = warmUp;
    this.seat = seat;
    this.log = log;
    this.residents = residents;
    this.membership = membership;
    restsBetweenSteps =
        seat.roster.isRearranging() && seat.roster.members().stream().noneMatch(Member::stopping);
  }

  void holdsChain(ShardId shard, long safeCut) {
    if (chainsHeld.isEmpty()) {
      firstHeldTick = ticks;
    }
    if (safeCut > chainsHeld.computeIfAbsent(shard, _ -> safeCut)) {
      restedTick = Math.min(restedTick, 2 * ticks - firstHeldTick);
    }
    toWarm(seat.ring.shard(shard)).forEach(part -> residents.follow(part, safeCut));
  }

  void tick() {
    seat.ring.keptBy(seat.self).stream()
        .filter(shard -> shard.successor().equals(Optional.of(seat.self)) && isPrepared(shard))
        .findFirst()
        .ifPresent(shard -> warmUp.advance(seat.ring, shard));
    // A move holds the versions up. So the next waits until a cut has become safe, which shows that
    // every shard has caught up, and then for as long again.
    if (++ticks < restedTick && restsBetweenSteps) {
      return;
    }

    List<ShardId> nowComplete = new ArrayList<>();
    List<ShardId> nowWarm = new ArrayList<>();
    boolean moreToCome = false;
    for (Shard shard : seat.ring.keptBy(seat.self)) {
      if (shard.active() && !shard.complete().contains(seat.self)) {
        if (isHeld(shard)) {
          nowComplete.add(shard.id());
        } else {
          moreToCome = true;
        }
      }
      if (shard.active() && !toWarm(shard).isEmpty()) {
        if (isPrepared(shard) && warmUp.isDone()) {
          nowWarm.add(shard.id());
        } else {
          moreToCome = true;
        }
      }
    }
    if (moreToCome && ++gatheringTicks < GATHER_TICKS_MAX) {
      return;
    }
    if (!nowComplete.equals(complete) || !nowWarm.equals(warm)) {
      complete = nowComplete;
      warm = nowWarm;
      membership.report(seat.roster.number(), complete, warm);
    }
  }

  private boolean isHeld(Shard shard) {
    return chainsHeld.containsKey(shard.id()) && log.isLevel(shard.id());
  }

  private boolean isPrepared(Shard shard) {
    return isHeld(shard) && toWarm(shard).stream().allMatch(residents::isWarm);
  }

  /** What this node is to have in memory for a shard, besides what it runs. */
  private List<ShardId> toWarm(Shard shard) {
    if (shard.splitting() && shard.owner().equals(seat.self)) {
      return shard.id().halves();
    }
    return shard.successor().equals(Optional.of(seat.self)) ? List.of(shard.id()) : List.of();
  }
}
