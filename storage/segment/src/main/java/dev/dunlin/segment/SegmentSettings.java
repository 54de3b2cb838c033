package dev.dunlin.segment;

/**
 * The sizes of an LSM tree's parts. Nodes need not agree on them.
 *
 * @param blockRows the most rows in a block, which is what a lookup reads
 * @param memtableRows a store's recent rows are sorted and encoded once there are this many
 * @param stepRows about how many rows one step of a scan takes
 */
public record SegmentSettings(int blockRows, int memtableRows, int stepRows) {
  public static final SegmentSettings DEFAULT = new SegmentSettings(256, 1 << 16, 1 << 13);

  /** So small that a few hundred rows reach every limit. For simulations. */
  public static final SegmentSettings TINY = new SegmentSettings(3, 48, 24);

  /** Rows wider than this, in bytes of heap, count as several. */
  static final int ROW_BYTES = 160;

  /** One memtable may take this part of the heap. */
  private static final int MEMTABLE_PART = 256;

  /** A block of wide rows ends sooner, at about this length. */
  long blockBytes() {
    return (long) blockRows * ROW_BYTES / 2;
  }

  public long memtableBytes() {
    return (long) memtableRows * ROW_BYTES;
  }

  /** These, with no more sorted at once than suits a heap of this size. */
  public SegmentSettings within(long heapBytes) {
    int rows = Math.clamp(heapBytes / MEMTABLE_PART / ROW_BYTES, 1, memtableRows);
    return new SegmentSettings(blockRows, rows, Math.min(stepRows, Math.ceilDiv(rows, 2)));
  }
}
