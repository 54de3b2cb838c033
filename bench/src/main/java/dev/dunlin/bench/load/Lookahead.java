package dev.dunlin.bench.load;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;

/**
 * Makes items 0, 1, 2 and so on ahead of their use, on a few threads, and hands them over in order.
 */
final class Lookahead<T> implements AutoCloseable {
  private static final int THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
  private static final int DEPTH = 16;

  private final ExecutorService pool =
      Executors.newFixedThreadPool(
          THREADS, Thread.ofPlatform().name("generator").daemon().factory());
  private final Deque<CompletableFuture<T>> ahead = new ArrayDeque<>();
  private final long count;
  private final LongFunction<T> make;
  private long started;

  Lookahead(long count, LongFunction<T> make) {
    this.count = count;
    this.make = make;
    fill();
  }

  boolean hasNext() {
    return !ahead.isEmpty();
  }

  T next() {
    T item = ahead.remove().join();
    fill();
    return item;
  }

  @Override
  public void close() {
    pool.shutdownNow();
  }

  private void fill() {
    while (ahead.size() < DEPTH && started < count) {
      long number = started++;
      ahead.add(CompletableFuture.supplyAsync(() -> make.apply(number), pool));
    }
  }
}
