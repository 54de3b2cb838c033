package dev.dunlin.segment;

import java.util.function.Supplier;

/**
 * A segment could not be read back. It is an error, and no exception, so that nothing turns it into
 * an absent row, a rejected write or a failed read. The shard is opened again from a repaired copy.
 */
public final class DamagedSegmentError extends Error {
  private static final long serialVersionUID = 1;

  public DamagedSegmentError(String why) {
    super(why);
  }

  /**
   * Does an {@link dev.dunlin.core.Offload}'s work. If that meets damage, its result throws the
   * error, on the thread that knows what to do about it.
   */
  public static Runnable deferring(Supplier<Runnable> work) {
    try {
      return work.get();
    } catch (DamagedSegmentError damage) {
      return () -> {
        throw damage;
      };
    }
  }
}
