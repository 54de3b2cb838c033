package dev.dunlin.node;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** A queue for one consumer, in which an item may briefly wait to share the next one's wake-up. */
final class BatchQueue<T> {
  private static final long LINGER_MILLIS = 20;

  private final Queue<T> items = new ConcurrentLinkedQueue<>();
  private final Semaphore wakeUps = new Semaphore(0);

  /** Whether the consumer waits with no time limit. */
  private volatile boolean isIdle;

  void add(T item) {
    items.add(item);
    wakeUps.release();
  }

  void addLazily(T item) {
    items.add(item);
    if (isIdle) {
      wakeUps.release();
    }
  }

  /** Waits, and then takes all the items. There may be none. */
  void takeAll(List<T> into) throws InterruptedException {
    if (!wakeUps.tryAcquire(LINGER_MILLIS, TimeUnit.MILLISECONDS)) {
      isIdle = true;
      if (items.isEmpty()) {
        wakeUps.acquire();
      }
      isIdle = false;
    }
    var _ = wakeUps.drainPermits();
    for (T item = items.poll(); item != null; item = items.poll()) {
      into.add(item);
    }
  }
}
