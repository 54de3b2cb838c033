package dev.dunlin.engine;

import dev.dunlin.checkpoint.Room;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.protocol.Shortage;
import dev.dunlin.engine.replica.resident.ResourcePressure;
import dev.dunlin.engine.waits.Starvation;
import dev.dunlin.membership.Fitness;
import dev.dunlin.membership.MembershipThread;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Holdings;
import dev.dunlin.overlay.Member;
import org.jspecify.annotations.Nullable;

/**
 * Gives up this node's shards when its disk or heap is full and most other nodes have room, since
 * one full node would stop every writer. If most have no room, moving would only fill them sooner.
 *
 * <p>For a full disk the node asks to be voted out, because it cannot keep replicas either. For a
 * full heap it asks to be marked slow, which moves only the shards that it owns. The node's other
 * reasons for those two requests pass through here too. Used on the event loop.
 */
final class Evacuation {

  /** A merge or a large read may take room for a moment. */
  private static final long FULL_TICKS_MIN = 5_000 / Engine.TICK_MILLIS;

  /** The heap empties once the shards have gone, so each stay without them is longer. */
  private static final long FIRST_REST_MILLIS = 60_000;

  private static final int REST_GROWTH = 4;
  private static final long REST_MILLIS_MAX = 3_600_000;

  private final Environment environment;
  private final MembershipThread membership;
  private final Starvation starvation = new Starvation();
  private boolean hasSpares;
  private Fitness health = Fitness.WELL;
  private boolean isStraggling;
  private boolean isStarved;
  private boolean isOutForDisk;
  private boolean isOutForHeap;
  private boolean isSpent;
  private boolean cannotLoad;
  private long fullDiskTicks;
  private long fullHeapTicks;
  private long restMillis = FIRST_REST_MILLIS;
  private long restsUntilMillis;

  Evacuation(Environment environment, MembershipThread membership) {
    this.environment = environment;
    this.membership = membership;
  }

  void setHealth(Fitness fitness) {
    health = fitness;
    publish();
  }

  void setStraggling(boolean straggling) {
    isStraggling = straggling && !hasSpares;
    publish();
  }

  void tick(@Nullable Seat seat, ResourcePressure pressure) {
    reviewDisk(seat, pressure);
    reviewHeap(seat, pressure);
    if (cannotLoad != environment.disks().room().holdsUpAnOwner()) {
      cannotLoad = !cannotLoad;
      announce(
          cannotLoad
              ? "this node hands its shards over: its disk has no room for their copies"
              : "no shard waits for this node's disk any longer");
    }
  }

  boolean isOutForDisk() {
    return isOutForDisk;
  }

  /**
   * Whether the node must take nothing more for its replicas. A new replica gets all that is not
   * yet in a safe checkpoint, and that cannot wait for room. If it stopped a node that was taken
   * back for its vote, the reads would stop too.
   */
  boolean reviewSpent(@Nullable Seat seat) {
    boolean isNowSpent =
        environment.disks().room().isInLastMargin(isSpent)
            && isOutForDisk
            && (isSpent || seat == null || onlyCatchesUp(seat));
    if (isSpent != isNowSpent) {
      isSpent = isNowSpent;
      announce(
          isSpent
              ? "this node keeps no replica: its disk is full. Writes need three other nodes, or room here"
              : "this node's disk has room for replicas again");
    }
    return isSpent;
  }

  private static boolean onlyCatchesUp(Seat seat) {
    Holdings holdings = Holdings.of(seat.roster, seat.self);
    return holdings.owned() == 0 && holdings.copying() > 0;
  }

  void reviewCpu(@Nullable Seat seat, Starvation.Race race, CatalogHistory catalogs) {
    hasSpares = seat == null ? hasSpares : seat.roster.hasGuests();

    Starvation.Reading reading =
        new Starvation.Reading(
            environment.eventLoop().nowMillis(),
            race,
            seat == null ? 0 : seat.roster.number(),
            catalogs.epochCatalog().catalog().relations().size(),
            seat != null && seat.roster.isSlow(seat.self));
    if (isStarved != starvation.judge(reading)) {
      isStarved = !isStarved;
      announce(
          isStarved
              ? "this node asks to hand its shard over to a spare that stays ahead of it. Its machine is %d%% busy"
                  .formatted(Math.round(100 * environment.machineLoad().getAsDouble()))
              : "this node may own a shard again");
    }
  }

  private void reviewDisk(@Nullable Seat seat, ResourcePressure pressure) {
    Room room = environment.disks().room();
    boolean shouldGo = room.isNearlyShort() && pressure.haveMostSpareDisk() && canBeSpared(seat);
    fullDiskTicks = shouldGo ? fullDiskTicks + 1 : 0;
    if (!isOutForDisk && fullDiskTicks >= FULL_TICKS_MIN) {
      isOutForDisk = true;
      announce(
          "this node asks to be voted out: its disk is nearly full, and others have room. It returns once %d MB are free"
              .formatted((2 * room.reserveBytes()) >> 20));
    } else if (isOutForDisk && room.canTake(0)) {
      isOutForDisk = false;
      announce("this node's disk has room again");
    }
  }

  private void reviewHeap(@Nullable Seat seat, ResourcePressure pressure) {
    long nowMillis = environment.eventLoop().nowMillis();
    // One node at a time, or a shard that fills any heap would pile all shards onto a few nodes.
    boolean shouldGo =
        seat != null
            && Shortage.STATE.isIn(pressure.shortages())
            && pressure.haveMostSpareMemory()
            && canBeSpared(seat)
            && seat.roster.members().stream().noneMatch(member -> member.isUp() && member.slow());
    fullHeapTicks = shouldGo ? fullHeapTicks + 1 : 0;
    if (!isOutForHeap && fullHeapTicks >= FULL_TICKS_MIN) {
      isOutForHeap = true;
      restsUntilMillis = nowMillis + restMillis;
      announce(
          "this node hands its shards over for at least %d s: its heap is full, and others have room"
              .formatted(restMillis / 1000));
      restMillis = Math.min(REST_MILLIS_MAX, REST_GROWTH * restMillis);
    } else if (isOutForHeap
        && nowMillis >= restsUntilMillis
        && !environment.memory().isNearlyFull().getAsBoolean()) {
      isOutForHeap = false;
      announce("this node's heap has room for shards again");
    }
  }

  private static boolean canBeSpared(@Nullable Seat seat) {
    return seat != null
        && seat.roster.members().stream().filter(Member::isUp).count() > Founding.GROUP_SIZE;
  }

  private void announce(String line) {
    environment.observer().log(line);
    publish();
  }

  private void publish() {
    membership.setFitness(isSpent ? Fitness.SPENT : isOutForDisk ? Fitness.FULL : health);
    membership.setSlow(isStraggling || isStarved || isOutForHeap || cannotLoad);
  }
}
