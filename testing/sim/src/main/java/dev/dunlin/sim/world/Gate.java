package dev.dunlin.sim.world;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Holds tasks back while it is shut, and then runs them in order. It may be shut several times
 * over.
 */
public final class Gate {
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private int locks;

  public void shut() {
    locks++;
  }

  public void open() {
    locks--;
    while (isOpen() && !waiting.isEmpty()) {
      waiting.removeFirst().run();
    }
  }

  boolean isOpen() {
    return locks == 0;
  }

  void pass(Runnable task) {
    if (isOpen()) {
      task.run();
    } else {
      waiting.add(task);
    }
  }
}
