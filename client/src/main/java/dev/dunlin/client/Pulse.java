package dev.dunlin.client;

import java.time.Duration;

/**
 * Tells a node that stands still from one whose answers merely take long, as they do in a large
 * cluster. A node that has been quiet for a moment is pinged, and has <em>stalled</em> if that
 * takes far longer than its pings usually do. Any thread may call. Times are of {@link
 * System#nanoTime}.
 */
final class Pulse {
  /** A busy machine or a long way makes every ping slow, and second copies would only add load. */
  private static final int PATIENCE_IN_PINGS = 4;

  /** About how many pings the usual time is a mean of. */
  private static final int USUAL_PINGS = 8;

  private final long quietNanos;
  private final long patienceNanosMin;
  private long heardAtNanos;
  private long pingedAtNanos;
  private boolean isPinged;
  private long usualNanos;

  /** A node whose pings are quick has stalled after {@code stallMax} of silence. */
  Pulse(Duration stallMax, long nowNanos) {
    patienceNanosMin = stallMax.toNanos() / 3;
    quietNanos = stallMax.toNanos() - patienceNanosMin;
    heardAtNanos = nowNanos;
  }

  /** Any frame counts. */
  synchronized void heard(long nowNanos) {
    if (isPinged) {
      // One stall must not hide the next.
      long nanos = Math.min(nowNanos - pingedAtNanos, patienceNanos());
      usualNanos += (nanos - usualNanos) / USUAL_PINGS;
    }
    heardAtNanos = nowNanos;
    isPinged = false;
  }

  synchronized long heardAtNanos() {
    return heardAtNanos;
  }

  /** Says whether the caller is to send a ping. */
  synchronized boolean takePing(long nowNanos) {
    if (isPinged || nowNanos - heardAtNanos < quietNanos) {
      return false;
    }
    isPinged = true;
    pingedAtNanos = nowNanos;
    return true;
  }

  synchronized boolean hasStalled(long nowNanos) {
    return isPinged && nowNanos - pingedAtNanos >= patienceNanos();
  }

  /** When either of the two questions may next have another answer. */
  synchronized long nanosUntilNews(long nowNanos) {
    long nanos =
        isPinged
            ? pingedAtNanos + patienceNanos() - nowNanos
            : heardAtNanos + quietNanos - nowNanos;
    return nanos > 0 ? nanos : quietNanos;
  }

  private long patienceNanos() {
    return patienceNanosMin + PATIENCE_IN_PINGS * usualNanos;
  }
}
