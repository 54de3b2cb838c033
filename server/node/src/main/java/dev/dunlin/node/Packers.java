package dev.dunlin.node;

import dev.dunlin.core.Offload;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * The threads that fold, split, encode and decode large exchange messages, so that the event loop
 * need not.
 */
final class Packers implements Offload, AutoCloseable {
  /** Less than this takes about as long as waking a thread, and being woken by it. */
  private static final long BYTES_MIN = 128 << 10;

  private static final int CORES_FOR_EACH_THREAD = 3;

  private final ExecutorService pool;
  private final Executor guarded;
  private final Executor eventLoop;

  Packers(int cores, Executor eventLoop, Guard guard) {
    this.eventLoop = eventLoop;
    pool =
        Executors.newFixedThreadPool(
            Math.ceilDiv(cores, CORES_FOR_EACH_THREAD),
            Thread.ofPlatform().daemon().name("packer-", 0).factory());
    guarded = guard.over(pool);
  }

  @Override
  public void run(long bytes, Supplier<Runnable> work) {
    if (bytes < dev.dunlin.overlay.Turns.of("offload", BYTES_MIN >> 10) << 10) {
      work.get().run();
    } else {
      guarded.execute(() -> eventLoop.execute(work.get()));
    }
  }

  @Override
  public void close() {
    pool.shutdown();
  }
}
