package dev.dunlin.store;

/**
 * The sizes in which a shard spills. They shrink with a tiny budget, so that a test with a few rows
 * has many blocks, segments and steps.
 *
 * @param stepBytes the memory that one step of work frees
 * @param blockBytes the decoded rows of one read
 * @param bufferBytes the decoded rows that may wait to be written
 * @param keyBytesMax the largest group or partition that may go to disk, since it comes back whole
 */
record Grain(int stepBytes, int blockBytes, int pageBytes, long bufferBytes, long keyBytesMax) {
  static Grain of(long budgetBytes) {
    int step = Math.clamp(budgetBytes / 64, 256, 192 << 10);
    return new Grain(
        step,
        Math.max(64, step / 12),
        Integer.highestOneBit(step / 8),
        Math.clamp(budgetBytes / 32, 1024, 16 << 20),
        Math.max(4096, budgetBytes / 64));
  }

  /** About how many blocks one step reads. */
  int stepBlocks() {
    return 4 * stepBytes / blockBytes;
  }
}
