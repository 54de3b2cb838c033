package dev.dunlin.log;

/**
 * Sizes that are passed by at most one record, or one sync's worth for a segment.
 *
 * @param segmentBytes of one file
 * @param pieceBytes of one read at start-up, one step of a refill, and one message
 */
public record Limits(long segmentBytes, int pieceBytes) {
  public static final Limits DEFAULT = new Limits(64L << 20, 1 << 20);

  public Limits withSegmentsUpTo(long bytes) {
    return new Limits(Math.min(segmentBytes, bytes), pieceBytes);
  }
}
