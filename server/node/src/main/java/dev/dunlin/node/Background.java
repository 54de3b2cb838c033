package dev.dunlin.node;

import dev.dunlin.core.meter.StatementMemory;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * Runs the long parts of one-off queries. A task has a thread of its own, so that it can yield in
 * the middle of an expression, but only a few run at once. The one that has had the fewest turns
 * goes next, so a short query passes any number of long ones.
 */
final class Background implements AutoCloseable {
  private static final long TURN_NANOS = 5_000_000;

  private final StatementMemory memory;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Priority.EPOCHS.threads("background-"));
  private final Executor guarded;
  private final Queue<Task> waiting =
      new PriorityQueue<>(
          Comparator.<Task>comparingLong(task -> task.turns)
              .thenComparingLong(task -> task.ticket));
  private int freePlaces;
  private long tickets;

  Background(int places, StatementMemory memory, Guard guard) {
    this.memory = memory;
    freePlaces = places;
    guarded = guard.over(threads);
  }

  void run(long turnsHad, Runnable work) {
    enqueue(new Task(turnsHad, work));
  }

  @Override
  public void close() {
    threads.shutdown();
  }

  private synchronized void enqueue(Task task) {
    task.ticket = tickets++;
    waiting.add(task);
    fillPlaces();
  }

  private synchronized void leavePlace() {
    freePlaces++;
    fillPlaces();
  }

  private void fillPlaces() {
    for (; freePlaces > 0 && !waiting.isEmpty(); freePlaces--) {
      Task next = waiting.remove();
      next.turns++;
      if (!next.hasStarted) {
        next.hasStarted = true;
        guarded.execute(next);
      } else {
        next.resumed.release();
      }
    }
  }

  private final class Task extends ThreadHost implements Runnable {
    private final Runnable work;
    private final Semaphore resumed = new Semaphore(0);
    private long turns;
    private long ticket;
    private boolean hasStarted;
    private long turnEndNanos;

    Task(long turnsHad, Runnable work) {
      super(memory, Background.this);
      this.work = work;
      turns = turnsHad;
    }

    @Override
    public void run() {
      turnEndNanos = System.nanoTime() + TURN_NANOS;
      try {
        during(work);
      } finally {
        leavePlace();
      }
    }

    @Override
    public void yieldIfDue() {
      if (System.nanoTime() - turnEndNanos > 0) {
        enqueue(this);
        leavePlace();
        resumed.acquireUninterruptibly();
        turnEndNanos = System.nanoTime() + TURN_NANOS;
      }
    }
  }
}
