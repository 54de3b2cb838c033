package dev.dunlin.backup;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Does tasks on several threads, and reports their progress. The first failure ends them all. */
final class Workers {
  private static final Duration REPORT_PERIOD = Duration.ofSeconds(2);

  /** For a job that runs in the command. */
  private static final long HEAP_BYTES_FOR_EACH = 128L << 20;

  private static final int JOBS_MAX = 32;

  interface Task<T> {
    void run(T item) throws InterruptedException;
  }

  private Workers() {}

  /** How many jobs this process can run at once. */
  static int countInHeap() {
    return Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_FOR_EACH, 1, JOBS_MAX);
  }

  static <T> void forEach(
      Queue<T> left, int countMax, Task<T> task, Supplier<String> progress, Consumer<String> report)
      throws InterruptedException {
    int count = Math.max(1, Math.min(countMax, left.size()));
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    AtomicInteger running = new AtomicInteger(count);
    try (ExecutorService threads = Executors.newFixedThreadPool(count)) {
      try {
        for (int index = 0; index < count; index++) {
          threads.execute(() -> work(left, task, running, ended));
        }
        String said = "";
        while (!Members.await(
            ended
                .copy()
                .completeOnTimeout(false, REPORT_PERIOD.toMillis(), TimeUnit.MILLISECONDS))) {
          String line = progress.get();
          if (!line.equals(said)) {
            said = line;
            report.accept(line);
          }
        }
      } finally {
        var _ = threads.shutdownNow();
      }
    }
  }

  private static <T> void work(
      Queue<T> left, Task<T> task, AtomicInteger running, CompletableFuture<Boolean> ended) {
    try {
      for (T item = left.poll(); item != null && !ended.isDone(); item = left.poll()) {
        task.run(item);
      }
      if (running.decrementAndGet() == 0) {
        ended.complete(true);
      }
    } catch (InterruptedException | RuntimeException | Error failure) {
      ended.completeExceptionally(failure);
    }
  }
}
