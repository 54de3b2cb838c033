package dev.dunlin.node;

import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Runs a node's tasks. An exception that escapes one is a broken invariant or a failed disk: it is
 * reported once, and no task runs after it, so that the node says nothing more.
 */
final class Guard {
  private final Consumer<Throwable> onFailure;
  private final AtomicBoolean stopped = new AtomicBoolean();

  Guard(Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
  }

  void run(Runnable task) {
    try {
      if (!stopped.get()) {
        task.run();
      }
    } catch (Throwable failure) {
      fail(failure);
    }
  }

  void fail(Throwable failure) {
    if (!stopped.getAndSet(true)) {
      onFailure.accept(failure);
    }
  }

  void stop() {
    stopped.set(true);
  }

  /** An executor that guards its tasks, and drops them once the node has stopped. */
  Executor over(Executor threads) {
    return task -> {
      try {
        threads.execute(() -> run(task));
      } catch (RejectedExecutionException rejected) {
        fail(rejected);
      }
    };
  }
}
