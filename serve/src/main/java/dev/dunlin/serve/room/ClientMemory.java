package dev.dunlin.serve.room;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that all of a node's sessions may hold: messages as they come, statements as they are
 * parsed, the rows of a COPY until they are saved, and results until they are read.
 */
public final class ClientMemory {
  private static final int ALWAYS_PART = 16_384;

  private final long bytesMax;
  private final AtomicLong heldByAll = new AtomicLong();

  public ClientMemory(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** {@code what} is for errors, as in "this COPY". */
  public Share open(String what) {
    return new Share(what);
  }

  /** What one use holds. It may take more after it is closed. */
  public final class Share implements AutoCloseable {
    private final String what;
    private long held;

    private Share(String what) {
      this.what = what;
    }

    /** Throws an error for the client if there is no room, and then holds nothing. */
    public synchronized void take(long bytes) {
      held += bytes;
      long total = heldByAll.addAndGet(bytes);
      if (held > bytesMax) {
        close();
        throw new SqlException(
                SqlState.LIMIT_EXCEEDED,
                "%s needs more than %d MiB of memory".formatted(what, bytesMax >> 20))
            .withDetail("Nothing was saved. Split it, or give the node more memory.");
      }
      // Small uses always pass, so that a client can still close what it holds.
      if (total > bytesMax && held > bytesMax / ALWAYS_PART) {
        close();
        throw new SqlException(
                SqlState.OUT_OF_MEMORY, "others hold the memory that %s needs".formatted(what))
            .withDetail("Nothing was saved. Try again later, or on another node.");
      }
    }

    @Override
    public synchronized void close() {
      heldByAll.addAndGet(-held);
      held = 0;
    }
  }
}
