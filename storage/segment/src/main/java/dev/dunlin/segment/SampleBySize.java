package dev.dunlin.segment;

import dev.dunlin.core.Arc;
import java.util.ArrayList;
import java.util.List;

/**
 * Keys of a store, each picked with a chance that follows the size of its rows. An arc gives each
 * key the same chance, and so misses a few that hold most of the bytes. Rows that are in no run yet
 * are left out.
 *
 * @param keys a large one comes several times
 * @param bytesEach what each pick stands for, counted as by {@link #bytesOf}
 */
public record SampleBySize(List<Arc> keys, long bytesEach) {
  /** A block that is this many times the usual length ends with a wide row. */
  private static final int WIDE_BLOCKS = 2;

  private static final int PICKS_MAX = 256;

  /** A narrow row counts for more than its length, as it does in the cost of a scan. */
  public static long bytesOf(long rowCount, long length) {
    return Math.max(length, rowCount * SegmentSettings.ROW_BYTES);
  }

  static SampleBySize of(
      Sources sources, SegmentSettings settings, long bytesEachMin, boolean onlyWideRows) {
    long allBytes = sources.runs().stream().mapToLong(SampleBySize::bytesOf).sum();
    long bytesEach = Math.max(1, Math.max(bytesEachMin, allBytes / PICKS_MAX));
    List<Arc> keys = new ArrayList<>();
    long next = bytesEach / 2;
    for (Run run : sources.runs()) {
      long bytes = bytesOf(run);
      for (; next < bytes; next += bytesEach) {
        int number =
            run.blockAt((long) ((double) next / (double) bytes * (double) run.info.length()));
        if (!onlyWideRows || run.lengthOf(number) > WIDE_BLOCKS * settings.blockBytes()) {
          run.read(
              number,
              number + 1,
              block -> {
                long point = block.keyHash(block.rowCount - 1) & (Arc.TURN - 1);
                keys.add(new Arc(point, point + 1));
              });
        }
      }
      next -= bytes;
    }
    return new SampleBySize(keys, bytesEach);
  }

  private static long bytesOf(Run run) {
    return run.info.rowCount() == 0 ? 0 : bytesOf(run.info.rowCount(), run.info.length());
  }
}
