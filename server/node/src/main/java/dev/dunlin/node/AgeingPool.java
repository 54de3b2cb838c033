package dev.dunlin.node;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Runs background tasks on one thread at first, and on more the longer they have kept it busy.
 *
 * <p>All shards encode their checkpoints at the same moment. On all cores at once, that would hold
 * up every result meanwhile, even at a low priority. A lasting load still gets every thread, so no
 * checkpoint starves. See journal/background-work-after-a-checkpoint.md.
 */
final class AgeingPool implements Executor {
  /** It uses a sixth of its threads for this long, and then twice as many after each step. */
  private static final long PATIENCE_MILLIS = 500;

  private static final long STEP_MILLIS = 200;
  private static final int FIRST_PART = 6;

  private final Executor threads;
  private final int threadCount;
  private final LongSupplier clockMillis;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private int runningCount;
  private long busySinceMillis;

  /** {@code threads} stop the node if a task fails. */
  AgeingPool(Executor threads, int threadCount, LongSupplier clockMillis) {
    this.threads = threads;
    this.threadCount = threadCount;
    this.clockMillis = clockMillis;
  }

  @Override
  public synchronized void execute(Runnable task) {
    if (runningCount == 0) {
      busySinceMillis = clockMillis.getAsLong();
    }
    waiting.add(task);
    startWaiting();
  }

  private synchronized void finished() {
    runningCount--;
    startWaiting();
  }

  private void startWaiting() {
    while (!waiting.isEmpty() && runningCount < allowedCount()) {
      Runnable task = waiting.remove();
      runningCount++;
      threads.execute(() -> {
        task.run();
        finished();
      });
    }
  }

  private int allowedCount() {
    int count = Math.ceilDiv(threadCount, FIRST_PART);
    long lateMillis = clockMillis.getAsLong() - busySinceMillis - PATIENCE_MILLIS;
    for (; lateMillis >= 0 && count < threadCount; lateMillis -= STEP_MILLIS) {
      count *= 2;
    }
    return Math.min(count, threadCount);
  }
}
