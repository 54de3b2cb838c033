package dev.dunlin.serve.login;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.serve.ClientConnection;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the clients of one protocol, so that a crowd of one kind does not shut out the other. The
 * last few seats are for administrators, who can then end a user's crowd.
 */
public final class Seats {
  private static final int RESERVED_MAX = 4;
  private static final Duration LOOK = Duration.ofMillis(500);

  private final int count;
  private final int reserved;
  private final AtomicInteger taken = new AtomicInteger();

  /** A connection's place. Closing frees it. */
  public final class Seat implements AutoCloseable {
    private final Thread watcher;

    private Seat(Principal principal, ClientConnection connection) {
      watcher = Thread.ofVirtual().name("seat").unstarted(() -> watch(principal, connection));
      if (!principal.isBuiltIn()) {
        watcher.start();
      }
    }

    @Override
    public void close() {
      watcher.interrupt();
      taken.decrementAndGet();
    }
  }

  public Seats(int count) {
    this.count = count;
    reserved = Math.min(RESERVED_MAX, count / 2);
  }

  /** Throws an error for the client if none is left for it. */
  public Seat take(Principal principal, ClientConnection connection) {
    int number = taken.incrementAndGet();
    if (number > count || (number > count - reserved && !principal.administers())) {
      taken.decrementAndGet();
      throw new SqlException(SqlState.TOO_MANY_CONNECTIONS, "sorry, too many clients already")
          .withDetail(
              "This node takes %d, and keeps %d of those for administrators. Close one, or use another node."
                  .formatted(count, reserved));
    }
    return new Seat(principal, connection);
  }

  /** An idle client sends nothing that would have its login checked. */
  private static void watch(Principal principal, ClientConnection connection) {
    try {
      while (principal.whyEnded().isEmpty()) {
        Thread.sleep(LOOK);
      }
      connection.endInput();
    } catch (InterruptedException _) {
      // The client has left.
    }
  }
}
