package dev.dunlin.engine.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Hands clients' writes to the event loop, in order. One that would only wait there for the write
 * route's next round does not wake it. So a stream of writes wakes it twice an epoch.
 */
final class Arrivals {
  /** Writes count against the node's memory only once the event loop has them. */
  static final int WRITE_BYTES_MAX = 32 << 10;

  private static final int TASKS_MAX = 64;

  private final Executor eventLoop;

  // Guarded by this.
  private List<Runnable> tasks = new ArrayList<>();
  private boolean hasWoken;
  private boolean isRoundDue;

  Arrivals(Executor eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Any thread may call. */
  void add(Runnable task, boolean mayWaitForRound) {
    synchronized (this) {
      tasks.add(task);
      if (hasWoken || (mayWaitForRound && isRoundDue && tasks.size() < TASKS_MAX)) {
        return;
      }
      hasWoken = true;
    }
    eventLoop.execute(this::runAll);
  }

  /** Adds a task that is no more urgent than the caller's last. Any thread may call. */
  void follow(Runnable task) {
    add(task, isAnyWaiting());
  }

  /** Says whether a round will come by itself. For the event loop. */
  void setRoundDue(boolean isDue) {
    synchronized (this) {
      isRoundDue = isDue;
    }
    if (!isDue && isAnyWaiting()) {
      eventLoop.execute(this::runAll);
    }
  }

  /** For the event loop. */
  void runAll() {
    List<Runnable> due;
    synchronized (this) {
      due = tasks;
      tasks = new ArrayList<>();
      hasWoken = false;
    }
    due.forEach(Runnable::run);
  }

  private synchronized boolean isAnyWaiting() {
    return !tasks.isEmpty();
  }
}
