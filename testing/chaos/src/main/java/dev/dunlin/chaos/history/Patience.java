package dev.dunlin.chaos.history;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** How long the cluster gets for anything. It is a bound on hanging, not a test of speed. */
public final class Patience {
  public static final Duration LIMIT = Duration.ofMinutes(2);
  private static final Duration POLL = Duration.ofMillis(50);

  private Patience() {}

  /** Whether the condition came true in time. */
  public static boolean await(BooleanSupplier condition) throws InterruptedException {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - start > LIMIT.toNanos()) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }
}
