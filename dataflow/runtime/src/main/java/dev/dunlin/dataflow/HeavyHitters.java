package dev.dunlin.dataflow;

/**
 * Tells which keys have more than a given share of the recent rows. It counts by hash, so now and
 * then a light key is taken for a heavy one.
 */
final class HeavyHitters {
  /** The counts are halved when a key with just that share would have this many rows. */
  private static final int ROWS_AT_SHARE = 32;

  private static final int COUNTERS_PER_SHARE = 16;
  private static final int COUNTERS_MAX = 1 << 16;

  private final double share;
  private final int[] counts;
  private long total;
  private long heavyCount;

  HeavyHitters(double share) {
    this.share = share;
    counts =
        new int
            [Integer.highestOneBit((int) Math.min(2 * COUNTERS_PER_SHARE / share, COUNTERS_MAX))];
  }

  void add(long[] hashes) {
    while (total * share > ROWS_AT_SHARE) {
      total /= 2;
      for (int counter = 0; counter < counts.length; counter++) {
        counts[counter] /= 2;
      }
    }
    for (long hash : hashes) {
      counts[(int) hash & (counts.length - 1)]++;
    }
    total += hashes.length;
    // A counter also holds its even part of all the light keys.
    heavyCount = Math.max(ROWS_AT_SHARE / 4, (long) (total * share) + total / counts.length);
  }

  boolean isHeavy(long hash) {
    return counts[(int) hash & (counts.length - 1)] > heavyCount;
  }
}
