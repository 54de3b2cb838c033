package dev.dunlin.sim.world;

/**
 * What work costs on one machine, on top of the random waits of its {@link Layout}.
 *
 * @param taskNanos for each task of a thread
 * @param rowNanos for each row that an operator is given. A process whose meters a test has
 *     replaced does not pay this
 * @param receivedByteNanos for each byte of a message that the event loop takes
 * @param linkByteNanos how long each byte occupies the machine's link, in either direction
 * @param linkMicros added to the way of each message, in either direction
 */
public record Speed(
    long taskNanos, long rowNanos, long receivedByteNanos, long linkByteNanos, long linkMicros) {
  /** Work takes no time. Every machine starts so. */
  public static final Speed UNLIMITED = new Speed(0, 0, 0, 0, 0);

  /** Roughly a core of today, on a link of 1 Gbit/s. */
  public static final Speed USUAL = new Speed(10_000, 2_000, 2, 8, 50);

  public Speed withCpuSlower(long times) {
    return new Speed(
        taskNanos * times, rowNanos * times, receivedByteNanos * times, linkByteNanos, linkMicros);
  }

  public Speed withLinkSlower(long times) {
    return new Speed(
        taskNanos, rowNanos, receivedByteNanos, linkByteNanos * times, linkMicros * times);
  }

  public Speed withRowNanos(long nanos) {
    return new Speed(taskNanos, nanos, receivedByteNanos, linkByteNanos, linkMicros);
  }
}
