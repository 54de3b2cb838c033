package dev.dunlin.backup;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs one task on several threads, and reports its progress. The first failure ends them all. */
final class Workers {
  private static final Duration REPORT_PERIOD = Duration.ofSeconds(2);

  /** Each holds a file or two in memory. */
  private static final long HEAP_BYTES_FOR_EACH = 64L << 20;

  private static final int COUNT_MAX = 32;

  interface Task {
    void run() throws InterruptedException;
  }

  private Workers() {}

  static void run(int countWanted, Task task, Supplier<String> progress, Consumer<String> report)
      throws InterruptedException {
    int count =
        Math.clamp(
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_FOR_EACH,
            1,
            Math.min(countWanted, COUNT_MAX));
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    AtomicInteger running = new AtomicInteger(count);
    try (ExecutorService threads = Executors.newFixedThreadPool(count)) {
      try {
        for (int index = 0; index < count; index++) {
          threads.execute(() -> runOne(task, running, ended));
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

  private static void runOne(Task task, AtomicInteger running, CompletableFuture<Boolean> ended) {
    try {
      task.run();
      if (running.decrementAndGet() == 0) {
        ended.complete(true);
      }
    } catch (InterruptedException | RuntimeException | Error failure) {
      ended.completeExceptionally(failure);
    }
  }
}
