package dev.dunlin.sim.world;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The cores of a virtual machine on which several nodes run. A task waits for a free core, and
 * those of event loops go before those of workers. The host takes each core away in short turns,
 * and a task on it then stands still.
 */
public final class SharedCores {
  /** One core, while a task has it. */
  final class Core {
    private final long seed = random.nextLong();

    /** How long it takes from now, to get so much time on this core. */
    long microsFor(long workMicros) {
      long at = scheduler.nowMicros();
      long left = workMicros;
      while (left > 0 || isStolenAt(at)) {
        long rest = TURN_MICROS - at % TURN_MICROS;
        long used = isStolenAt(at) ? 0 : Math.min(left, rest);
        at += used == 0 ? rest : used;
        left -= used;
      }
      return at - scheduler.nowMicros();
    }

    private boolean isStolenAt(long micros) {
      return new SplittableRandom(seed + micros / TURN_MICROS).nextDouble() < stolenPart;
    }

    void release() {
      Consumer<Core> next = urgent.isEmpty() ? patient.pollFirst() : urgent.pollFirst();
      if (next == null) {
        meter();
        idle.addLast(this);
      } else {
        next.accept(this);
      }
    }
  }

  /** The host takes a core for so long at a time, and so may a task. */
  static final long TURN_MICROS = 8_000;

  private static final double AVERAGED_MICROS = 1e6;

  private final String name;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final int count;
  private final Deque<Core> idle = new ArrayDeque<>();
  private final Deque<Consumer<Core>> urgent = new ArrayDeque<>();
  private final Deque<Consumer<Core>> patient = new ArrayDeque<>();
  private double stolenPart;
  private double load;
  private long meteredAtMicros;

  SharedCores(String name, int count, Scheduler scheduler, SplittableRandom random) {
    this.name = name;
    this.count = count;
    this.scheduler = scheduler;
    this.random = random;
    IntStream.range(0, count).forEach(_ -> idle.add(new Core()));
  }

  /** The part of each core's time that the host takes from now on. It must be under 1. */
  public void steal(double part) {
    stolenPart = part;
  }

  /** The part of about the last second in which its cores were not idle, stolen time included. */
  public double load() {
    meter();
    return load;
  }

  /** The task must release the core. */
  void acquire(boolean isUrgent, Consumer<Core> task) {
    if (idle.isEmpty()) {
      (isUrgent ? urgent : patient).addLast(task);
    } else {
      meter();
      task.accept(idle.removeFirst());
    }
  }

  private void meter() {
    double weight =
        Math.min(1, (double) (scheduler.nowMicros() - meteredAtMicros) / AVERAGED_MICROS);
    load += weight * (1 - (double) idle.size() / count - load);
    meteredAtMicros = scheduler.nowMicros();
  }

  @Override
  public String toString() {
    return name;
  }
}
