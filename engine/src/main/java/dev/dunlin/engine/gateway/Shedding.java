package dev.dunlin.engine.gateway;

/**
 * Says when to refuse writes as they come. In a lasting overload a long queue is of no use: most of
 * it is refused in the end, having cost the work of decoding and splitting, and its memory
 * meanwhile. So once a write has waited in vain, the queue is kept short until the overload is
 * over.
 */
final class Shedding {
  private static final long SHORT_WAIT_MILLIS = 100;

  /** The overload is over when the queue has been short for this long. */
  private static final long CALM_MILLIS = 2_000;

  private long overloadedUntilMillis = Long.MIN_VALUE;
  private volatile boolean isOn;

  /** Any thread may ask. */
  boolean isOn() {
    return isOn;
  }

  void refusedOne(long nowMillis) {
    overloadedUntilMillis = nowMillis + CALM_MILLIS;
  }

  /** {@code waitMillis} is that of the first write in the queue, or 0. */
  void review(long waitMillis, long nowMillis) {
    isOn = nowMillis < overloadedUntilMillis && waitMillis > SHORT_WAIT_MILLIS;
    if (isOn) {
      refusedOne(nowMillis);
    }
  }
}
