package dev.dunlin.bench.load;

import dev.dunlin.client.DunlinClient;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * One of many writers: a client, and a thread that gives it its writes. So they encode side by
 * side, and one whose node is slow holds up no other.
 */
final class Writer implements AutoCloseable {
  /** Beyond what the client has in flight. Past it, the whole load waits. */
  private static final int WRITES_WAITING_MAX = 1024;

  final DunlinClient client;
  private final BlockingQueue<Runnable> waiting = new ArrayBlockingQueue<>(WRITES_WAITING_MAX);
  private final Thread thread = Thread.ofVirtual().name("writer").unstarted(this::work);

  Writer(DunlinClient client) {
    this.client = client;
    thread.start();
  }

  /** Writes run one at a time, in the order of these calls. They must not throw. */
  void submit(Runnable write) throws InterruptedException {
    waiting.put(write);
  }

  @Override
  public void close() {
    thread.interrupt();
    client.abort();
  }

  private void work() {
    try {
      while (true) {
        waiting.take().run();
      }
    } catch (InterruptedException _) {
      // It is closed.
    }
  }
}
