package dev.dunlin.checkpoint;

/**
 * The thresholds of {@link Checkpoints}. Nodes need not agree on them.
 *
 * @param pieceBytes how much one message carries, and one step of a read or a compaction takes in
 * @param packedBytesMax a longer delta gets a file of its own
 * @param packBytes a file of short deltas is closed once it is this long
 * @param historyBytesPerSecond how fast a node copies what nobody is waiting for
 * @param cutsKept how many of the newest safe deltas stay out of a compaction
 * @param deltaChargeBytes what a delta weighs on top of its length, so that empty ones are
 *     compacted too
 * @param compactionFloorBytes the least weight of deltas that is worth a compaction
 * @param compactionGrowth how many times the last compaction's length they must weigh, too
 * @param partitionBytes how many stored bytes of one store are folded at once
 */
public record CheckpointSettings(
    int pieceBytes,
    int packedBytesMax,
    long packBytes,
    long historyBytesPerSecond,
    int cutsKept,
    long deltaChargeBytes,
    long compactionFloorBytes,
    int compactionGrowth,
    long partitionBytes) {
  public static final CheckpointSettings DEFAULT =
      new CheckpointSettings(
          1 << 20, 8 << 20, 32 << 20, 50_000_000, 4, 64 << 10, 64 << 20, 3, 2 << 20);

  /** These, with no more folded at once than suits a heap of this size. */
  public CheckpointSettings within(long heapBytes) {
    return new CheckpointSettings(
        pieceBytes,
        packedBytesMax,
        packBytes,
        historyBytesPerSecond,
        cutsKept,
        deltaChargeBytes,
        compactionFloorBytes,
        compactionGrowth,
        Math.min(partitionBytes, heapBytes / 1024));
  }

  /** So low that a few hundred rows reach every one. For simulations. */
  public static final CheckpointSettings TINY =
      new CheckpointSettings(512, 1024, 4096, 200_000, 1, 256, 2048, 1, 256);
}
