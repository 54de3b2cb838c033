package dev.dunlin.engine.replica.epoch;

import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.protocol.Shortage;
import dev.dunlin.engine.replica.resident.ResourcePressure;
import java.util.List;

/**
 * What a node does while some disk of the cluster is nearly full: it limits what expiry may write,
 * gives up the changes that are kept for subscribers, and hurries the checkpoints that give room
 * back. Barriers tell every node what any node is short of.
 */
public final class DiskFullPolicy {
  /** Longer than an idle epoch, so that the last barrier to say so comes after the delete. */
  private static final long WANTS_DISK_MILLIS = 4_000;

  /**
   * For so many epochs a remedy of the last routing term counts. By then all disks are heard of.
   */
  private static final int REMEDY_EPOCHS = 16;

  /**
   * Cuts go on for this long after a shortage, which ends before all merges have freed their room.
   */
  private static final long TRAILING_CUTS_MILLIS = 10_000;

  private final CatalogHistory catalogs;
  private final Pace pace;
  private final ResourcePressure pressure;
  private final Expiry expiry;
  private final KeptChanges keptChanges;
  private long shortages;
  private List<Long> followersShortages = List.of();
  private long wantsDiskUntilMillis = Long.MIN_VALUE;
  private long cutsUntilMillis = Long.MIN_VALUE;
  private boolean hasHadRemedy;

  DiskFullPolicy(
      CatalogHistory catalogs,
      Pace pace,
      ResourcePressure pressure,
      Expiry expiry,
      KeptChanges keptChanges) {
    this.catalogs = catalogs;
    this.pace = pace;
    this.pressure = pressure;
    this.expiry = expiry;
    this.keptChanges = keptChanges;
  }

  /** What changes may still take on the fullest disk. */
  public long diskRoomBytes() {
    return Shortage.diskRoomIn(shortages);
  }

  /** Has the next barriers say so. */
  public void wantDiskForDeletes() {
    wantsDiskUntilMillis = pace.nowMillis() + WANTS_DISK_MILLIS;
  }

  /** What nodes that own no shard are short of. This node's barriers say so for them. */
  public void setFollowersShortages(List<Long> bits) {
    followersShortages = bits;
  }

  List<Long> followersShortages() {
    return followersShortages;
  }

  /** The bits of the last barrier. */
  public long shortages() {
    return shortages;
  }

  public boolean isShortOf(Shortage shortage) {
    return (shortages & shortage.bit()) != 0;
  }

  /** The bits for this node's next barrier. */
  long ownShortages() {
    return pressure.shortages()
        | (pace.nowMillis() < wantsDiskUntilMillis ? Shortage.DISK_AND_DELETING.bit() : 0);
  }

  /** Takes the bits of the barrier that has just made an epoch current. */
  void heard(long bits, long finished, long safeCut) {
    shortages = bits;
    pressure.heard(shortages);
    if (isShortOf(Shortage.DISK) || (isNearlyFull() && keptChanges.hasPendingRemedy(safeCut))) {
      cutsUntilMillis = pace.nowMillis() + TRAILING_CUTS_MILLIS;
    }
    if (pace.nowMillis() < cutsUntilMillis) {
      // Files are merged, and let go of, only as cuts get safe.
      pace.tookInput();
    }
    pressure.review();
    expiry.setRoom(pressure.diskBytesForExpiry());
    if (isShortOf(Shortage.DISK) && expiry.hasOldRows()) {
      wantDiskForDeletes();
    }
    reviewKeptChanges(catalogs.current() - 1, finished, safeCut);
    // Deletes wait for merges, which give room back only some cuts later.
    boolean awaitsMerges = diskRoomBytes() == 0 && !isShortOf(Shortage.DISK_FOR_DELETES);
    pace.setHurried(pressure.isTight() || awaitsMerges);
    // Writes are held back until a later barrier says that the memory is back.
    if (pressure.wantsEpochs() || awaitsMerges || isShortOf(Shortage.RECENT)) {
      pace.want(catalogs.current());
    }
  }

  /** Whether some disk is at its reserve, or has less than that to spare. */
  private boolean isNearlyFull() {
    return isShortOf(Shortage.DISK) || diskRoomBytes() < pressure.reserveBytes();
  }

  /** A remedy that the last routing term left pending is announced again, for all owners. */
  private void reviewKeptChanges(long closed, long finished, long safeCut) {
    keptChanges.review(
        catalogs.epochCatalog().watches(),
        closed,
        finished,
        shortages,
        isNearlyFull(),
        pace.nowMillis());
    if (keptChanges.hasPendingRemedy(safeCut)) {
      hasHadRemedy = true;
      pressure.setRemedyPendingAt(closed);
    } else if (hasHadRemedy) {
      pressure.setRemedyPendingAt(Long.MIN_VALUE);
    } else if (isNearlyFull() && closed - REMEDY_EPOCHS < pressure.remedyPendingAt()) {
      wantDiskForDeletes();
    }
  }
}
