package dev.dunlin.serve.session;

import dev.dunlin.core.meter.Meter;
import java.util.concurrent.locks.LockSupport;

/**
 * Meters the constants that are computed while a statement is bound. That runs on the session's
 * virtual thread, which nothing preempts, so slow ones would keep other sessions from running.
 */
final class BindingMeter extends Meter {
  private static final long TURN_NANOS = 5_000_000;

  private static final long PAUSE_NANOS = 1_000_000;

  private final Session session;
  private long turnEndNanos = System.nanoTime() + TURN_NANOS;
  private boolean isLong;

  BindingMeter(Session session) {
    this.session = session;
  }

  @Override
  public void computed(Object call, int rowCount, long nanos, long grownBytes) {
    checkWithinValue();
  }

  @Override
  public void checkWithinValue() {
    if (System.nanoTime() - turnEndNanos > 0) {
      if (!isLong) {
        isLong = true;
        session.beginStatement();
      }
      // A yield could come straight back, ahead of the threads that the network has woken.
      LockSupport.parkNanos(PAUSE_NANOS);
      turnEndNanos = System.nanoTime() + TURN_NANOS;
    }
    if (isLong) {
      session.waiter().checkCanceled();
      session.waiter().checkPresent();
    }
  }
}
