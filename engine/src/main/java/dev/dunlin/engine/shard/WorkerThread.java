package dev.dunlin.engine.shard;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/** The thread of some shards. It runs tasks in order, but lets a brief one pass those that wait. */
public final class WorkerThread implements Executor {
  private final Executor thread;
  private final Queue<Runnable> express = new ConcurrentLinkedQueue<>();

  public WorkerThread(Executor thread) {
    this.thread = thread;
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(() -> {
      runExpress();
      task.run();
    });
  }

  /** Runs a task as soon as the one that is running has ended. */
  void executeNext(Runnable task) {
    express.add(task);
    thread.execute(this::runExpress);
  }

  /** Only those that are there now, so that a flood of them cannot starve the rest. */
  private void runExpress() {
    for (int left = express.size(); left > 0; left--) {
      express.remove().run();
    }
  }
}
