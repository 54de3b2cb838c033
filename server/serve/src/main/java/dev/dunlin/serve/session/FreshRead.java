package dev.dunlin.serve.session;

import dev.dunlin.rows.wire.Frontend;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/**
 * The last read for a transaction's write that saw every saved write. Such a read waits for an
 * epoch, so it also serves the statements that had arrived when it began: no write that it lacks
 * was acknowledged before they were sent.
 */
final class FreshRead {
  private static final Duration RECENT_FOR = Duration.ofMillis(200);

  /** Absent if all the session's statements came in one request. */
  private final Optional<Frontend> frontend;

  private long arrivedBytes;
  private long recentUntilNanos = System.nanoTime();

  FreshRead(Optional<Frontend> frontend) {
    this.frontend = frontend;
  }

  /** Call as the read begins, and run what it returns once the read has succeeded. */
  Runnable begin() throws IOException {
    long arrived = frontend.isPresent() ? frontend.get().arrivedBytes() : 0;
    return () -> {
      arrivedBytes = arrived;
      recentUntilNanos = System.nanoTime() + RECENT_FOR.toNanos();
    };
  }

  boolean isRecent() {
    return System.nanoTime() - recentUntilNanos < 0;
  }

  boolean servesRunningStatement() {
    return isRecent() && frontend.map(Frontend::takenBytes).orElse(0L) <= arrivedBytes;
  }
}
