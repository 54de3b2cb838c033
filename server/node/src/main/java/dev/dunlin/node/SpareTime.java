package dev.dunlin.node;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The node's one rule for long work that no result waits for: it runs while some core has no worker
 * to run. If none has for a while, it gets one short turn, so it ends under any load.
 *
 * <p>The rule measures and learns nothing, so it cannot feed on itself. A worker that waits for the
 * disk counts as running, which keeps the disk clear for it too.
 *
 * <p>The system's lowest priority would do much the same. But every collection would then wait for
 * a thread that has lost its core in the middle of Java code. Here it stops by itself.
 */
final class SpareTime {
  /** A turn that is taken from the workers. It is a tenth of the time on each core at most. */
  static final long TAKEN_NANOS = 2_000_000;

  private static final long WAIT_NANOS_MAX = 9 * TAKEN_NANOS;

  private final int cores;
  private final AtomicInteger busyWorkers = new AtomicInteger();

  /** Only its holder counts the wait, so many tasks take no more from the workers than one. */
  private final ReentrantLock line = new ReentrantLock(true);

  private volatile @Nullable Thread first;

  SpareTime(int cores) {
    this.cores = cores;
  }

  /** The same worker, which goes first from when it is given a task until it has none left. */
  Executor after(Executor worker) {
    AtomicInteger tasks = new AtomicInteger();
    return task -> {
      if (tasks.getAndIncrement() == 0) {
        busyWorkers.incrementAndGet();
      }
      worker.execute(() -> {
        try {
          task.run();
        } finally {
          if (tasks.decrementAndGet() == 0 && busyWorkers.decrementAndGet() < cores) {
            LockSupport.unpark(first);
          }
        }
      });
    };
  }

  boolean isNow() {
    return busyWorkers.get() < cores;
  }

  /** Waits for spare time, or else for a turn. Says for how long the caller may go on without. */
  long await() {
    line.lock();
    try {
      first = Thread.currentThread();
      long endNanos = System.nanoTime() + WAIT_NANOS_MAX / cores;
      while (!isNow()) {
        long leftNanos = endNanos - System.nanoTime();
        if (leftNanos <= 0) {
          return TAKEN_NANOS;
        }
        LockSupport.parkNanos(leftNanos);
      }
      return 0;
    } finally {
      first = null;
      line.unlock();
    }
  }
}
