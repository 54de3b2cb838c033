package dev.dunlin.bench.support;

import java.time.Duration;

/** Numbers inputs from zero, and hands them out at a fixed rate. */
public final class Pace {
  private static final int TICKS_PER_SECOND = 100;
  private static final long TICK_NANOS = 1_000_000_000 / TICKS_PER_SECOND;

  /** Sends inputs {@code from} up to {@code to - 1}. */
  public interface Tick {
    void send(long from, long to, long plannedNanos) throws InterruptedException;
  }

  private final long rate;
  private long ticks;

  public Pace(long rate) {
    this.rate = rate;
  }

  /** A tick that is late is sent at once, so the inputs are the same on any machine. */
  public void run(Duration length, Tick tick) throws InterruptedException {
    long startNanos = System.nanoTime();
    for (long offset = 0; offset < length.toNanos(); offset += TICK_NANOS) {
      Thread.sleep(Duration.ofNanos(startNanos + offset - System.nanoTime()));
      long from = sent();
      ticks++;
      tick.send(from, sent(), startNanos + offset);
    }
  }

  public long sent() {
    return ticks * rate / TICKS_PER_SECOND;
  }
}
