package dev.dunlin.node;

import java.time.Duration;
import java.util.concurrent.ThreadFactory;

/**
 * The threads that give way to the hub, the disks and the clients. Those do little work each time,
 * but every write and every epoch waits for them several times over.
 */
enum Priority {
  /**
   * Work that results wait for. All workers start on an epoch at once, and would fill the cores.
   */
  EPOCHS(3),

  /** Work for the cores that would otherwise idle. It still gets a fifth of a worker's share. */
  SLACK(10);

  /** Just over the longest that Linux gives a thread by default. */
  private static final Duration TIME_SLICE = Duration.ofMillis(4);

  private final int niceness;

  Priority(int niceness) {
    this.niceness = niceness;
  }

  /** Makes daemon threads, which are numbered after {@code prefix}. */
  ThreadFactory threads(String prefix) {
    ThreadFactory threads = Thread.ofPlatform().daemon().name(prefix, 0).factory();
    return work ->
        threads.newThread(() -> {
          Linux.giveWay(niceness, TIME_SLICE);
          work.run();
        });
  }
}
