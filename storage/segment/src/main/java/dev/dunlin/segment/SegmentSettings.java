package dev.dunlin.segment;

/**
 * The sizes of a state tree's parts. Nodes need not agree on them.
 *
 * @param blockRows the most rows in a block, which is what a lookup decodes
 * @param memtableRows a store's recent rows are sorted and encoded once there are this many
 * @param stepRows about how many rows one step of a scan takes
 */
public record SegmentSettings(int blockRows, int memtableRows, int stepRows) {
  public static final SegmentSettings DEFAULT = new SegmentSettings(128, 1 << 16, 1 << 13);

  /** So small that a few hundred rows reach every limit. For simulations. */
  public static final SegmentSettings TINY = new SegmentSettings(3, 48, 24);

  /** Rows wider than this, in bytes of heap, count as several. */
  static final int ROW_BYTES = 160;
}
