package dev.dunlin.log;

/**
 * Sizes that are passed by at most one record, or one sync's worth for a segment.
 *
 * @param segmentBytes of one file
 * @param pieceBytes of one read at start-up, one step of a refill, and one message
 * @param keepsSpare whether an old segment stays, for the next to be written over
 */
public record Limits(long segmentBytes, int pieceBytes, boolean keepsSpare) {
  public static final Limits DEFAULT = new Limits(64L << 20, 1 << 20);

  private static final long EARLY_SEGMENT_BYTES = 8 << 20;

  public Limits(long segmentBytes, int pieceBytes) {
    this(segmentBytes, pieceBytes, true);
  }

  /** Where a segment may end if it is the only one. A change of files costs a few syncs. */
  long earlySegmentBytes() {
    return Math.min(segmentBytes, EARLY_SEGMENT_BYTES);
  }

  /** A disk that is too small for full segments has no room for a spare either. */
  public Limits withSegmentsUpTo(long bytes) {
    return new Limits(Math.min(segmentBytes, bytes), pieceBytes, bytes >= segmentBytes);
  }
}
