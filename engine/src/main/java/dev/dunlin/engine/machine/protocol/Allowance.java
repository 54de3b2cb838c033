package dev.dunlin.engine.machine.protocol;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;

/**
 * The memory that the answers to one question may take on one node. Its shards share it, since
 * their answers wait for the same link, and a link that overflows costs a roster. Any thread may
 * use it.
 */
public final class Allowance {
  /** So that a node which is short of memory still gives small answers. */
  private static final long ALWAYS_BYTES = 64 << 10;

  /** Well under what one message may have. */
  private static final long BYTES_MAX = 1L << 30;

  private final long bytesMax;
  private final LongPredicate hasRoomFor;
  private final AtomicLong bytes = new AtomicLong();
  private final AtomicLong workingBytes = new AtomicLong();

  /**
   * @param hasRoomFor whether answers of this size fit beside all else that the node holds now
   */
  public Allowance(long bytesMax, LongPredicate hasRoomFor) {
    this.bytesMax = Math.min(BYTES_MAX, bytesMax);
    this.hasRoomFor = hasRoomFor;
  }

  /** What the shards hold while they work the answers out, as their meters count it. */
  public AtomicLong workingBytes() {
    return workingBytes;
  }

  public long takenBytes() {
    return bytes.get();
  }

  /** These rows have been passed on. */
  public void giveBack(Tagged rows) {
    bytes.addAndGet(-rows.heapBytes());
  }

  /** Throws an error for the client if there is no room. The rows count as taken even so. */
  public void take(Tagged rows) {
    long taken = bytes.addAndGet(rows.heapBytes());
    if (taken > bytesMax) {
      throw new SqlException(
          SqlState.LIMIT_EXCEEDED,
          "the result is too large: it is over %d MB".formatted(bytesMax >> 20));
    }
    if (taken > ALWAYS_BYTES && !hasRoomFor.test(taken)) {
      throw new SqlException(SqlState.OUT_OF_MEMORY, "a node has no memory for this result now")
          .withDetail("Try again later, or ask for fewer rows.");
    }
  }
}
