package dev.dunlin.engine.replica.resident;

import dev.dunlin.checkpoint.Room;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.api.MemoryUse;
import dev.dunlin.engine.machine.protocol.Shortage;
import dev.dunlin.engine.machine.shard.Footprint;
import dev.dunlin.overlay.Founding;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;

/**
 * Says what this node is short of, so that the cluster stops taking input in time. Used on the
 * event loop.
 */
public final class ResourcePressure {
  /** How much of what was seen before an epoch still counts after it. */
  private static final double KEPT_PART = 0.99;

  /** What was seen also fades over about so many rows. */
  private static final double FADING_ROWS = 50_000;

  /** As if so many more rows had cost nothing, so that one correction's storm is no trend. */
  private static final double FREE_ROWS = 1_000;

  /**
   * An operator with less than this part of the limit is not the cause, and then only writes stop.
   */
  private static final int BLAMED_PART = 8;

  /** However full the disks, since even an idle shard has some recent changes. */
  private static final long RECENT_BYTES_MIN = 1 << 20;

  /** Each disk gets the passes of about three owners, and an epoch has several stages. */
  private static final int PASSES_IN_ROOM = 4 * Founding.GROUP_SIZE;

  /**
   * Three owners' writes leave over half of the room, or deletes would find none at the reserve.
   */
  private static final int RECENT_IN_ROOM = 8;

  private static final long PASS_BYTES_MIN = 256 << 10;

  /** The joint limit on the heap still holds. */
  private static final double FAILOVER_GROWTH_MAX = 1.5;

  /** Rows that wait for a worker cause several times their size in changes. */
  private static final int ARREARS_IN_RECENT = 4;

  private static final long HOLD_LOG_GAP_MILLIS = 30_000;

  private final Environment environment;
  private final LocalShards localShards;

  private boolean isFull;
  private boolean isTight;
  private boolean isAnotherTight;
  private boolean isAnyOverRecent;
  private boolean isAnyDiskShort;
  private boolean isAnyDiskSpent;
  private long diskRoomBytes = Long.MAX_VALUE;
  private long absentDiskRoomBytes = Long.MAX_VALUE;
  private boolean hasRoomForBuilds = true;
  private long shortages;
  private boolean haveMostSpareDisk;
  private boolean haveMostSpareMemory;
  private boolean areMostShortOfCpu;
  private long recentBytes;
  private long arrearsBytes;
  private long keptHopBytes;
  private long nextHoldLogMillis = Long.MIN_VALUE;
  private long remedyPendingAt = Long.MIN_VALUE;
  private double inputRows;
  private double changeBytes;

  public ResourcePressure(Environment environment, LocalShards localShards) {
    this.environment = environment;
    this.localShards = localShards;
  }

  /** The {@link Shortage#bit bits} of the last review. */
  public long shortages() {
    return shortages;
  }

  /** The free bytes at which this node's disk stops writes. */
  public long reserveBytes() {
    return environment.disks().room().reserveBytes();
  }

  /** How many bytes of changes one row of input has lately caused, in tables and operators. */
  public double bytesCausedByRow() {
    return changeBytes / (inputRows + FREE_ROWS);
  }

  /** What more this node's shards may expire now. Writes stop earlier, so they cannot starve it. */
  public long diskBytesForExpiry() {
    return environment.disks().holdsExpiry().getAsBoolean()
        ? 0
        : diskRoomBytes / (RECENT_IN_ROOM / 2) - recentBytes;
  }

  /**
   * The last epoch in which a DROP or a delete had yet to show whether it frees enough disk. It is
   * kept here since this object outlasts the routing terms.
   */
  public long remedyPendingAt() {
    return remedyPendingAt;
  }

  public void setRemedyPendingAt(long epoch) {
    remedyPendingAt = epoch;
  }

  /** Whether most owners' disks could take more shards, when this node last heard. */
  public boolean haveMostSpareDisk() {
    return haveMostSpareDisk;
  }

  /** For a node that owns no shard, and so hears no barrier. */
  public void setMostHaveSpareDisk(boolean have) {
    haveMostSpareDisk = have;
  }

  /**
   * The room of a full node that the next failure would bring back. It bounds only recent changes.
   */
  public void setAbsentDiskRoomBytes(long bytes) {
    absentDiskRoomBytes = bytes;
  }

  /** Takes the size of the rows that wait for this owner, and that its spares are done with. */
  public void setArrearsBytes(long bytes) {
    arrearsBytes = bytes;
  }

  /** Takes the size of the messages that it keeps for runners which may ask. */
  public void setKeptHopBytes(long bytes) {
    keptHopBytes = bytes;
  }

  public boolean haveMostSpareMemory() {
    return haveMostSpareMemory;
  }

  /** Whether over half of the shards were short of CPU time, when this node last heard. */
  public boolean areMostShortOfCpu() {
    return areMostShortOfCpu;
  }

  /** Whether every disk has room beyond its reserve. */
  public boolean hasDiskRoom() {
    return !isAnyDiskShort;
  }

  /** Whether some disk has no room even for deletes, and no merge is about to give any back. */
  public boolean isAnyDiskSpent() {
    return isAnyDiskSpent;
  }

  /** Whether the disks have room for another step of a build or a move. */
  public boolean hasDiskForSteps() {
    boolean isDiskTheLimit = diskRoomBytes / RECENT_IN_ROOM < environment.memory().recentBytesMax();
    return diskRoomBytes > 0 && !(isDiskTheLimit && isAnyOverRecent);
  }

  /** Builds give way before writes have to. */
  public boolean hasRoomForBuilds() {
    return hasRoomForBuilds && (shortages & Shortage.STATE.bit()) == 0;
  }

  /**
   * The operator that is most to blame, if caches that cannot be evicted have passed their limit.
   * Its views are to go, so that all others can take writes.
   */
  public OptionalInt operatorToSuspend() {
    if (!isFull) {
      return OptionalInt.empty();
    }
    Map<Integer, Long> bytes = new TreeMap<>();
    localShards
        .ownedWorkers()
        .forEach(worker ->
            worker
                .admin()
                .pinned()
                .ifPresent(pinned -> bytes.merge(pinned.operator(), pinned.bytes(), Long::sum)));
    return bytes.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .filter(largest -> largest.getValue() > environment.memory().stateBytesMax() / BLAMED_PART)
        .stream()
        .mapToInt(Map.Entry::getKey)
        .findFirst();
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

  /** The same of any node, since a build's rows may pile up far from the node that paces it. */
  public boolean isAnyTight() {
    return isTight || isAnotherTight;
  }

  /** Takes the bits of all that any owner is short of. */
  public void heard(long clusterShortages) {
    haveMostSpareDisk = !Shortage.SPARE_DISK.isIn(clusterShortages);
    haveMostSpareMemory = !Shortage.SPARE_MEMORY.isIn(clusterShortages);
    areMostShortOfCpu = Shortage.areMostShortOfCpu(clusterShortages);
    diskRoomBytes = Shortage.diskRoomIn(clusterShortages);
    isAnyDiskShort = (clusterShortages & Shortage.DISK.bit()) != 0;
    isAnyDiskSpent = (clusterShortages & Shortage.DISK_FOR_DELETES.bit()) != 0;
    isAnyOverRecent = (clusterShortages & Shortage.RECENT.bit()) != 0;
    isAnotherTight = (clusterShortages & Shortage.RECENT_FOR_BUILDS.bit()) != 0;
  }

  /** Called once an epoch. */
  public void review() {
    Memory memory = environment.memory();
    long stateBytes = 0;
    recentBytes = 0;
    reviewCause();
    for (Footprint footprint : localShards.footprints()) {
      stateBytes += footprint.stateBytes();
      recentBytes += footprint.recentBytes();
    }
    long stateBytesMax = memory.stateBytesMax();
    reviewState(stateBytes, stateBytesMax);
    boolean isOverdrawn = reviewJointLimit(memory);

    hasRoomForBuilds = stateBytes < stateBytesMax / 16 * 15;
    // Recent changes have yet to be written.
    long onDiskBytesMax =
        Math.max(RECENT_BYTES_MIN, Math.min(diskRoomBytes, absentDiskRoomBytes) / RECENT_IN_ROOM);
    long recentBytesMax = Math.min(memory.recentBytesMax() / (isFull ? 2 : 1), onDiskBytesMax);
    Room room = environment.disks().room();
    // One small write can make views rewrite all their rows, which only a halt can stop.
    long passBytes =
        Math.min(diskRoomBytes, room.spareBytes())
            / PASSES_IN_ROOM
            / Math.max(1, localShards.owned().size());
    localShards
        .ownedWorkers()
        .forEach(worker -> worker.admin().limitByDisk(Math.max(PASS_BYTES_MIN, passBytes)));
    isTight = recentBytes > recentBytesMax / 2 || isOverdrawn;
    localShards.setTight(isTight);
    // The free bytes do not show these yet, and this disk gets as much from two other owners.
    // Past their floor, recent changes are bounded by the room itself.
    long unwrittenBytes = Founding.GROUP_SIZE * Math.min(recentBytes, 2 * RECENT_BYTES_MIN);
    // Inherited shards and copies borrow the room that is kept for a failover.
    double growth = Math.min(localShards.ownedOverShare(), FAILOVER_GROWTH_MAX);
    long ownedBytesMax = Math.min(Math.round(growth * (double) recentBytesMax), onDiskBytesMax);
    boolean holdsUpWrites =
        recentBytes - localShards.copiesRecentBytes() + ARREARS_IN_RECENT * arrearsBytes
                > ownedBytesMax
            || isOverdrawn;
    if (holdsUpWrites && !localShards.owned().isEmpty()) {
      logHold(ownedBytesMax);
    }
    // Each gateway bounds only its own writes, and a shard may get those of many.
    holdsUpWrites |=
        localShards.ownedWorkers().stream().mapToLong(each -> each.footprint().owedBytes()).sum()
            > memory.recentBytesMax();
    shortages =
        (room.isShort() ? Shortage.DISK.bit() : 0)
            | (room.isSpent() ? Shortage.DISK_FOR_DELETES.bit() : 0)
            | Shortage.ofDiskRoom(Math.max(0, room.spareBytes() - unwrittenBytes))
            | ((isFull && operatorToSuspend().isEmpty()) || memory.isNearlyFull().getAsBoolean()
                ? Shortage.STATE.bit()
                : 0)
            | (room.canTake(localShards.owned().size()) ? 0 : Shortage.SPARE_DISK.bit())
            | (stateBytes > stateBytesMax / 2 || memory.isNearlyFull().getAsBoolean()
                ? Shortage.SPARE_MEMORY.bit()
                : 0)
            | (isTight ? Shortage.RECENT_FOR_BUILDS.bit() : 0)
            | (holdsUpWrites ? Shortage.RECENT.bit() : 0);
  }

  private void logHold(long recentBytesMax) {
    long nowMillis = environment.eventLoop().nowMillis();
    if (nowMillis >= nextHoldLogMillis) {
      nextHoldLogMillis = nowMillis + HOLD_LOG_GAP_MILLIS;
      environment
          .observer()
          .log(
              "all writes wait for the next checkpoint: this node has %d MB of recent changes, and may have %d MB"
                  .formatted(
                      (recentBytes + ARREARS_IN_RECENT * arrearsBytes) >> 20,
                      recentBytesMax >> 20));
    }
  }

  /** Says whether writes are to wait for it. That helps only while they have much under way. */
  private boolean reviewJointLimit(Memory memory) {
    long waitingBytes = environment.network().waitingBytes();
    memory.of(MemoryUse.RECENT).set(recentBytes);
    memory.of(MemoryUse.LINKS).set(waitingBytes + keptHopBytes);
    memory
        .of(MemoryUse.PINNED_CACHES)
        .set(Math.max(0, localShards.unevictableBytes() - memory.cacheBytesMin()));
    return memory.of(MemoryUse.FIRM).isOverdrawn()
        && recentBytes + waitingBytes > memory.recentBytesMax() / 2;
  }

  private void reviewCause() {
    long newRows = localShards.footprints().stream().mapToLong(Footprint::takeInputRows).sum();
    long newBytes = localShards.footprints().stream().mapToLong(Footprint::takeChangeBytes).sum();
    // A build's rows come of no input, and have a pace of their own.
    if (localShards.catalogHistory().epochCatalog().building().isEmpty()) {
      double kept = KEPT_PART * FADING_ROWS / (FADING_ROWS + (double) newRows);
      inputRows = kept * inputRows + (double) newRows;
      changeBytes = kept * changeBytes + (double) newBytes;
    }
  }

  private void reviewState(long bytes, long bytesMax) {
    // It takes a little less to start again than to stop, so that it does not flap.
    if (isFull != bytes > bytesMax - (isFull ? bytesMax / 32 : 0)) {
      isFull = !isFull;
      environment
          .observer()
          .log(
              "its views need %d MB of memory in every epoch, and may take %d MB: %s"
                  .formatted(
                      bytes >> 20,
                      bytesMax >> 20,
                      isFull
                          ? "the largest is suspended. If none is large, all writes but deletes are refused until views are dropped or nodes added"
                          : "there is room again"));
    }
  }
}
