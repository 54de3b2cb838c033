package dev.dunlin.segment;

/**
 * A segment could not be read back. It is an error, and no exception, so that nothing turns it into
 * an absent row, a rejected write or a failed read. The shard is opened again from a repaired copy.
 */
public final class DamagedSegmentError extends Error {
  private static final long serialVersionUID = 1;

  public DamagedSegmentError(String why) {
    super(why);
  }
}
