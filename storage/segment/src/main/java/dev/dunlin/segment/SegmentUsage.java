package dev.dunlin.segment;

/**
 * What the bytes of a segment are used for, as far as its directory shows.
 *
 * @param deadBytes of the runs that a merge would drop unread
 * @param retractionBytes of the rows that take back others
 * @param expiringBytes of the other runs whose rows expire by time
 * @param expiredBytes about how much of those has expired
 * @param isUntidy whether it is worth a merge by itself
 */
record SegmentUsage(
    long bytes,
    long deadBytes,
    double retractionBytes,
    long expiringBytes,
    long expiredBytes,
    boolean isUntidy) {
  /** Counts what has expired as garbage. */
  SegmentUsage withExpiredAsDead() {
    return new SegmentUsage(
        bytes,
        deadBytes + expiredBytes,
        retractionBytes,
        expiringBytes - expiredBytes,
        0,
        isUntidy);
  }
}
