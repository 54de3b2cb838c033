package dev.dunlin.node;

import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.core.meter.StatementMemory;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** The clocks and limits of one real thread that runs queries. */
class ThreadHost extends MeterHost {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Reading the CPU time is a system call, so between two readings elapsed time stands in. */
  private static final long READING_GAP_NANOS = 1_000_000;

  private final Background background;
  private long readAtNanos = System.nanoTime() - READING_GAP_NANOS;
  private long readNanos;
  private long givenNanos;

  ThreadHost(StatementMemory memory, Background background) {
    super(memory);
    this.background = background;
  }

  @Override
  public final long cpuNanos() {
    if (!IS_METERING) {
      return 0;
    }
    long now = System.nanoTime();
    if (now - readAtNanos >= READING_GAP_NANOS) {
      readAtNanos = now;
      readNanos = THREADS.getCurrentThreadCpuTime();
    }
    givenNanos = Math.max(givenNanos, readNanos + now - readAtNanos);
    return givenNanos;
  }

  @Override
  public final long elapsedNanos() {
    return System.nanoTime();
  }

  @Override
  public final void runInBackground(long turnsHad, Runnable task) {
    background.run(turnsHad, task);
  }
}
