package dev.dunlin.core;

import java.util.function.Supplier;

/** Lets a thread that runs protocols leave work on rows to other threads. */
public interface Offload {
  /** Does all work at once, on the caller's thread. */
  Offload NONE = (_, work) -> work.get().run();

  /**
   * Runs {@code work} on any thread, and then what it returns on the caller's. Both may run before
   * this returns, as is best for little work. Several calls may end in any order.
   *
   * @param bytes about how much memory the rows take
   */
  void run(long bytes, Supplier<Runnable> work);
}
