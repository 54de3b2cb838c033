package dev.dunlin.core.meter;

import dev.dunlin.core.Batch;
import java.util.function.Supplier;

/**
 * Hears what the query work on this thread takes. Expressions and operators report to the {@link
 * #current} one, and know nothing of limits. This base class allows everything.
 */
public class Meter {
  private static final Meter NONE = new Meter();
  private static final ScopedValue<Meter> CURRENT = ScopedValue.newInstance();

  protected Meter() {}

  public static Meter current() {
    return CURRENT.orElse(NONE);
  }

  /** Does some work with this as the current meter. */
  public final <T> T during(Supplier<T> work) {
    return ScopedValue.where(CURRENT, this).call(work::get);
  }

  /** A reading of the clock by which {@link #computed} is told its times. */
  public long nanos() {
    return 0;
  }

  /**
   * Whether a function call may compute more rows. If not, the meter has seen to it that nobody
   * uses the call's result.
   */
  public boolean admits(Object call) {
    return true;
  }

  /** A function call has computed some rows, and made long values that much longer than it read. */
  public void computed(Object call, int rowCount, long nanos, long grownBytes) {}

  /**
   * A very large expression has taken this long, with its calls that were reported on their own.
   */
  public void computedLarge(Object call, int rowCount, long nanos) {
    check();
  }

  /**
   * The call that was last admitted has been at one value for a while. This may throw an error for
   * that value.
   */
  public void checkWithinValue() {
    check();
  }

  /**
   * The call that was last admitted is about to hold this much for one value. This may throw an
   * error for that value.
   */
  public void checkValueBytes(long bytes) {}

  /**
   * The running operator is about to have grown this much for the partitions that it is working on.
   * This may unwind its work.
   */
  public void checkPartitionGrowth(long bytes) {}

  /**
   * Computing a whole expression has thrown. This returns only if the meter has seen to it that
   * nobody uses the expression's result.
   */
  public void failed(Object expression, RuntimeException failure) {
    throw failure;
  }

  /** A function call has made a very long value, of which this much is no longer than it read. */
  public void copied(long bytes) {}

  /** Computes a view's slow columns from some rows. A read may do that later, on another thread. */
  public void runSlow(Batch input, Runnable work) {
    work.run();
  }

  /** An operator of a one-off query is between two batches, where it may wait or be stopped. */
  public void check() {}

  /** A one-off query is about to hold this much more, or has let go of it if it is negative. */
  public void charge(long bytes) {}
}
