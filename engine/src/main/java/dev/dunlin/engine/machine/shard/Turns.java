package dev.dunlin.engine.machine.shard;

import dev.dunlin.segment.DamagedSegmentError;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One shard's turns on its {@link WorkerThread}. What a turn has for the event loop goes there in
 * one task when the turn ends.
 */
final class Turns {
  private final WorkerThread worker;
  private final Executor eventLoopThread;
  private final Consumer<String> damaged;
  private List<Runnable> forEventLoop = new ArrayList<>();
  private volatile boolean abandoned;

  /** {@code damaged} hears, on the event loop, of a damaged block. No turn runs after that. */
  Turns(WorkerThread worker, Executor eventLoopThread, Consumer<String> damaged) {
    this.damaged = damaged;
    this.worker = worker;
    this.eventLoopThread = eventLoopThread;
  }

  void submit(Runnable task) {
    worker.execute(() -> run(task));
  }

  /** Passes the tasks that wait. */
  void submitNext(Runnable task) {
    worker.executeNext(() -> run(task));
  }

  /** Queues work that somebody waits for. Call in a turn. */
  void addSlice(Runnable slice) {
    worker.addSlice(() -> run(slice));
  }

  /** Queues work that can wait for a pause. Call in a turn. */
  void addChore(Runnable chore) {
    worker.addChore(() -> run(chore));
  }

  /** Queues a brief task for when no slice waits. Call in a turn. */
  void atPause(Runnable task) {
    worker.atPause(() -> run(task));
  }

  /** Runs a job on another thread, and what that returns in a turn. */
  void putAside(Supplier<Runnable> job) {
    worker.putAside(() -> submit(job.get()));
  }

  /** The same for long work that can wait for the node's spare time. */
  void inSpareTime(Supplier<Runnable> job) {
    worker.inSpareTime(() -> submit(DamagedSegmentError.deferring(job)));
  }

  /** Call in a turn. */
  void tellEventLoop(Runnable result) {
    forEventLoop.add(result);
  }

  /** Skips every turn that has not begun, and then runs {@code last} on the worker. */
  void abandon(Runnable last) {
    abandoned = true;
    worker.execute(last);
  }

  private void run(Runnable task) {
    if (abandoned) {
      return;
    }
    try {
      task.run();
    } catch (DamagedSegmentError damage) {
      abandoned = true;
      forEventLoop = new ArrayList<>();
      tellEventLoop(() -> damaged.accept(String.valueOf(damage.getMessage())));
    }
    if (!forEventLoop.isEmpty()) {
      List<Runnable> results = forEventLoop;
      forEventLoop = new ArrayList<>();
      eventLoopThread.execute(() -> results.forEach(Runnable::run));
    }
  }
}
