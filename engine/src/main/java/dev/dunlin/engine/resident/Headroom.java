package dev.dunlin.engine.resident;

import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.message.Shortage;
import dev.dunlin.engine.shard.Footprint;

/**
 * Says what this node is short of, so that the cluster stops taking input in time. Used on the hub.
 */
public final class Headroom {
  /** How much of what was seen before an epoch still counts after it. */
  private static final double KEPT_PART = 0.99;

  /** What was seen also fades over about so many rows. */
  private static final double FADING_ROWS = 50_000;

  /** As if so many more rows had cost nothing, so that one correction's storm is no trend. */
  private static final double FREE_ROWS = 1_000;

  private final Environment environment;
  private final Residents residents;

  private boolean hasSpilled;
  private boolean isFull;
  private boolean isTight;
  private boolean hasRoomForBuilds = true;
  private long shortages;
  private double inputRows;
  private double changeBytes;

  public Headroom(Environment environment, Residents residents) {
    this.environment = environment;
    this.residents = residents;
  }

  /** The {@link Shortage#bit bits} of the last review. */
  public long shortages() {
    return shortages;
  }

  /** How many bytes of changes one row of input has lately caused, in tables and operators. */
  public double bytesCausedByRow() {
    return changeBytes / (inputRows + FREE_ROWS);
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
    reviewCause();
    for (Footprint footprint : residents.footprints()) {
      stateBytes += footprint.stateBytes();
      recentBytes += footprint.recentBytes();
    }
    long stateBytesMax = memory.stateBytesMax();
    reviewState(stateBytes, stateBytesMax);
    if (!hasSpilled && stateBytes > memory.hotBytesMax()) {
      hasSpilled = true;
      environment
          .observer()
          .log(
              "its tables and views take over %d MB of memory: the least used rows go to disk, which is slower. More memory or more nodes would avoid that"
                  .formatted(memory.hotBytesMax() >> 20));
    }
    hasRoomForBuilds = stateBytes < stateBytesMax / 16 * 15;
    long recentBytesMax = memory.recentBytesMax() / (isFull ? 2 : 1);
    isTight = recentBytes > recentBytesMax / 2;
    // Operators put off the input of versions that are still readable, and it is not state till
    // then.
    residents.setTight(isTight || stateBytes > stateBytesMax / 16 * 15);
    shortages =
        (environment.disks().isNearlyFull().getAsBoolean() ? Shortage.DISK.bit() : 0)
            | (isFull || memory.isNearlyFull().getAsBoolean() ? Shortage.STATE.bit() : 0)
            | (recentBytes > recentBytesMax ? Shortage.RECENT.bit() : 0);
  }

  private void reviewCause() {
    long newRows = residents.footprints().stream().mapToLong(Footprint::takeInputRows).sum();
    long newBytes = residents.footprints().stream().mapToLong(Footprint::takeChangeBytes).sum();
    // A build's rows come of no input, and have a pace of their own.
    if (residents.ledger().rules().building().isEmpty()) {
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
              "its tables and views take %d MB of memory that cannot go to disk, and may take %d MB: %s"
                  .formatted(
                      bytes >> 20,
                      bytesMax >> 20,
                      isFull
                          ? "the cluster refuses all writes but deletes. Delete rows, drop views or add nodes"
                          : "there is room for writes again"));
    }
  }
}
