package dev.dunlin.checkpoint;

import dev.dunlin.segment.MergePolicy;
import dev.dunlin.segment.SegmentSettings;

/**
 * The thresholds of {@link Checkpoints}. Nodes need not agree on them.
 *
 * @param pieceBytes how much one message carries
 * @param packedBytesMax a longer delta gets a file of its own
 * @param packBytes a file of short deltas is closed once it is this long
 * @param historyBytesPerSecond how fast a node copies what nobody is waiting for
 * @param cutsKept how many safe cuts before the newest can still be opened
 */
public record CheckpointSettings(
    int pieceBytes,
    int packedBytesMax,
    long packBytes,
    long historyBytesPerSecond,
    int cutsKept,
    MergePolicy merges,
    SegmentSettings segments) {
  public static final CheckpointSettings DEFAULT =
      new CheckpointSettings(
          1 << 20, 8 << 20, 32 << 20, 150_000_000, 2, MergePolicy.DEFAULT, SegmentSettings.DEFAULT);

  /** So low that a few hundred rows reach every one. For simulations. */
  public static final CheckpointSettings TINY =
      new CheckpointSettings(512, 1024, 4096, 200_000, 1, MergePolicy.TINY, SegmentSettings.TINY);

  /** These, with no more sorted or gathered at once than suits a heap of this size. */
  public CheckpointSettings within(long heapBytes) {
    return new CheckpointSettings(
        pieceBytes,
        (int) Math.min(packedBytesMax, heapBytes / 128),
        packBytes,
        historyBytesPerSecond,
        cutsKept,
        merges,
        segments.within(heapBytes));
  }
}
