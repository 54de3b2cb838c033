package dev.dunlin.engine.machine.shard;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * The thread of some shards. It runs tasks in order, but lets a brief one pass those that wait.
 *
 * <p>Long work comes in slices, which together hold one place in the queue. So a write waits for
 * one slice at most, however many shards are busy.
 */
public final class WorkerThread implements Executor {
  /** After this many slices with no pause, chores get their turns too, or they would pile up. */
  private static final int PATIENCE_SLICES = 64;

  private final Executor thread;
  private final Executor helpers;
  private final Executor spareTime;
  private final Queue<Runnable> express = new ConcurrentLinkedQueue<>();

  // The thread's own.
  private final Queue<Runnable> slices = new ArrayDeque<>();
  private final Deque<Runnable> chores = new ArrayDeque<>();
  private boolean turnQueued;
  private int slicesSincePause;

  /** The other two run the long chores that need no shard's state, in any order. */
  public WorkerThread(Executor thread, Executor helpers, Executor spareTime) {
    this.spareTime = spareTime;
    this.thread = thread;
    this.helpers = helpers;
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

  /** Queues a slice of work that somebody waits for. Call on the thread. */
  void addSlice(Runnable slice) {
    slices.add(slice);
    queueTurn();
  }

  /** Queues a slice of work that can wait for a pause. Call on the thread. */
  void addChore(Runnable chore) {
    chores.add(chore);
    queueTurn();
  }

  /** Queues a brief task for the start of the next pause. Call on the thread. */
  void atPause(Runnable task) {
    chores.addFirst(task);
    queueTurn();
  }

  /** Runs a job on another thread, so that nothing on this one waits behind it. */
  void putAside(Runnable job) {
    helpers.execute(job);
  }

  /** The same for a job that can wait until the node has time to spare. */
  void inSpareTime(Runnable job) {
    spareTime.execute(job);
  }

  private void queueTurn() {
    if (!turnQueued && !(slices.isEmpty() && chores.isEmpty())) {
      turnQueued = true;
      execute(this::turn);
    }
  }

  private void turn() {
    if (slices.isEmpty()) {
      slicesSincePause = 0;
      chores.remove().run();
    } else {
      slices.remove().run();
      slicesSincePause = chores.isEmpty() ? 0 : slicesSincePause + 1;
      if (slicesSincePause > PATIENCE_SLICES) {
        slices.add(chores.remove());
      }
    }
    turnQueued = false;
    queueTurn();
  }

  /** Only those that are there now, so that a flood of them cannot starve the rest. */
  private void runExpress() {
    for (int left = express.size(); left > 0; left--) {
      express.remove().run();
    }
  }
}
