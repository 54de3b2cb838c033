package dev.dunlin.sim.world;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the tasks of one process take time. A task runs in an instant, and says meanwhile what it
 * costs. Its effects then wait for the time that it had spent, and its thread for the total.
 */
final class Cpu {
  private final BiConsumer<Long, Runnable> afterMicros;
  private SharedCores.@Nullable Core core;
  private long taskNanos;
  private long totalNanos;

  Cpu(BiConsumer<Long, Runnable> afterMicros) {
    this.afterMicros = afterMicros;
  }

  /** Runs a task, and keeps its thread's gate shut for as long as it has cost. */
  void run(Gate thread, Runnable task) {
    task.run();
    long micros = taskMicros();
    taskNanos = 0;
    if (micros > 0) {
      thread.shut();
      afterMicros.accept(micros, thread::open);
    }
  }

  /** Runs a task on a shared core, and returns for how long it keeps that. */
  long runOn(SharedCores.Core shared, Runnable task) {
    core = shared;
    task.run();
    long micros = elapsedMicros();
    core = null;
    taskNanos = 0;
    return micros;
  }

  /** Call within a task. */
  void spend(long nanos) {
    taskNanos += nanos;
    totalNanos += nanos;
  }

  /** Does something that another thread or node can see, once the running task has got that far. */
  void whenSpent(Runnable effect) {
    if (taskMicros() == 0) {
      effect.run();
    } else {
      afterMicros.accept(elapsedMicros(), effect);
    }
  }

  private long elapsedMicros() {
    return core == null ? taskMicros() : core.microsFor(taskMicros());
  }

  /** What the running task has spent so far. */
  long taskMicros() {
    return taskNanos / 1_000;
  }

  /** What all threads have spent so far. */
  long totalMillis() {
    return totalNanos / 1_000_000;
  }
}
