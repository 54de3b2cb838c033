package dev.dunlin.engine.resident;

import dev.dunlin.core.NodeId;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.message.Shortage;
import dev.dunlin.engine.shard.Footprint;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import java.util.HashMap;
import java.util.Map;

/**
 * Says what this node is short of, so that the cluster stops taking input in time. Used on the hub.
 */
public final class Headroom {
  private final Environment environment;
  private final Residents residents;

  /** How many times as many shards it would own if its closest mate failed. */
  private double takeOverFactor = 1;

  private boolean isFull;
  private boolean isTight;
  private boolean hasRoomForBuilds = true;
  private long shortages;

  public Headroom(Environment environment, Residents residents) {
    this.environment = environment;
    this.residents = residents;
  }

  /** Each of a failed node's shards goes to one of its two other replicas. */
  public void adopt(Ring ring, NodeId self) {
    Map<NodeId, Integer> keptFor = new HashMap<>();
    for (Shard shard : ring.keptBy(self)) {
      keptFor.merge(shard.owner(), 1, Integer::sum);
    }
    int owned = Math.max(1, keptFor.getOrDefault(self, 0));
    keptFor.remove(self);
    int most = keptFor.values().stream().reduce(0, Math::max);
    takeOverFactor = 1 + (double) Math.ceilDiv(most, 2) / owned;
    review();
  }

  /** The {@link Shortage#bit bits} of the last review. */
  public long shortages() {
    return shortages;
  }

  /** Builds give way before writes have to. */
  public boolean hasRoomForBuilds() {
    return hasRoomForBuilds && (shortages & Shortage.STATE.bit()) == 0;
  }

  /** Whether it should let go of recent changes as early as it can. */
  public boolean isTight() {
    return isTight;
  }

  /**
   * Whether it waits for memory that comes back only as epochs pass. Operators take deletes late.
   */
  public boolean wantsEpochs() {
    return isTight || isFull;
  }

  /** Called once an epoch. */
  public void review() {
    Memory memory = environment.memory();
    long stateBytes = 0;
    long recentBytes = 0;
    for (Footprint footprint : residents.footprints()) {
      stateBytes += footprint.stateBytes();
      recentBytes += footprint.recentBytes();
    }
    long stateBytesMax = (long) (memory.stateBytesMax() / takeOverFactor);
    reviewState(stateBytes, stateBytesMax);
    hasRoomForBuilds = stateBytes < stateBytesMax / 8 * 7;
    long recentBytesMax = memory.recentBytesMax() / (isFull ? 2 : 1);
    isTight = recentBytes > recentBytesMax / 2;
    // Operators put off the input of versions that are still readable, and it is not state till
    // then.
    residents.setTight(isTight || stateBytes > stateBytesMax / 4 * 3);
    shortages =
        (environment.disks().isNearlyFull().getAsBoolean() ? Shortage.DISK.bit() : 0)
            | (isFull || memory.isNearlyFull().getAsBoolean() ? Shortage.STATE.bit() : 0)
            | (recentBytes > recentBytesMax ? Shortage.RECENT.bit() : 0);
  }

  private void reviewState(long bytes, long bytesMax) {
    // It takes a little less to start again than to stop, so that it does not flap.
    if (isFull != bytes > bytesMax - (isFull ? bytesMax / 32 : 0)) {
      isFull = !isFull;
      environment
          .observer()
          .log(
              "its tables and views take %d MB of memory, and may take %d MB: %s"
                  .formatted(
                      bytes >> 20,
                      bytesMax >> 20,
                      isFull
                          ? "the cluster refuses all writes but deletes"
                          : "there is room for writes again"));
    }
  }
}
