package dev.dunlin.node;

import java.time.Duration;
import java.util.concurrent.ThreadFactory;

/**
 * The threads that give way to the event loop, the disks and the clients. Those do little work each
 * time, but every write and every epoch waits for them several times over.
 */
enum Priority {
  /**
   * Work that results wait for. All workers start on an epoch at once, and would fill the cores.
   */
  EPOCHS(3, 4),

  /** Work that only the next checkpoint waits for. It gets half of a worker's share. */
  CHECKPOINTS(6, 8),

  /** Work for the cores that would otherwise idle. It still gets a fifth of a worker's share. */
  SLACK(10, 8);

  private final int niceness;
  private final int sliceMillis;

  /** A thread that wakes goes before one with a longer slice. Linux's own are up to 3 ms. */
  Priority(int niceness, int sliceMillis) {
    this.niceness = niceness;
    this.sliceMillis = sliceMillis;
  }

  /**
   * The optimizing compiler works for a minute of a core after a start. At the priority of the
   * event loop it would leave a worker a third of a small node, just when that has most to do.
   */
  void giveToCompiler() {
    Linux.giveWay("C2 Compiler", niceness, Duration.ofMillis(sliceMillis));
  }

  /** Makes daemon threads, which are numbered after {@code prefix}. */
  ThreadFactory threads(String prefix) {
    ThreadFactory threads = Thread.ofPlatform().daemon().name(prefix, 0).factory();
    return work ->
        threads.newThread(() -> {
          Linux.giveWay(niceness, Duration.ofMillis(sliceMillis));
          work.run();
        });
  }
}
