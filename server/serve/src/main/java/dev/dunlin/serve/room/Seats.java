package dev.dunlin.serve.room;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.util.concurrent.Semaphore;

/** Bounds the clients of one protocol, so that a crowd of one kind does not shut out the other. */
public final class Seats {
  /** Frees the seat. */
  public interface Seat extends AutoCloseable {
    @Override
    void close();
  }

  private final int count;
  private final Semaphore free;

  public Seats(int count) {
    this.count = count;
    free = new Semaphore(count);
  }

  /** Throws an error for the client if all are taken. */
  public Seat take() {
    if (!free.tryAcquire()) {
      throw new SqlException(SqlState.TOO_MANY_CONNECTIONS, "sorry, too many clients already")
          .withDetail("This node takes %d. Close one, or use another node.".formatted(count));
    }
    return free::release;
  }
}
