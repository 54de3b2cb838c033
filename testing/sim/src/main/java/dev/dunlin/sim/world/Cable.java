package dev.dunlin.sim.world;

/** One direction of a machine's link. Messages take it one after the other. */
final class Cable {
  private long freeAtNanos;

  /** Queues a message, and says how long it takes until that has passed. */
  long takeMicros(long nowMicros, int bytes, Speed speed) {
    freeAtNanos = Math.max(freeAtNanos, nowMicros * 1_000) + bytes * speed.linkByteNanos();
    return freeAtNanos / 1_000 - nowMicros;
  }

  long waitingBytes(long nowMicros, Speed speed) {
    return speed.linkByteNanos() == 0
        ? 0
        : Math.max(0, freeAtNanos - nowMicros * 1_000) / speed.linkByteNanos();
  }
}
