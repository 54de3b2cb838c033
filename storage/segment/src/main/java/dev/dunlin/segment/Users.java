package dev.dunlin.segment;

import java.util.concurrent.atomic.AtomicInteger;

/** Counts the users of some open files, and lets go of them after the last. Any thread may call. */
final class Users {
  private final Runnable release;
  private final AtomicInteger count = new AtomicInteger(1);

  /** Its maker is the first user. */
  Users(Runnable release) {
    this.release = release;
  }

  /** Returns false if the last has left. */
  boolean tryJoin() {
    return count.getAndUpdate(users -> users == 0 ? 0 : users + 1) > 0;
  }

  void leave() {
    if (count.decrementAndGet() == 0) {
      release.run();
    }
  }
}
