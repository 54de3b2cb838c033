package dev.dunlin.checkpoint;

import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Shares out the free bytes of a node's disk, so that work which can wait never takes the room of
 * work that was acknowledged. Any thread may ask, and the checkpoints' thread books.
 *
 * <pre>
 * inserts and builds       stop at the reserve
 * copies                   leave one more margin than deletes, since they give nothing back
 * deletes and expiry       leave a margin, and enough to merge the largest shard
 * merges                   leave half a margin. At the reserve, large ones must free something
 * the log, new deltas      never stop
 * </pre>
 *
 * <p>A delete first takes room, and gives it back only in a merge that writes the shard's other
 * rows again. Hence the largest shard.
 */
public final class Room {
  private static final long LOG_SEGMENT_BYTES_MIN = 2 << 20;
  private static final long MARGIN_BYTES_MAX = 256L << 20;

  /** A merge that has ended gives its room back some cuts later. */
  private static final long PATIENCE_MILLIS = 20_000;

  /** However full the disk, a merge that drops much and writes little may have one such part. */
  private static final int LAST_ROOM_PARTS = 8;

  enum Use {
    COPY,
    MERGE,
    MERGE_FOR_ROOM
  }

  /** Room that is kept for a file while it is written. */
  final class Claim {
    private final long floorBytes;
    private final long bytes;
    private long leftBytes;

    private Claim(long bytes, long floorBytes) {
      this.bytes = bytes;
      leftBytes = bytes;
      this.floorBytes = floorBytes;
      book(bytes);
    }

    /** The file has so many bytes by now, which the free bytes show. */
    void wrote(long fileBytes) {
      long left = Math.clamp(bytes - fileBytes, 0, leftBytes);
      book(left - leftBytes);
      leftBytes = left;
    }

    /** Whether the work must be given up, as when another program has taken its room. */
    boolean isOverdrawn() {
      return freeBytes.getAsLong() < floorBytes;
    }

    void release() {
      wrote(bytes);
    }
  }

  private final LongSupplier freeBytes;
  private final long reserveBytesMin;
  private final long marginBytes;

  private long hopefulAtMillis = Long.MIN_VALUE;
  private volatile long claimedBytes;
  private volatile long largestShardBytes;
  private volatile boolean isShort;
  private volatile boolean isSpent;
  private volatile boolean holdsUpAnOwner;

  public Room(LongSupplier freeBytes, long reserveBytesMin) {
    this.freeBytes = freeBytes;
    this.reserveBytesMin = reserveBytesMin;
    marginBytes = Math.min(MARGIN_BYTES_MAX, reserveBytesMin / 4);
  }

  public long reserveBytes() {
    return Math.max(reserveBytesMin, largestShardBytes + 3 * marginBytes);
  }

  /** The log gives room back only in whole segments, so two must fit in what merges leave. */
  public long logSegmentBytesMax() {
    return Math.max(LOG_SEGMENT_BYTES_MIN, marginBytes / 4);
  }

  /** Whether the reserve has been reached. It takes a little more to leave it, against flapping. */
  public boolean isShort() {
    long reserve = reserveBytes();
    boolean isNowShort = freeBytes.getAsLong() - reserve < (isShort ? reserve / 8 : 0);
    isShort = isNowShort;
    return isNowShort;
  }

  /** Whether the reserve is close enough that others should take the node's shards, if they can. */
  public boolean isNearlyShort() {
    return freeBytes.getAsLong() < reserveBytes() + reserveBytes() / 4;
  }

  /** Whether it would be far from the reserve with so many more shards like its largest. */
  public boolean canTake(int shardCount) {
    return freeBytes.getAsLong() / 2 >= reserveBytes() + shardCount * largestShardBytes;
  }

  /** What changes may still take, deletes among them. */
  public long spareBytes() {
    return Math.max(
        0, freeBytes.getAsLong() - marginBytes - Math.max(largestShardBytes, claimedBytes));
  }

  /** Whether nothing is spare, and no merge is about to mend that. */
  public boolean isSpent() {
    return isSpent && spareBytes() == 0;
  }

  /** Whether less than a margin is left. It takes a little more to end that, against flapping. */
  public boolean isInLastMargin(boolean wasSo) {
    return freeBytes.getAsLong() < marginBytes + (wasSo ? marginBytes / 8 : 0);
  }

  /** Whether changes could take a margin or more. */
  public boolean hasMarginToSpare() {
    return spareBytes() >= marginBytes;
  }

  /** Whether a shard that this node owns cannot be opened, since its copy waits for room. */
  public boolean holdsUpAnOwner() {
    return holdsUpAnOwner;
  }

  void setHoldsUpAnOwner(boolean holdsUp) {
    holdsUpAnOwner = holdsUp;
  }

  /** For a copy that makes its shard so large, which may then be the largest. */
  Optional<Claim> claimCopy(long bytes, long shardBytes) {
    long largest = largestShardBytes;
    if (bytes + Math.max(0, shardBytes - largest) > claimableBytes(Use.COPY)) {
      return Optional.empty();
    }
    largestShardBytes = Math.max(largest, shardBytes);
    return claim(Use.COPY, bytes);
  }

  /** What one more merge or copy may take. */
  long claimableBytes(Use use) {
    long free = freeBytes.getAsLong();
    long aboveFloor = free - marginBytes / 2;
    return switch (use) {
          case COPY -> free - 2 * marginBytes - largestShardBytes;
          // Shards fall due together, and writes would wait until all were done.
          case MERGE ->
              claimedBytes == 0 ? Math.min(aboveFloor, tidyingBytesMax()) : free - reserveBytes();
          case MERGE_FOR_ROOM -> Math.max(aboveFloor, free / LAST_ROOM_PARTS);
        }
        - claimedBytes;
  }

  /** At the reserve, deletes would wait for each large merge that frees nothing, on every node. */
  private long tidyingBytesMax() {
    return isShort() ? Math.max(marginBytes, spareBytes()) / 2 : Long.MAX_VALUE;
  }

  Optional<Claim> claim(Use use, long bytes) {
    if (bytes > claimableBytes(use)) {
      return Optional.empty();
    }
    long floorBytes = marginBytes / 2;
    Claim claim =
        new Claim(
            bytes,
            use == Use.MERGE_FOR_ROOM
                ? Math.min(floorBytes, freeBytes.getAsLong() / 2)
                : floorBytes);
    return Optional.of(claim);
  }

  Claim noClaim() {
    return new Claim(0, Long.MIN_VALUE);
  }

  /** To be called about once a second. */
  void review(long largestShard, boolean isMergingGarbage, long nowMillis) {
    largestShardBytes = largestShard;
    if (isMergingGarbage || spareBytes() > 0 || hopefulAtMillis == Long.MIN_VALUE) {
      hopefulAtMillis = nowMillis;
    }
    isSpent = nowMillis - hopefulAtMillis > PATIENCE_MILLIS;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the checkpoints' thread writes it.
  private void book(long bytes) {
    claimedBytes += bytes;
  }
}
