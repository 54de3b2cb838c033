package dev.dunlin.node;

import java.time.Duration;
import java.util.function.Supplier;

/** Looks at something again and again, on a thread of its own, since a look may block. */
final class Watcher implements AutoCloseable {
  private final Thread thread;

  /** {@code look} returns how long to rest before the next. */
  Watcher(String name, Guard guard, Supplier<Duration> look) {
    thread = Thread.ofPlatform().daemon().name(name).start(() -> guard.run(() -> repeat(look)));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private static void repeat(Supplier<Duration> look) {
    try {
      while (true) {
        Thread.sleep(look.get());
      }
    } catch (InterruptedException _) {
      // The node has stopped.
    }
  }
}
