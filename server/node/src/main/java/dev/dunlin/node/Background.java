package dev.dunlin.node;

import dev.dunlin.core.meter.StatementMemory;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * Runs work that no epoch waits for: one-off queries, and reading ahead for builds and expiry. A
 * task has a thread of its own, so that it can yield in the middle of an expression, but only a few
 * run at once. The one that has had the fewest turns goes next, so a short query passes any number
 * of long ones. A long task runs only in {@link SpareTime}.
 */
final class Background implements AutoCloseable {
  /** A task that has had more turns than this is long. */
  static final long LONG_TURNS = 64;

  private static final long TURN_NANOS = 5_000_000;

  private final StatementMemory memory;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Priority.EPOCHS.threads("background-"));

  /** These also give way to the event loop and the disks, which the spare time does not count. */
  private final ExecutorService longThreads =
      Executors.newCachedThreadPool(Priority.SLACK.threads("spare-time-"));

  private final Guard guard;
  private final SpareTime spareTime;
  private final Queue<Task> waiting =
      new PriorityQueue<>(
          Comparator.<Task>comparingLong(task -> task.turns)
              .thenComparingLong(task -> task.ticket));
  private int freePlaces;
  private long tickets;

  Background(int places, SpareTime spareTime, StatementMemory memory, Guard guard) {
    this.memory = memory;
    freePlaces = places;
    this.spareTime = spareTime;
    this.guard = guard;
  }

  void run(long turnsHad, Runnable work) {
    enqueue(new Task(turnsHad, work));
  }

  @Override
  public void close() {
    threads.shutdown();
    longThreads.shutdown();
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
        guard.over(next.isLong() ? longThreads : threads).execute(next);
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

    /** Until then it goes on even if the workers want its core. */
    private long takenEndNanos;

    Task(long turnsHad, Runnable work) {
      super(memory, Background.this);
      this.work = work;
      turns = turnsHad;
    }

    @Override
    public void run() {
      turnEndNanos = System.nanoTime() + TURN_NANOS;
      takenEndNanos = System.nanoTime();
      try {
        yieldIfDue();
        during(work);
      } finally {
        leavePlace();
      }
    }

    @Override
    public void yieldIfDue() {
      long now = System.nanoTime();
      if (isLong() && !spareTime.isNow() && now - takenEndNanos >= 0) {
        leavePlace();
        long takenNanos = spareTime.await();
        enqueue(this);
        resume(takenNanos);
      } else if (now - turnEndNanos > 0) {
        enqueue(this);
        leavePlace();
        resume(0);
      }
    }

    boolean isLong() {
      return turns > LONG_TURNS;
    }

    private void resume(long takenNanos) {
      resumed.acquireUninterruptibly();
      long now = System.nanoTime();
      turnEndNanos = now + TURN_NANOS;
      takenEndNanos = now + takenNanos;
    }
  }
}
