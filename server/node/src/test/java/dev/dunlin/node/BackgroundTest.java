package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.core.meter.StatementMemory;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Endless tasks on a node of one core. A slow machine only makes them take fewer steps. */
@Timeout(60)
class BackgroundTest {
  private static final long STEP_NANOS = 1_000_000;

  private final SpareTime spareTime = new SpareTime(1);
  private final Queue<Runnable> workersTasks = new ArrayDeque<>();
  private final Executor worker = spareTime.after(workersTasks::add);
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final Background background =
      new Background(1, spareTime, new StatementMemory(1 << 20), new Guard(failure::complete));
  private final Semaphore steps = new Semaphore(0);
  private volatile boolean isOver;

  @AfterEach
  void end() {
    isOver = true;
    assertThat(failure).isNotDone();
    background.close();
  }

  @Test
  void longTasksAdvanceBesideABusyWorkerButTogetherTakeLittleFromIt() throws Exception {
    worker.execute(() -> {});
    long startNanos = System.nanoTime();
    for (int task = 0; task < 8; task++) {
      startEndlessTask();
    }
    steps.acquire(40);
    assertThat(System.nanoTime() - startNanos).isGreaterThan(5 * 40 * STEP_NANOS);
  }

  @Test
  void aShortTaskWaitsForNoWorker() throws Exception {
    worker.execute(() -> {});
    startEndlessTask();
    CompletableFuture<String> thread = new CompletableFuture<>();
    background.run(0, () -> thread.complete(Thread.currentThread().getName()));
    assertThat(thread.get(1, TimeUnit.MINUTES)).startsWith("background-");
  }

  @Test
  void timeIsSpareOnceTheWorkerHasDoneAllItsTasks() {
    worker.execute(() -> worker.execute(() -> {}));
    workersTasks.remove().run();
    assertThat(spareTime.isNow()).isFalse();
    workersTasks.remove().run();
    assertThat(spareTime.await()).isZero();
  }

  private void startEndlessTask() {
    background.run(
        Background.LONG_TURNS,
        () -> {
          while (!isOver) {
            for (long start = System.nanoTime(); System.nanoTime() - start < STEP_NANOS; ) {
              Thread.onSpinWait();
            }
            steps.release();
            MeterHost.current().yieldIfDue();
          }
        });
  }
}
