package dev.dunlin.core.meter;

import java.util.concurrent.atomic.AtomicLong;

/** The memory that all one-off queries on a node share. Any thread may use it. */
public final class StatementMemory {
  private final long bytesMax;
  private final AtomicLong heldBytes = new AtomicLong();

  public StatementMemory(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** Whether large reads should take turns, so that some finish where all would fail. */
  public boolean isCrowded() {
    return heldBytes.get() > bytesMax / 3;
  }

  /** One query leaves room for the others. */
  public long statementBytesMax() {
    return bytesMax / 3 * 2;
  }

  /** Counts the bytes in any case, and says whether they fit. */
  boolean add(long bytes) {
    return heldBytes.addAndGet(bytes) <= bytesMax;
  }
}
