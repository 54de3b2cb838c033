package dev.dunlin.node;

import java.io.UncheckedIOException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Brings parts of files into the system's cache, many at once, so that a lookup waits for the
 * device once and not for each block. Waking a thread costs more than a cached read, so it also
 * judges whether reads have lately reached the device. Any thread may use it.
 */
final class Prefetcher implements AutoCloseable {
  private static final int THREADS_MAX = 16;
  private static final int WAITING_MAX = 1024;
  private static final int IDLE_SECONDS = 30;

  /** A read from the cache takes a few microseconds, and under a nanosecond for each byte. */
  private static final long SLOW_NANOS = 60_000;

  /**
   * A slow read counts as this many quick ones. Where fewer are slow, waking threads costs more
   * than it saves.
   */
  private static final int SLOW_WEIGHT = 6;

  private static final int COLD_SCORE = 8 * SLOW_WEIGHT;

  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          THREADS_MAX,
          THREADS_MAX,
          IDLE_SECONDS,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(WAITING_MAX),
          Thread.ofPlatform().daemon().name("prefetcher-", 0).factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  /** Only a hint, so threads may lose each other's changes. */
  private int score;

  Prefetcher() {
    threads.allowCoreThreadTimeOut(true);
  }

  void noteRead(long nanos, int length) {
    if (nanos > SLOW_NANOS + length) {
      score = Math.min(4 * COLD_SCORE, score + SLOW_WEIGHT);
    } else if (score > 0) {
      score--;
    }
  }

  boolean isCold() {
    return score >= COLD_SCORE;
  }

  /** Runs a read for nothing but its effect on the cache, unless too many wait. */
  void start(Runnable read) {
    threads.execute(() -> {
      try {
        read.run();
      } catch (UncheckedIOException _) {
        // The file has been closed, or else the read that follows meets the same fault.
      }
    });
  }

  @Override
  public void close() {
    threads.close();
  }
}
