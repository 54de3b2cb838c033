package dev.dunlin.node;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Runs a worker's reads. Waking a thread costs more than a read from the page cache, so the worker
 * makes them itself until one has had to wait for the disk, and only then calls for help.
 */
final class OverlappedReads implements AutoCloseable {
  private static final int THREADS = 16;
  private static final int READS_PER_HELPER = 2;
  private static final long CACHED_NANOS_MAX = 40_000;

  private final ExecutorService helpers =
      Executors.newFixedThreadPool(
          THREADS, Thread.ofPlatform().daemon().name("reader-", 0).factory());

  void run(List<Runnable> reads) {
    for (int done = 1; done <= reads.size(); done++) {
      long startNanos = System.nanoTime();
      reads.get(done - 1).run();
      if (System.nanoTime() - startNanos > CACHED_NANOS_MAX) {
        share(reads.subList(done, reads.size()));
        return;
      }
    }
  }

  @Override
  public void close() {
    helpers.shutdown();
  }

  private void share(List<Runnable> reads) {
    AtomicInteger next = new AtomicInteger();
    Runnable drain =
        () -> {
          for (int at = next.getAndIncrement(); at < reads.size(); at = next.getAndIncrement()) {
            reads.get(at).run();
          }
        };
    List<CompletableFuture<Void>> helping =
        Stream.generate(() -> CompletableFuture.runAsync(drain, helpers))
            .limit(Math.clamp((reads.size() - 1) / READS_PER_HELPER, 0, THREADS))
            .toList();
    drain.run();
    try {
      helping.forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e;
    }
  }
}
