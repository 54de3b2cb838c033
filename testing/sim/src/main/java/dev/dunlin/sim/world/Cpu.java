package dev.dunlin.sim.world;

import java.util.Deque;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the tasks of one process take time. A task runs in an instant, and says meanwhile what it
 * costs. Its effects then wait for the time that it had spent, and its thread for the total.
 */
final class Cpu {
  /** What others can see of a task, once it has had so much time. */
  record Effect(long spentMicros, Runnable action) {}

  private final BiConsumer<Long, Runnable> afterMicros;
  private @Nullable Deque<Effect> held;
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

  /**
   * Runs a task on shared cores, and returns what it has cost. Its effects go to {@code effects},
   * each with the cost so far, since it is not known yet when the task will get that far.
   */
  long runShared(Deque<Effect> effects, Runnable task) {
    held = effects;
    task.run();
    held = null;
    long micros = taskMicros();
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
    if (held != null) {
      held.add(new Effect(taskMicros(), effect));
    } else if (taskMicros() == 0) {
      effect.run();
    } else {
      afterMicros.accept(taskMicros(), effect);
    }
  }

  /** What the running task has spent so far. */
  long taskMicros() {
    return taskNanos / 1_000;
  }

  /** What all threads have spent so far. */
  long totalNanos() {
    return totalNanos;
  }

  long totalMillis() {
    return totalNanos / 1_000_000;
  }
}
