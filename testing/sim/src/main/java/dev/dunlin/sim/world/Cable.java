package dev.dunlin.sim.world;

/** One direction of a machine's link. Messages take it one after the other. */
final class Cable {
  private long freeAtNanos;
  private long stalledUntilMicros;

  /** Nothing passes until then, as while the host does not run a virtual machine's tunnel. */
  void stallUntil(long micros) {
    stalledUntilMicros = micros;
  }

  /** Queues a message, and says how long it takes until that has passed. */
  long takeMicros(long nowMicros, int bytes, Speed speed) {
    freeAtNanos = Math.max(freeAtNanos, nowMicros * 1_000) + bytes * speed.linkByteNanos();
    return Math.max(stalledUntilMicros, freeAtNanos / 1_000) - nowMicros;
  }

  long waitingBytes(long nowMicros, Speed speed) {
    return speed.linkByteNanos() == 0
        ? 0
        : Math.max(0, freeAtNanos - nowMicros * 1_000) / speed.linkByteNanos();
  }
}
