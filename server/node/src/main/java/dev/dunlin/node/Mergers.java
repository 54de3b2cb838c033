package dev.dunlin.node;

import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The threads that merge segments. Their count bounds what merges take when they are behind. */
final class Mergers implements Executor, AutoCloseable {
  private static final int CORES_FOR_EACH_THREAD = 4;

  private final ExecutorService pool;
  private final Executor guarded;

  Mergers(int cores, Guard guard) {
    pool =
        Executors.newFixedThreadPool(
            Math.ceilDiv(cores, CORES_FOR_EACH_THREAD), Priority.SLACK.threads("merger-"));
    guarded = guard.over(pool);
  }

  @Override
  public void execute(Runnable step) {
    guarded.execute(step);
  }

  /** Waits for the steps that have begun, since they read files that are closed next. */
  @Override
  public void close() {
    pool.close();
  }
}
