package dev.dunlin.rows.room;

import dev.dunlin.core.meter.Meter;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Makes slow expressions on a client's virtual thread take turns. Nothing preempts such a thread,
 * so a few of them would keep all other sessions from running.
 */
public class Turns extends Meter {
  private static final long TURN_NANOS = 5_000_000;
  private static final long PAUSE_NANOS = 1_000_000;

  private long turnEndNanos = System.nanoTime() + TURN_NANOS;

  /** Does some work in turns, under the current meter if that sees to it already. */
  public static <T> T taking(Supplier<T> work) {
    return Meter.current() instanceof Turns ? work.get() : new Turns().during(work);
  }

  @Override
  public void computed(Object call, int rowCount, long nanos, long grownBytes) {
    checkWithinValue();
  }

  @Override
  public void check() {
    checkWithinValue();
  }

  @Override
  public void checkWithinValue() {
    var _ = yieldIfDue();
  }

  /** Returns whether a turn has ended. */
  protected final boolean yieldIfDue() {
    if (System.nanoTime() - turnEndNanos <= 0) {
      return false;
    }
    // A yield could come straight back, ahead of the threads that the network has woken.
    LockSupport.parkNanos(PAUSE_NANOS);
    turnEndNanos = System.nanoTime() + TURN_NANOS;
    return true;
  }
}
